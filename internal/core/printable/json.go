package printable

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// JSONLine returns the struct value as one line, whose field "type" is kind.
func JSONLine(kind string, value any) ([]byte, error) {
	var object bytes.Buffer
	encoder := json.NewEncoder(&object)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value); err != nil {
		return nil, err
	}
	fields, isObject := strings.CutPrefix(object.String(), "{")
	if !isObject {
		return nil, fmt.Errorf("a result of type %T is no JSON object", value)
	}
	if !strings.HasPrefix(fields, "}") {
		fields = "," + fields
	}
	return fmt.Appendf(nil, `{"type":%q%s`, kind, escapeJSON(fields)), nil
}

// escapeJSON rewrites the characters that [Text] would, and that
// encoding/json leaves raw, as escapes. The decoded value stays the same.
func escapeJSON(encoded string) string {
	var out strings.Builder
	out.Grow(len(encoded))
	for _, r := range encoded {
		if r < 0x7f || Text(string(r)) == string(r) {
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
	return Path{Path: Text(path), Raw: []byte(path)}
}

// Shown returns the path for a terminal.
func (p Path) Shown() string {
	if p.Raw != nil {
		return p.Path
	}
	return Text(p.Path)
}

// Exact returns the path that p was made from.
func (p Path) Exact() string {
	if p.Raw != nil {
		return string(p.Raw)
	}
	return p.Path
}
