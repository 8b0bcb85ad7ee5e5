package recovery_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// The tests in simulated time run without TLS, so they would not notice a method that only nodes may call.
func TestRootMayCallEachMethodOfTheCommands(t *testing.T) {
	paths, _ := filepath.Glob("*.go")
	var source strings.Builder
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		source.Write(data)
	}
	calls := regexp.MustCompile(`\(c\.Router, ([a-z]\w+),`).FindAllStringSubmatch(source.String(), -1)
	root := access.NewPrincipal(access.User{Name: access.RootUser, Grants: []access.Grant{{Rights: access.RightAdmin}}})
	checkedCount := 0
	for _, call := range calls {
		declaration := regexp.MustCompile(`\b` + call[1] + ` += kv\.Method\[.*\]\{\s*Name: "(.+?)"`).FindStringSubmatch(source.String())
		if declaration == nil {
			continue
		}
		checkedCount++
		if err := root.Authorize(&kv.Request{Kind: kv.KindNodeMethod, Method: declaration[1]}); err != nil {
			t.Errorf("method %s: %v", declaration[1], err)
		}
	}
	if checkedCount < 10 {
		t.Errorf("the source has %d calls of a method by a Client, expected at least 10", checkedCount)
	}
}
