package listing

import (
	"path"
	"slices"
	"strings"

	"baton/internal/core/fault"
	"baton/internal/core/printable"
)

// A Pattern picks entries, in a shell's syntax.
// Without a slash it is matched against names at any depth. With one it is matched against
// whole paths, with or without the package's name in front. A name or path always
// matches itself, whatever characters it holds.
type Pattern struct {
	steps    []step
	whole    spelling // all of them, for [path.Match]
	anchored bool
	inner    bool
}

// A step is a part of a pattern between slashes, as it was typed and for [path.Match].
type step struct {
	name string
	glob spelling
}

// ParsePattern returns an error of class [fault.Usage] for an empty pattern.
func ParsePattern(text string) (Pattern, error) {
	text = strings.TrimRight(text, "/")
	glob := strings.TrimPrefix(path.Clean(text), "/")
	if glob == "." || glob == "" {
		return Pattern{}, fault.Usage.Errorf("the pattern \"%s\" names no file", printable.Text(text))
	}
	p := Pattern{whole: spell(glob), anchored: strings.Contains(text, "/")}
	for name := range strings.SplitSeq(glob, "/") {
		p.steps = append(p.steps, step{name, spell(name)})
	}
	return p, nil
}

// Inner returns p for a path that is known to begin below the package's name.
func (p Pattern) Inner() Pattern {
	p.inner = true
	return p
}

// Matches reports whether p picks the entry with this [Listing.Path].
func (p Pattern) Matches(entryPath string) bool {
	if !p.anchored {
		return p.matches(path.Base(entryPath))
	}
	_, inner, _ := strings.Cut(entryPath, "/")
	return !p.inner && p.matches(entryPath) || inner != "" && p.matches(inner)
}

// matches takes each step of a path as a pattern or as a name, so that one with brackets can lead to a pattern.
func (p Pattern) matches(text string) bool {
	return p.whole.matches(text) || matchSteps(p.steps, text) // its brackets may hold a slash
}

func matchSteps(steps []step, text string) bool {
	first, goesOn := steps[0], len(steps) > 1
	name, moreNames, deeper := strings.Cut(text, "/")
	if first.name == "**" && goesOn { // any number of folders
		return matchSteps(steps[1:], text) || deeper && matchSteps(steps, moreNames)
	}
	return (first.glob.matches(name) || first.name == name) && goesOn == deeper && (!goesOn || matchSteps(steps[1:], moreNames))
}

// IsPartial reports whether a receive keeps unfinished data under such a name.
func IsPartial(name string) bool {
	name = strings.ToLower(name)
	return strings.HasPrefix(name, ".baton-") && strings.HasSuffix(name, ".partial")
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
