package output

import (
	"fmt"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"baton/internal/core/printable"
)

// Safe escapes whatever in text could act on a terminal. Unlike
// [printable.Text] it keeps newlines and backslashes, so it is the last guard
// on a whole message, whose parts may be printable already.
func Safe(text string) string {
	var out strings.Builder
	for {
		kept := strings.IndexAny(text, "\n\\")
		if kept < 0 {
			return out.String() + printable.Text(text)
		}
		out.WriteString(printable.Text(text[:kept]))
		out.WriteByte(text[kept])
		text = text[kept+1:]
	}
}

// escapeJSON rewrites the characters that [printable.Text] would, and that
// encoding/json leaves raw, as escapes. The decoded value stays the same.
func escapeJSON(encoded string) string {
	var out strings.Builder
	out.Grow(len(encoded))
	for _, r := range encoded {
		if r < 0x7f || printable.Text(string(r)) == string(r) {
			out.WriteRune(r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			fmt.Fprintf(&out, `\u%04x`, unit)
		}
	}
	return out.String()
}

// A Path is a file's path in a JSON result. Embed it.
type Path struct {
	Path string `json:"path"`
	// Raw is set only if the path is not UTF-8, which JSON can't hold. Path is
	// then its escaped form.
	Raw []byte `json:"path_base64,omitempty"`
}

// NewPath returns the JSON form of path.
func NewPath(path string) Path {
	if utf8.ValidString(path) {
		return Path{Path: path}
	}
	return Path{Path: printable.Text(path), Raw: []byte(path)}
}

// Shown returns the path for a terminal.
func (p Path) Shown() string {
	if p.Raw != nil {
		return p.Path
	}
	return printable.Text(p.Path)
}
