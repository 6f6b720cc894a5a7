package listing

import (
	"path"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/bmatcuk/doublestar/v4"
	"golang.org/x/text/unicode/norm"

	"baton/internal/core/fault"
	"baton/internal/core/printable"
)

// A Pattern picks paths below a folder, with a shell's *, ?, [...] and **. Without a slash it picks names at any depth.
// A name always matches itself, whatever characters it holds, and however its accents are composed.
type Pattern struct {
	steps  []step
	glob   string // all steps, for doublestar
	dotted bool   // it was typed with "./" in front
}

// A step is a part of a pattern between slashes, as it was typed and for doublestar.
type step struct{ text, glob string }

const anyFolders = "**"

var (
	namedClass = regexp.MustCompile(`\[:[a-z]+:\]`)
	// A token is an escaped character, a class, a run of stars, or a character that doublestar takes for a part of {a,b}.
	token         = regexp.MustCompile(`(?s)\\.|\[[!^]?\]?(?:\\.|[^\]\\])*\]|\*+|[{},]`)
	metacharacter = regexp.MustCompile(`[\\*?\[{},]`)
)

// ParsePattern returns an error of class [fault.Usage] for a pattern that is empty, or that a shell would read
// differently.
func ParsePattern(text string) (Pattern, error) {
	text = strings.TrimRight(norm.NFC.String(text), "/")
	clean := strings.TrimPrefix(path.Clean(text), "/")
	holdsSlash := func(found string) bool {
		return strings.Contains(found, "/") || found[0] == '[' && doublestar.MatchUnvalidated(classOf(found), "/")
	}
	switch shown := printable.Text(text); {
	case clean == "." || clean == "":
		return Pattern{}, fault.Usage.Errorf("the pattern \"%s\" names no file", shown)
	case namedClass.MatchString(clean):
		return Pattern{}, fault.WithHint(fault.Usage.Errorf("the pattern \"%s\" has a named class", shown), "list the characters, as in [0-9] or [A-Z]")
	case slices.ContainsFunc(token.FindAllString(clean, -1), holdsSlash):
		return Pattern{}, fault.WithHint(fault.Usage.Errorf("the pattern \"%s\" has a slash after a backslash, between brackets, or in their range", shown), "a slash only parts folders; write [[] for a bracket, and \\\\ for a backslash")
	case !strings.Contains(text, "/"):
		clean = anyFolders + "/" + clean
	}
	names := strings.Split(clean, "/")
	steps := make([]step, len(names))
	for i, name := range names {
		if steps[i] = (step{name, name}); name != anyFolders || i == len(names)-1 {
			steps[i].glob = globOf(name)
		}
	}
	p := patternOf(steps)
	p.dotted = strings.HasPrefix(text, "./")
	return p, nil
}

// globOf writes a step for doublestar. Braces stay plain characters, and the step also matches a name that is spelled like it.
func globOf(text string) string {
	literal := metacharacter.ReplaceAllString(text, `\$0`)
	glob := token.ReplaceAllStringFunc(text, func(found string) string {
		switch found[0] {
		case '*':
			return "*"
		case '[':
			return classOf(found)
		case '\\':
			return found
		}
		return `\` + found
	})
	switch {
	case !doublestar.ValidatePattern(glob):
		return literal
	case strings.ContainsAny(text, `[\`):
		return "{" + glob + "," + literal + "}"
	}
	return glob
}

// classOf keeps a negated class from matching a slash, as doublestar would let it.
func classOf(text string) string {
	start, members := "[", text[1:]
	if members == "!]" || members == "^]" {
		return `[\` + members
	} else if members[0] == '!' || members[0] == '^' {
		start, members = "[!/", members[1:]
	}
	if members[0] == ']' || members[0] == '-' {
		start += `\`
	}
	return start + members
}

func patternOf(steps []step) Pattern {
	globs := make([]string, len(steps))
	for i, s := range steps {
		globs[i] = s.glob
	}
	return Pattern{steps: steps, glob: strings.Join(globs, "/")}
}

// String returns p as it can be typed after a folder's name and a slash.
func (p Pattern) String() string {
	texts := make([]string, len(p.steps))
	for i, s := range p.steps {
		texts[i] = s.text
	}
	return strings.Join(texts, "/")
}

// In returns p for the paths inside a package. It may begin with the package's name, unless it begins with "./".
func (p Pattern) In(name string) Pattern {
	name = norm.NFC.String(name)
	if first := p.steps[0].text; !p.dotted && len(p.steps) > 1 && first != anyFolders && (first == name || first == Literal(name)) {
		return patternOf(p.steps[1:])
	}
	return p
}

// IsName reports whether p picks names at any depth, and so means the same wherever a file lies.
func (p Pattern) IsName() bool { return len(p.steps) == 2 && p.steps[0].text == anyFolders }

// Matches reports whether p picks a path, such as one from [Listing.Inner].
func (p Pattern) Matches(path string) bool {
	return doublestar.MatchUnvalidated(p.glob, norm.NFC.String(path))
}

// Covers reports whether p picks a path, or a folder on it.
func (p Pattern) Covers(path string) bool {
	return p.Matches(path) || doublestar.MatchUnvalidated(p.glob+"/**", norm.NFC.String(path))
}

// Below returns patterns, relative to folder, that match what p matches inside that folder. As in a shell, ** does
// not match a folder that is a symlink.
func (p Pattern) Below(folder string, isSymlink bool) (rests []Pattern) {
	for i, last := range p.steps[:len(p.steps)-1] {
		if last.glob != anyFolders && patternOf(p.steps[:i+1]).Matches(folder) {
			rests = append(rests, patternOf(p.steps[i+1:]))
		} else if last.glob == anyFolders && !isSymlink && patternOf(append(p.steps[:i+1:i+1], step{glob: "*"})).Matches(folder) {
			rests = append(rests, patternOf(p.steps[i:]))
		}
	}
	return rests
}

// AnyCase returns p for a drive that ignores case. As in a shell there, that holds only for the steps with no * or ?.
func (p Pattern) AnyCase() Pattern {
	steps := slices.Clone(p.steps)
	for i, s := range steps {
		if strings.ContainsAny(s.text, "*?") {
			continue
		}
		var folded strings.Builder
		for _, r := range s.text {
			if unicode.SimpleFold(r) == r {
				folded.WriteString(metacharacter.ReplaceAllString(string(r), `\$0`))
				continue
			}
			folded.WriteString("[" + string(r))
			for other := unicode.SimpleFold(r); other != r; other = unicode.SimpleFold(other) {
				folded.WriteRune(other)
			}
			folded.WriteString("]")
		}
		if steps[i].glob = folded.String(); strings.ContainsAny(s.text, `[\`) {
			steps[i].glob = "{" + s.glob + "," + folded.String() + "}"
		}
	}
	return patternOf(steps)
}

var globEscapes = strings.NewReplacer(`\`, `\\`, "*", `\*`, "?", `\?`, "[", `\[`)

// Literal returns the text of a pattern that matches just path.
func Literal(path string) string { return globEscapes.Replace(path) }
