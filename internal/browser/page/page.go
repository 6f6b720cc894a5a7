// Package page has the receiving page's own static files. They need the WebAssembly program of cmd/batonweb beside them.
package page

import (
	"embed"
	"io/fs"
	"path"

	"baton/internal/web"
)

//go:embed files
var own embed.FS

// borrowed are the files that it shares with the program's page, so that both look alike.
var borrowed = []string{"base.css", "parts.css", "dom.js", "format.js", "icon.svg"}

// Files returns the files' contents by their names. They all go into one folder.
func Files() map[string][]byte {
	files := map[string][]byte{}
	add := func(from fs.FS, name string) {
		data, err := fs.ReadFile(from, name)
		if err != nil {
			panic(err) // it is compiled in
		}
		files[path.Base(name)] = data
	}
	names, _ := fs.Glob(own, "files/*") // the pattern is valid
	for _, name := range names {
		add(own, name)
	}
	for _, name := range borrowed {
		add(web.PageFiles(), name)
	}
	return files
}
