package web

import "io/fs"

// PageFiles returns the page's static files, some of which the receiving page shares.
func PageFiles() fs.FS {
	files, _ := fs.Sub(pageFiles, "page") // the name is valid
	return files
}
