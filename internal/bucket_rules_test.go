package internal

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// allowance is a package's count of calls that need an argument for their safety, and that argument.
type allowance struct {
	count  int
	reason string
}

// requireAllowances fails if a package has more syntax nodes that match than it is allowed. It skips tests and fakes.
func requireAllowances(t *testing.T, rule string, allowances map[string]allowance, isMatch func(ast.Node) bool) {
	positions, fileSet := map[string][]string{}, token.NewFileSet()
	for _, root := range []string{".", "../cmd", "../client"} {
		err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") || strings.HasPrefix(path, "devtools/") || strings.HasPrefix(path, "platform/objstore/") {
				return err
			}
			file, err := parser.ParseFile(fileSet, path, nil, parser.SkipObjectResolution)
			if err != nil {
				return err
			}
			for node := range ast.Preorder(file) {
				if isMatch(node) {
					positions[filepath.Dir(path)] = append(positions[filepath.Dir(path)], fileSet.Position(node.Pos()).String())
				}
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	for directory, found := range positions {
		if allowed := allowances[directory]; len(found) > allowed.count {
			t.Errorf("%s. %s has %d such places, and this test allows %d (%s): %s", rule, directory, len(found), allowed.count, allowed.reason, found)
		}
	}
	for directory := range allowances {
		if len(positions[directory]) == 0 {
			t.Errorf("%s no longer needs its allowance", directory)
		}
	}
}

var bucketClientPattern = regexp.MustCompile(`(?i)(objects|objectstore|store|bucket|client)$`)

func isBucketCall(node ast.Node, method string, argumentCounts ...int) bool {
	call, isCall := node.(*ast.CallExpr)
	if !isCall || !slices.Contains(argumentCounts, len(call.Args)) {
		return false
	}
	selector, isSelector := call.Fun.(*ast.SelectorExpr)
	return isSelector && selector.Sel.Name == method && bucketClientPattern.MatchString(types.ExprString(selector.X))
}

func isUnverifiedRead(node ast.Node) bool {
	switch node := node.(type) {
	case *ast.CompositeLit:
		return node.Type != nil && types.ExprString(node.Type) == "objstore.ReadRequest" && !slices.ContainsFunc(node.Elts, func(element ast.Expr) bool {
			field, hasName := element.(*ast.KeyValueExpr)
			return hasName && types.ExprString(field.Key) == "Verify" && types.ExprString(field.Value) != "nil"
		})
	case *ast.FuncLit:
		// A verifier that cannot name the body checks nothing.
		return slices.Contains([]string{"func([]byte) error", "func(_ []byte) error"}, types.ExprString(node.Type))
	case *ast.CallExpr:
		if strings.HasSuffix(types.ExprString(node.Fun), ".ReadFile") && len(node.Args) == 3 {
			return types.ExprString(node.Args[2]) == "nil"
		}
	}
	return isBucketCall(node, "Get", 4, 5)
}

func TestEveryGETIsVerified(t *testing.T) {
	requireAllowances(t, "The body of a GET can be corrupt, so set ReadRequest.Verify", map[string]allowance{
		"cluster/ownership":     {1, "decodeRecord checks the record's checksum"},
		"operations/backup":     {1, "the command verifies the whole object that the chunks make"},
		"operations/importfile": {1, "readExtent compares bodies, and checkObject the checksum"},
		"replication/peer":      {1, "openEnvelope checks the record's checksum"},
		"storage/overflow":      {2, "ReadFile sets Verify afterwards"},
		"tiering":               {2, "table.InMemory.Verify checks each table of the extent"},
		"tiering/cold":          {1, "the callers of newReadRequest set Verify, except downloadTables, which checks each table's metadata"},
		"tiering/gc":            {2, "DecodeDirectoryAt checks the directory's checksum"},
	}, isUnverifiedRead)
}

func TestNoDeletedNameIsWrittenAgain(t *testing.T) {
	requireAllowances(t, "A failed DELETE can land later, so never write its name again", map[string]allowance{
		"operations/backup":     {2, "its Location counts the failed deletions, and expiry then keeps their list"},
		"operations/changefeed": {1, "the name of a change object is unique"},
		"tiering/gc":            {2, "an unreferenced object stays so (I8), and a missing segment fails its cycle"},
		"tiering/recoverypoint": {1, "a dropped point is never kept again"},
		"tiering/snapshotstore": {1, "the ID of a deleted snapshot is never used again"},
	}, func(node ast.Node) bool { return isBucketCall(node, "Delete", 2, 3) })
}
