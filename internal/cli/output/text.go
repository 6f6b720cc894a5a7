package output

import (
	"strings"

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

// A Path is a file's path in a JSON result. Embed it.
type Path = printable.Path

// NewPath returns the JSON form of path.
func NewPath(path string) Path { return printable.NewPath(path) }
