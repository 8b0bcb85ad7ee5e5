package sim

import (
	"fmt"
	"go/ast"
	"go/build"
	"go/parser"
	"go/token"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// adapterPaths matches the files of simulated packages that adapt the operating system or Prometheus, and that no simulated task runs.
// The exception is parallelism, which the WAL and the router call, and which only yields the thread there.
var adapterPaths = regexp.MustCompile(`^\.\./\.\./\w+/(transport/|rawio/|parallelism/|cgroup/|backup/directory\.go|telemetry/collector\.go|objstore/s3|sched/real|vfs/os|sim/batch\.go)|_test\.go$`)

var (
	bannedImports   = []string{"crypto/rand", "math/rand", "net/http", "os", "golang.org/x/sync/errgroup", "golang.org/x/sync/singleflight"}
	bannedSelectors = regexp.MustCompile(`^(time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)|context\.With\w+|sync\.(Cond|NewCond|WaitGroup)|` +
		`rand\.(N|Int\w*|Uint\w*|\w*Float\d+|Perm|Shuffle))$`)
)

func listBannedConstructs(t *testing.T, path string, source any) (findings []string) {
	t.Helper()
	fileSet := token.NewFileSet()
	file, err := parser.ParseFile(fileSet, path, source, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	for node := range ast.Preorder(file) {
		var construct string
		switch node := node.(type) {
		case *ast.GoStmt, *ast.SelectStmt, *ast.ChanType:
			construct = fmt.Sprintf("%T", node)
		case *ast.ImportSpec:
			if slices.Contains(bannedImports, strings.Trim(node.Path.Value, `"`)) {
				construct = "import " + node.Path.Value
			}
		case *ast.SelectorExpr:
			if qualifier, isIdentifier := node.X.(*ast.Ident); isIdentifier {
				construct = bannedSelectors.FindString(qualifier.Name + "." + node.Sel.Name)
			}
		}
		if construct != "" {
			findings = append(findings, fmt.Sprintf("%s: %s", fileSet.Position(node.Pos()), construct))
		}
	}
	return findings
}

// listSimulatedFiles returns the source files of this package and of the internal packages that it imports, directly or not.
func listSimulatedFiles(t *testing.T) (paths []string) {
	t.Helper()
	names := []string{"devtools/sim"}
	for index := 0; index < len(names); index++ {
		found, err := build.ImportDir(filepath.Join("../..", names[index]), 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, file := range found.GoFiles {
			paths = append(paths, filepath.Join(found.Dir, file))
		}
		for _, imported := range found.Imports {
			if name, isInternal := strings.CutPrefix(imported, "github.com/curlew-grid/tierkv/internal/"); isInternal && !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	return slices.DeleteFunc(paths, adapterPaths.MatchString)
}

func TestSimulatedCodeUsesOnlyTheScheduler(t *testing.T) {
	paths := listSimulatedFiles(t)
	if !slices.Contains(paths, "../../storage/wal/log.go") {
		t.Fatalf("found only the source files %v", paths)
	}
	for _, path := range paths {
		for _, finding := range listBannedConstructs(t, path, nil) {
			t.Errorf("%s is not deterministic; use sched.Scheduler", finding)
		}
	}
}

func TestSourceCheckFindsBannedConstructs(t *testing.T) {
	const source = `package p; import "os"; func f(c chan int, r *rand.Rand) { go f(); select {}; time.Now(); rand.IntN(2); r.IntN(2) }`
	if findings := listBannedConstructs(t, "example.go", source); len(findings) != 6 {
		t.Errorf("found %q, expected 6 constructs", findings)
	}
}
