// Package site makes the static files of the receiving page: the page's own, and baton as WebAssembly.
package site

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"baton/internal/browser/page"
	"baton/internal/core/fault"
	"baton/internal/system/disk"
)

const (
	// moduleFile is gzipped, and the page unpacks it. Its name keeps a web server from calling it encoded.
	moduleFile = "baton.wasm.bin"
	// runtimeFile is Go's support for the module, and must be of the same version.
	runtimeFile = "wasm_exec.js"
	sumsFile    = "SHA256SUMS"
	indexFile   = "index.html"
)

// Files are the contents of the page's files, by their names.
type Files map[string][]byte

// Build returns the page's files. The same source and the same version of Go give the same bytes.
func Build(ctx context.Context) (Files, error) {
	module, runtime, err := program(ctx)
	if err != nil {
		return nil, err
	}
	files := Files(page.Files())
	files[moduleFile], files[runtimeFile] = module, runtime
	var sums []byte
	for _, name := range slices.Sorted(maps.Keys(files)) {
		sums = fmt.Appendf(sums, "%x  %s\n", sha256.Sum256(files[name]), name)
	}
	files[sumsFile] = sums
	return files, nil
}

// Write puts the files into dir. It replaces those of an earlier page, and refuses to replace any other file.
func (f Files) Write(dir string) error {
	earlier, _ := disk.ReadFile(filepath.Join(dir, sumsFile)) // most folders have none
	if !bytes.Contains(earlier, []byte("  "+moduleFile+"\n")) {
		for _, name := range slices.Sorted(maps.Keys(f)) {
			if present, err := disk.ReadFile(filepath.Join(dir, name)); err == nil && !bytes.Equal(present, f[name]) {
				return fault.WithHint(fault.Local.Errorf("%s has another %s already", dir, name), "give the page a folder of its own")
			}
		}
	}
	if err := disk.MkdirAll(dir, 0o755); err != nil {
		return fault.Local.Wrap(err)
	}
	for name, data := range f {
		if err := disk.WriteFile(filepath.Join(dir, name), data, 0o644); err != nil {
			return fault.Local.Wrap(err)
		}
	}
	return nil
}

// ServeHTTP serves the files as any static host would.
func (f Files) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	name := strings.TrimPrefix(r.URL.Path, "/")
	if name == "" {
		name = indexFile
	}
	if data, has := f[name]; has {
		http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(data))
	} else {
		http.NotFound(w, r)
	}
}
