package listing

import (
	"fmt"
	"hash/maphash"
	"iter"
	"path"
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"baton/internal/core/printable"
)

// maxWarnings keeps a flaw in the name of every file, such as a film's frames, from filling the screen.
const maxWarnings = 100

// Warnings returns a printable line for each name that some common file system refuses, each pair of names that
// such a file system takes for the same, and each symlink that leaves the package. Past 100, a last line counts
// the rest.
func (l *Listing) Warnings() []string {
	var (
		lines []string
		more  int
	)
	warn := func(i int, text string) {
		if len(lines) == maxWarnings {
			more++
			return
		}
		lines = append(lines, printable.Text(l.Path(i))+": "+text)
	}
	l.Unportable(warn)
	for i, e := range l.Entries {
		if l.Leaves(i) {
			warn(i, "the link points outside the package, to "+printable.Text(e.Target)+"; only the link travels")
		}
	}
	if more > 0 {
		lines = append(lines, fmt.Sprintf("and %d more warnings about names and links", more))
	}
	return lines
}

// Unportable calls found for each entry whose name some common file system refuses, or takes for another's.
func (l *Listing) Unportable(found func(i int, why string)) {
	for first, second := range l.Clashes() {
		found(second, "Windows or macOS takes this for the same name as "+printable.Text(l.Path(first)))
	}
	for i := range l.Entries {
		if rule := BrokenRule(l.Base(i)); rule != "" {
			found(i, rule)
		}
	}
}

// BrokenRule says why a common file system refuses or alters name, or returns "".
func BrokenRule(name string) string {
	if rule := WindowsRule(name); rule != "" {
		return rule
	}
	if len(name) > 255 {
		return "Linux allows at most 255 bytes in a name"
	}
	return ""
}

var deviceName = regexp.MustCompile(`^(?i:con|prn|aux|nul|conin\$|conout\$|(com|lpt)[1-9¹²³]) *(\.|$)`)

// WindowsRule says why Windows can't store name as it is, or returns "".
func WindowsRule(name string) string {
	for i := range len(name) {
		if c := name[i]; c < ' ' || strings.IndexByte(`<>:"\|?*`, c) >= 0 {
			return "Windows does not allow " + printable.Text(name[i:i+1]) + " in a name"
		}
	}
	switch {
	case !utf8.ValidString(name):
		return "Windows and macOS allow only names that are valid UTF-8"
	case strings.HasSuffix(name, ".") || strings.HasSuffix(name, " "):
		return "Windows does not allow a dot or a space at the end of a name"
	case deviceName.MatchString(name):
		return "Windows reserves this name for a device"
	}
	return ""
}

// Clashes yields pairs of entries in one folder whose names differ only in
// case, in how accents are composed, or in dots and spaces at the end. Where
// more than two do, each is paired with the first.
func (l *Listing) Clashes() iter.Seq2[int, int] {
	return func(yield func(first, second int) bool) {
		// Hashes take a fraction of the memory of folded names. The seed keeps
		// a sender from making them collide, and has no other effect.
		type key struct {
			parent int32
			folded string
		}
		keyOf := func(i int) key { return key{l.Entries[i].Parent, Fold(l.Entries[i].Name)} }
		seed, seen := maphash.MakeSeed(), make(map[uint64]int32, len(l.Entries))
		for i := 1; i < len(l.Entries); i++ {
			k := keyOf(i)
			hash := maphash.Comparable(seed, k)
			if first, ok := seen[hash]; !ok {
				seen[hash] = int32(i)
			} else if keyOf(int(first)) == k && !yield(int(first), i) {
				return
			}
		}
	}
}

// Fold returns the same text for names that some file system takes for the same.
func Fold(name string) string {
	name = strings.TrimRight(name, ". ")
	if IsASCII(name) {
		return strings.ToLower(name)
	}
	return norm.NFD.String(cases.Fold().String(norm.NFD.String(name)))
}

// IsASCII reports whether name has no byte above 127.
func IsASCII(name string) bool {
	return !strings.ContainsFunc(name, func(r rune) bool { return r >= utf8.RuneSelf })
}

// Leaves reports whether entry i is a symlink that may lead out of the package.
func (l *Listing) Leaves(i int) bool {
	e := l.Entries[i]
	return e.Kind == Symlink && Climbs(e.Target, l.Depth(i))
}

// Depth returns how many folders lie between the top and entry i.
func (l *Listing) Depth(i int) (depth int) {
	for folder := l.Entries[i].Parent; folder != 0; folder = l.Entries[folder].Parent {
		depth++
	}
	return depth
}

// Climbs reports whether a symlink's target may lead up by more than depth folders. A ".." after a name counts,
// since that name can be a symlink too.
func Climbs(target string, depth int) bool {
	target = strings.ReplaceAll(target, `\`, "/")
	if path.IsAbs(target) || len(target) > 1 && target[1] == ':' {
		return true
	}
	for name := range strings.SplitSeq(target, "/") {
		switch name {
		case "", ".":
		case "..":
			if depth--; depth < 0 {
				return true
			}
		default:
			depth = 0
		}
	}
	return false
}
