package listing

import (
	"fmt"
	"path"
	"regexp"
	"strings"
	"sync"
	"unicode"
)

// shellClass matches an escaped character, or a class as a shell reads it: any negation, and then its members, of which the first may be a ].
var shellClass = regexp.MustCompile(`(?s)\\.|\[([!^]?)((?:\]|\[:[a-z]+:\]|\\.|[^\]\\])(?:\[:[a-z]+:\]|\\.|[^\]\\])*)\]`)

// classMember matches a named class, or a character and any end of its range.
var classMember = regexp.MustCompile(`(?s)\[:[a-z]+:\]|\\?(.)(?:-\\?(.))?`)

// namedClasses give the members that a shell in a UTF-8 locale takes them for.
var namedClasses = map[string]func() spelling{
	"[:digit:]": ranges(func(r rune) bool { return '0' <= r && r <= '9' }), "[:xdigit:]": ranges(func(r rune) bool { return unicode.Is(unicode.ASCII_Hex_Digit, r) }),
	"[:lower:]": ranges(unicode.IsLower), "[:upper:]": ranges(unicode.IsUpper), "[:alpha:]": ranges(unicode.IsLetter),
	"[:alnum:]": ranges(func(r rune) bool { return unicode.In(r, unicode.Letter, unicode.Digit) }),
	"[:blank:]": ranges(func(r rune) bool { return r == '\t' || unicode.Is(unicode.Zs, r) }), "[:space:]": ranges(unicode.IsSpace),
	"[:punct:]": ranges(func(r rune) bool { return unicode.In(r, unicode.Punct, unicode.Symbol) }), "[:cntrl:]": ranges(unicode.IsControl),
	"[:graph:]": ranges(func(r rune) bool { return r != ' ' && unicode.IsPrint(r) }), "[:print:]": ranges(unicode.IsGraphic),
}

// A spelling is a pattern, or a class's members, for [path.Match]. That reads every range at
// each try, so names in ASCII get one without the thousands of other letters.
type spelling struct{ ascii, full string }

func (s spelling) matches(name string) bool {
	glob := s.ascii
	if s.full != glob && strings.ContainsFunc(name, func(r rune) bool { return r > unicode.MaxASCII }) {
		glob = s.full
	}
	matched, _ := path.Match(glob, name) // a malformed pattern can still be a name
	return matched
}

// ranges spells out a class, once that is needed.
func ranges(has func(rune) bool) func() spelling {
	upTo := func(last rune) string {
		var class strings.Builder
		for r := rune(0); r <= last; r++ {
			if first := r; has(r) {
				for has(r + 1) {
					r++
				}
				fmt.Fprintf(&class, `\%c-\%c`, first, r)
			}
		}
		return class.String()
	}
	return sync.OnceValue(func() spelling { return spelling{upTo(unicode.MaxASCII), upTo(unicode.MaxRune)} })
}

func spell(glob string) spelling {
	return spelling{respell(glob, func(s spelling) string { return s.ascii }), respell(glob, func(s spelling) string { return s.full })}
}

// respell returns a shell's pattern in the syntax of [path.Match], whose classes are stricter.
func respell(glob string, pick func(spelling) string) string {
	return shellClass.ReplaceAllStringFunc(glob, func(found string) string {
		parts := shellClass.FindStringSubmatch(found)
		if parts[2] == "" {
			return found
		}
		var class strings.Builder
		if class.WriteString("["); parts[1] != "" {
			class.WriteString("^")
		}
		for _, member := range classMember.FindAllStringSubmatch(parts[2], -1) {
			switch first, last := member[1], member[2]; {
			case first == "":
				if members, known := namedClasses[member[0]]; known {
					class.WriteString(pick(members()))
				}
			case last == "":
				class.WriteString(`\` + first)
			default:
				class.WriteString(`\` + first + `-\` + last)
			}
		}
		return class.String() + "]"
	})
}
