//go:build !page

package site

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"baton/internal/core/fault"
)

const moduleSource = "cmd/batonweb"

var errNoSource = fault.Local.Errorf("this baton was built without the page: run this command in baton's source folder with Go installed, or use a release's baton")

// program compiles the module from the source that this program was built from, or else from the source that holds
// the working folder.
func program(ctx context.Context) (module, support []byte, _ error) {
	_, here, _, _ := runtime.Caller(0)
	sources := []string{filepath.Join(here, "../../../..")}
	for dir, _ := os.Getwd(); dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		sources = append(sources, dir)
	}
	at := slices.IndexFunc(sources, func(dir string) bool {
		_, err := os.Stat(filepath.Join(dir, moduleSource))
		return err == nil && filepath.IsAbs(dir) // -trimpath leaves no absolute path
	})
	if _, err := exec.LookPath("go"); at < 0 || err != nil {
		return nil, nil, errNoSource
	}
	scratch, err := os.MkdirTemp("", "baton-page-")
	if err != nil {
		return nil, nil, fault.Local.Wrap(err)
	}
	defer os.RemoveAll(scratch)
	built := filepath.Join(scratch, "baton.wasm")
	root, err := runGo(ctx, sources[at], "env", "GOROOT")
	if err == nil {
		_, err = runGo(ctx, sources[at], "build", "-trimpath", "-buildvcs=false", "-ldflags=-s -w", "-o", built, "./"+moduleSource)
	}
	if err != nil {
		return nil, nil, err
	}
	module, moduleErr := os.ReadFile(built)
	support, supportErr := os.ReadFile(filepath.Join(root, "lib", "wasm", runtimeFile))
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	_, err = packer.Write(module)
	err = errors.Join(moduleErr, supportErr, err, packer.Close())
	return packed.Bytes(), support, fault.Local.Wrap(err)
}

// runGo leaves out the settings that would change the module's bytes.
func runGo(ctx context.Context, dir string, args ...string) (string, error) {
	cmd := exec.CommandContext(ctx, "go", args...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "GOOS=js", "GOARCH=wasm", "CGO_ENABLED=0", "GOFLAGS=-mod=readonly", "GOWASM=", "GOEXPERIMENT=")
	var complaints strings.Builder
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("build the page in %s: %w\n%s", dir, err, strings.TrimSpace(complaints.String()))
	}
	return strings.TrimSpace(string(out)), nil
}
