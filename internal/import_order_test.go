package internal

import (
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const importPrefix = "github.com/curlew-grid/tierkv/internal/"

var groupOrder = []string{"base", "platform", "routing", "storage", "replication", "tiering", "cluster", "operations", "server", "devtools"}

func getGroupIndex(packagePath string) int {
	group, _, _ := strings.Cut(packagePath, "/")
	return slices.Index(groupOrder, group)
}

func TestImportsFollowGroupOrder(t *testing.T) {
	err := filepath.WalkDir(".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || path == "doc.go" || filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") {
			return err
		}
		importer := filepath.Dir(path)
		if getGroupIndex(importer) < 0 {
			t.Errorf("%s is in none of the groups %v", path, groupOrder)
			return nil
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		for _, spec := range file.Imports {
			imported, isInternal := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), importPrefix)
			if isInternal && getGroupIndex(imported) > getGroupIndex(importer) {
				t.Errorf("%s imports %s, which is in a later group", path, imported)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}
