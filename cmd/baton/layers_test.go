package main

import (
	"encoding/json"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

type goPackage struct {
	ImportPath    string
	Imports, Deps []string
}

// public stands for the package at the top of the module.
const public = "."

// layers lists the folders from the bottom up. A package imports only from its
// own layer and from those below.
var layers = [][]string{
	{"internal/core"},
	{"internal/engine"},
	{"internal/system"},
	{"internal/files", "internal/storage", "internal/connect"},
	{"internal/remote"},
	{"internal/home"},
	{"internal/role"},
	{public},
	{"internal/cli", "internal/web", "internal/browser", "cmd/baton", "cmd/batonweb"},
	{"internal/lab", "internal/e2e", "cmd/batonlab"},
}

func within(path, folder string) bool {
	return path == "baton" && folder == public || strings.HasPrefix(path+"/", "baton/"+folder+"/")
}

func layerOf(path string) int {
	return slices.IndexFunc(layers, func(folders []string) bool {
		return slices.ContainsFunc(folders, func(folder string) bool { return within(path, folder) })
	})
}

func packages(t *testing.T) map[string]goPackage {
	t.Helper()
	// Reading the folders outdates the cached result when a file changes.
	if err := filepath.WalkDir("../../internal", func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
		t.Fatal(err)
	}
	listed, err := exec.CommandContext(t.Context(), "go", "list", "-json=ImportPath,Imports,Deps", "baton/...").Output()
	if err != nil {
		t.Fatal(err)
	}
	all := map[string]goPackage{}
	for decoder := json.NewDecoder(strings.NewReader(string(listed))); decoder.More(); {
		var p goPackage
		if err := decoder.Decode(&p); err != nil {
			t.Fatal(err)
		}
		all[p.ImportPath] = p
	}
	return all
}

func TestImportsPointDown(t *testing.T) {
	for path, p := range packages(t) {
		if layerOf(path) < 0 && strings.HasPrefix(path, "baton/internal/") {
			t.Errorf("%s is in no layer", path)
		}
		for _, imported := range p.Imports {
			if layerOf(path) >= 0 && layerOf(imported) > layerOf(path) {
				t.Errorf("%s imports %s, which is above it", path, imported)
			}
			if within(path, "internal/core") && slices.Contains([]string{"os", "os/exec", "net/http", "syscall"}, imported) {
				t.Errorf("%s imports %s, but core does no I/O", path, imported)
			}
			if within(path, "internal/engine") && slices.Contains([]string{"os", "net", "net/http", "syscall", "sync", "context", "crypto/rand"}, imported) {
				t.Errorf("%s imports %s, but a machine only takes events and returns effects", path, imported)
			}
		}
	}
}

func TestCommandsAndPageGoThroughThePublicPackage(t *testing.T) {
	all := packages(t)
	for _, path := range []string{"baton/internal/cli", "baton/internal/web"} {
		if !slices.Contains(all[path].Imports, "baton") {
			t.Errorf("%s does not import the public package", path)
		}
		for _, imported := range all[path].Imports {
			if within(imported, "internal/role") || within(imported, "internal/remote/quorum") || within(imported, "internal/core/record") {
				t.Errorf("%s imports %s, which is for the public package", path, imported)
			}
		}
	}
}

func TestNodesCannotDecrypt(t *testing.T) {
	all := packages(t)
	decrypts := func(role string) bool {
		p, exists := all["baton/internal/role/"+role]
		if !exists {
			t.Fatalf("there is no role %s", role)
		}
		return slices.Contains(p.Deps, "baton/internal/core/crypt")
	}
	if !decrypts("recipient") {
		t.Fatal("the check does not see that a recipient decrypts")
	}
	for _, role := range []string{"relay", "keeper", "recordnode", "registry", "gateway"} {
		if decrypts(role) {
			t.Errorf("the role %s can reach core/crypt", role)
		}
	}
}

func TestNoRoleLinksTheClientOfABucket(t *testing.T) {
	linksSDK := func(p goPackage) bool {
		return slices.ContainsFunc(p.Deps, func(dep string) bool { return strings.HasPrefix(dep, "github.com/aws/") })
	}
	all := packages(t)
	if !linksSDK(all["baton"]) {
		t.Fatal("the check does not see that the public package links it")
	}
	for path, p := range all {
		if layerOf(path) < layerOf("baton") && path != "baton/internal/files/bucket" && linksSDK(p) {
			t.Errorf("%s links AWS's SDK", path)
		}
	}
}

func TestBatonHoldsNoTestCode(t *testing.T) {
	baton := packages(t)["baton/cmd/baton"]
	if !slices.Contains(baton.Deps, "baton/internal/role/relay") {
		t.Fatal("the check does not see what baton is made of")
	}
	for _, dep := range baton.Deps {
		if within(dep, "internal/lab") || dep == "testing" {
			t.Errorf("baton contains %s", dep)
		}
	}
}

// parseAll returns the Go files below some paths, tests included.
func parseAll(t *testing.T, roots ...string) map[string]*ast.File {
	t.Helper()
	files := map[string]*ast.File{}
	for _, root := range roots {
		err := filepath.WalkDir(filepath.Join("../..", root), func(path string, _ fs.DirEntry, err error) error {
			if err == nil && filepath.Ext(path) == ".go" {
				files[path], err = parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return files
}

// dataPathNames returns what package wire declares for holders and their pieces.
func dataPathNames(t *testing.T) map[string]bool {
	names := map[string]bool{}
	for _, file := range parseAll(t, "internal/core/wire/relay.go", "internal/core/wire/priority.go") {
		ast.Inspect(file, func(node ast.Node) bool {
			switch node := node.(type) {
			case *ast.FuncDecl:
				names[node.Name.Name] = node.Recv == nil
				return false
			case *ast.TypeSpec:
				names[node.Name.Name] = true
			case *ast.ValueSpec:
				for _, name := range node.Names {
					names[name.Name] = true
				}
			}
			return true
		})
	}
	return names
}

// wireKnowledge returns the imports and names by which file knows how data travels.
func wireKnowledge(file *ast.File, names map[string]bool) (found []string) {
	carriers := []string{"internal/engine", "internal/connect/host", "internal/connect/transport", "internal/remote/holder"}
	ast.Inspect(file, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.ImportSpec:
			path, _ := strconv.Unquote(node.Path.Value) // it was parsed
			if slices.ContainsFunc(carriers, func(folder string) bool { return within(path, folder) }) {
				found = append(found, path)
			}
		case *ast.SelectorExpr:
			if from, ok := node.X.(*ast.Ident); ok && from.Name == "wire" && names[node.Sel.Name] {
				found = append(found, "wire."+node.Sel.Name)
			}
		}
		return true
	})
	return found
}

func TestLiesAndStoriesReachTheWireOnlyThroughTheFront(t *testing.T) {
	names := dataPathNames(t)
	var inFront []string
	for _, file := range parseAll(t, "internal/lab/lies/front") {
		inFront = append(inFront, wireKnowledge(file, names)...)
	}
	if !slices.Contains(inFront, "wire.OrderRepair") || !slices.Contains(inFront, "baton/internal/connect/transport") {
		t.Fatalf("in the front itself the check finds only %q", inFront)
	}
	for path, file := range parseAll(t, "internal/lab/lies/liar", "internal/lab/kit/clustertest", "internal/e2e") {
		if found := wireKnowledge(file, names); found != nil {
			t.Errorf("%s uses %q, which is for internal/lab/lies/front", path, found)
		}
	}
}
