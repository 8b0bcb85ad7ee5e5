package internal

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path/filepath"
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

// isMethodCall ignores the receiver's name, so it also matches other types' methods with as many arguments.
func isMethodCall(node ast.Node, method string, argumentCount int) bool {
	call, isCall := node.(*ast.CallExpr)
	if !isCall || len(call.Args) != argumentCount {
		return false
	}
	selector, isSelector := call.Fun.(*ast.SelectorExpr)
	return isSelector && selector.Sel.Name == method && types.ExprString(selector.X) != "slices"
}

// evadesVerifier matches what the compiler accepts although it verifies nothing.
func evadesVerifier(node ast.Node) bool {
	switch node := node.(type) {
	case *ast.FuncType:
		// A verifier that cannot name the body checks nothing.
		return types.ExprString(node) == "func(_ []byte) error"
	case *ast.FuncLit:
		return types.ExprString(node.Type) == "func([]byte) error"
	case *ast.CallExpr:
		if isMethodCall(node, "Read", 3) {
			return types.ExprString(node.Args[1]) == "nil"
		} else if isMethodCall(node, "ReadFile", 3) {
			return types.ExprString(node.Args[2]) == "nil"
		}
	}
	return false
}

func TestEveryGETIsVerified(t *testing.T) {
	requireAllowances(t, "The body of a GET can be corrupt, so pass an objstore.Verifier that checks it", map[string]allowance{
		"operations/backup": {1, "the command verifies the whole object that the chunks make"},
	}, evadesVerifier)
	requireAllowances(t, "Store.Get verifies nothing, so use objstore.ReadOnce or a Client", map[string]allowance{
		"tiering":               {3, "these are gets of keys"},
		"tiering/rangeread":     {1, "this is a get of a key"},
		"operations/lostwrites": {1, "this is a get of a key"},
	}, func(node ast.Node) bool { return isMethodCall(node, "Get", 4) })
}

func TestEveryDeletionIsAuthorized(t *testing.T) {
	requireAllowances(t, "Delete through nodeapi.Services.Objects, which asks ownership.Guard.AuthorizeDelete", map[string]allowance{
		"cluster/ownership": {1, "it declares that function"},
		"server/node":       {2, "it gives that function to the node's client"},
		"operations/backup": {2, "a location has no owner and no pin, and counts the failures of its Store"},
	}, func(node ast.Node) bool {
		identifier, isIdentifier := node.(*ast.Ident)
		isAuthorizer := isIdentifier && identifier.Name == "AuthorizeDelete"
		return isAuthorizer || isMethodCall(node, "Delete", 2)
	})
}

func TestNoDeletedNameIsWrittenAgain(t *testing.T) {
	requireAllowances(t, "A failed DELETE can land later, so never write its name again", map[string]allowance{
		"operations/backup":     {1, "its Location counts the failed deletions, and expiry then keeps their list"},
		"operations/changefeed": {1, "the name of a change object is unique"},
		"tiering/gc":            {3, "an unreferenced object stays so (I8), a missing segment fails its cycle, and a snapshot's ID is unique"},
		"tiering/recoverypoint": {1, "a dropped point is never kept again"},
	}, func(node ast.Node) bool { return isMethodCall(node, "Delete", 3) })
}
