package web

import (
	"fmt"
	"html"
	"net/url"
	"os"
	"path/filepath"
)

// A Redirector keeps a login URL's key off the command line. A terminal passes a clicked URL to the browser there,
// where other users could read and use it. The user instead gets the address of a private file that redirects to
// the login URL.
type Redirector struct{ dir string }

// Show returns the address to print for loginURL. If it fails, it returns loginURL itself with the error.
func (d *Redirector) Show(loginURL string) (_ string, err error) {
	if loginURLsAreSafe() {
		return loginURL, nil
	}
	if d.dir == "" {
		if d.dir, err = os.MkdirTemp("", "baton-ui-"); err != nil {
			return loginURL, err
		}
	}
	path, err := filepath.Abs(filepath.Join(d.dir, "open.html"))
	if err == nil {
		const page = `<!doctype html><meta http-equiv="refresh" content="0;url=%[1]s"><title>baton</title><a href="%[1]s">Open baton</a>`
		err = os.WriteFile(path, fmt.Appendf(nil, page, html.EscapeString(loginURL)), 0o600)
	}
	if err != nil {
		return loginURL, err
	}
	return (&url.URL{Scheme: "file", Path: filepath.ToSlash(path)}).String(), nil
}

// Close removes the file.
func (d *Redirector) Close() { _ = os.RemoveAll(d.dir) } // the key is useless once the process has ended
