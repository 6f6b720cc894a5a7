package baton

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path"
	"path/filepath"
	"strings"
	"testing"
)

// An internal type in an exported declaration would make each change to it a public one.
func TestNoInternalTypeIsExposed(t *testing.T) {
	names, err := filepath.Glob("*.go")
	if err != nil || len(names) == 0 {
		t.Fatal("no source is found:", err)
	}
	positions := token.NewFileSet()
	for _, name := range names {
		if strings.HasSuffix(name, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(positions, name, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		internal := map[string]bool{}
		for _, spec := range file.Imports {
			imported := strings.Trim(spec.Path.Value, `"`)
			internal[path.Base(imported)] = strings.HasPrefix(imported, "baton/internal/")
		}
		ast.FileExports(file)
		var visit func(ast.Node) bool
		visit = func(node ast.Node) bool {
			switch node := node.(type) {
			case *ast.FuncDecl:
				if node.Recv == nil || ast.IsExported(strings.TrimPrefix(types.ExprString(node.Recv.List[0].Type), "*")) {
					ast.Inspect(node.Type, visit)
				}
				return false
			case *ast.ValueSpec: // the values are errors, or constants that are converted or have a standard type
				if node.Type != nil {
					ast.Inspect(node.Type, visit)
				}
				return false
			case *ast.SelectorExpr:
				if internal[types.ExprString(node.X)] {
					t.Errorf("%s exposes %s", positions.Position(node.Pos()), types.ExprString(node))
				}
			case *ast.Ident:
				if node.Name == "deliveryID" {
					t.Errorf("%s exposes %s", positions.Position(node.Pos()), node.Name)
				}
			}
			return true
		}
		ast.Inspect(file, visit)
	}
}
