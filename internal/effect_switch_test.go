package internal

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// visitProductNodes calls visit for each syntax node outside tests and development tools.
func visitProductNodes(t *testing.T, visit func(position token.Position, node ast.Node)) {
	fileSet := token.NewFileSet()
	err := filepath.WalkDir(".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") || strings.HasPrefix(path, "devtools/") {
			return err
		}
		file, err := parser.ParseFile(fileSet, path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for node := range ast.Preorder(file) {
			visit(fileSet.Position(node.Pos()), node)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

// listCaseTypes returns the types of all cases, and "default" for that clause.
func listCaseTypes(statement *ast.TypeSwitchStmt) (names []string) {
	for _, clause := range statement.Body.List {
		expressions := clause.(*ast.CaseClause).List
		if expressions == nil {
			names = append(names, "default")
		}
		for _, expression := range expressions {
			names = append(names, types.ExprString(expression))
		}
	}
	return names
}

func TestSwitchesNameEveryEffect(t *testing.T) {
	var effectNames []string
	caseTypes := map[token.Position][]string{}
	visitProductNodes(t, func(position token.Position, node ast.Node) {
		switch node := node.(type) {
		case *ast.FuncDecl:
			if node.Name.Name == "markEffect" {
				effectNames = append(effectNames, "effect."+types.ExprString(node.Recv.List[0].Type))
			}
		case *ast.TypeSwitchStmt:
			caseTypes[position] = listCaseTypes(node)
		case *ast.TypeAssertExpr:
			if node.Type != nil && strings.HasPrefix(types.ExprString(node.Type), "effect.") {
				t.Errorf("%s asserts the type of an effect, expected a switch that names them all", position)
			}
		}
	})
	consumers := map[string]bool{}
	for position, names := range caseTypes {
		if !slices.ContainsFunc(names, func(name string) bool { return slices.Contains(effectNames, name) }) {
			continue
		}
		consumers[filepath.Dir(position.Filename)] = true
		if slices.Contains(names, "default") {
			t.Errorf("the switch at %s has a default, which would take a new effect unseen", position)
		}
		for _, name := range effectNames {
			if !slices.Contains(names, name) {
				t.Errorf("the switch at %s lacks a case for %s", position, name)
			}
		}
	}
	for _, directory := range []string{"replication/replica", "replication/lastcopy", "operations/recovery", "tiering/gc"} {
		if !consumers[directory] {
			t.Errorf("found no switch on effects in %s", directory)
		}
	}
}

func TestOnlyRangestateInterpretsEntries(t *testing.T) {
	interpreters := []string{"rangestate.Apply", "rangestate.ApplyDeleteRange", "rangestate.ApplyWriteBatch", "rangestate.DecodeCommand"}
	// A replica applies its write batches directly, and looks for splits and members in its log. Tests use ListCommands.
	isExempt := func(path string) bool {
		return filepath.Dir(path) == "replication/replica" || path == "replication/multiraft/inspect.go"
	}
	visitProductNodes(t, func(position token.Position, node ast.Node) {
		selector, isSelector := node.(*ast.SelectorExpr)
		if isSelector && slices.Contains(interpreters, types.ExprString(selector)) && !isExempt(position.Filename) {
			t.Errorf("%s calls %s, expected rangestate.ReplayLog", position, types.ExprString(selector))
		}
	})
}
