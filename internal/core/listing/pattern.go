package listing

import (
	"path"
	"slices"
	"strings"

	"baton/internal/core/fault"
	"baton/internal/core/printable"
)

// A Pattern picks entries, in the syntax of [path.Match]. Without a slash it
// is matched against names at any depth. With one it is matched against whole
// paths, with or without the package's name in front. A name or path always
// matches itself, whatever characters it holds.
type Pattern struct {
	glob     string
	anchored bool
}

// ParsePattern returns an error of class [fault.Usage] for an empty pattern.
func ParsePattern(text string) (Pattern, error) {
	text = strings.TrimRight(text, "/")
	glob := strings.TrimPrefix(path.Clean(text), "/")
	if glob == "." || glob == "" {
		return Pattern{}, fault.Usage.Errorf("the pattern \"%s\" names no file", printable.Text(text))
	}
	return Pattern{glob, strings.Contains(text, "/")}, nil
}

// Matches reports whether p picks the entry with this [Listing.Path].
func (p Pattern) Matches(entryPath string) bool {
	if !p.anchored {
		return p.matches(path.Base(entryPath))
	}
	_, inner, _ := strings.Cut(entryPath, "/")
	return p.matches(entryPath) || inner != "" && p.matches(inner)
}

func (p Pattern) matches(text string) bool {
	matched, _ := path.Match(p.glob, text) // a malformed pattern can still be a name
	return matched || p.glob == text
}

// IsJunk reports whether a file manager or an editing program keeps its own
// notes under this name. They change without the user's doing, so they are
// neither sent nor counted in a received folder.
func IsJunk(name string) bool { return slices.Contains(Junk, name) }

// Junk are the names for which [IsJunk] holds.
var Junk = []string{
	".DS_Store", ".Spotlight-V100", ".fseventsd", ".Trashes", ".TemporaryItems", ".fcpcache",
	"Thumbs.db", "desktop.ini", "Desktop.ini", "$RECYCLE.BIN", "System Volume Information",
}

var globEscapes = strings.NewReplacer(`\`, `\\`, "*", `\*`, "?", `\?`, "[", `\[`)

// Literal returns the text of a pattern that matches just path.
func Literal(path string) string { return globEscapes.Replace(path) }
