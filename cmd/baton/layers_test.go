package main

import (
	"encoding/json"
	"io/fs"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

type goPackage struct {
	ImportPath    string
	Imports, Deps []string
}

// layers lists the folders from the bottom up. A package imports only from its
// own layer and from those below.
var layers = [][]string{
	{"internal/core"},
	{"internal/mech"},
	{"internal/role"},
	{"internal/cli", "internal/web", "cmd/baton"},
	{"internal/lab", "internal/e2e", "cmd/batonlab"},
}

func within(path, folder string) bool { return strings.HasPrefix(path+"/", "baton/"+folder+"/") }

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
	for _, role := range []string{"relay", "keeper", "recordnode", "registry"} {
		if decrypts(role) {
			t.Errorf("the role %s can reach core/crypt", role)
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
