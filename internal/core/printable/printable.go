// Package printable keeps other people's text from acting on a terminal.
package printable

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Text returns s as valid UTF-8 that stays on one line and holds no control,
// direction or formatting character. Those, and bytes that are not UTF-8, are
// escaped as in a Go string. So is the backslash, which keeps different inputs
// different: apply Text once.
func Text(s string) string {
	var out strings.Builder
	out.Grow(len(s))
	for len(s) > 0 {
		r, width := utf8.DecodeRuneInString(s)
		switch short := strings.IndexRune("\\\n\r\t", r); {
		case short >= 0:
			out.WriteString([]string{`\\`, `\n`, `\r`, `\t`}[short])
		case width == 1 && (r == utf8.RuneError || !visible(r)):
			fmt.Fprintf(&out, `\x%02x`, s[0])
		case visible(r):
			out.WriteString(s[:width])
		case r <= 0xffff:
			fmt.Fprintf(&out, `\u%04x`, r)
		default:
			fmt.Fprintf(&out, `\U%08x`, r)
		}
		s = s[width:]
	}
	return out.String()
}

func visible(r rune) bool {
	return unicode.IsGraphic(r) && (r < utf8.RuneSelf || !unicode.Is(unicode.Other_Default_Ignorable_Code_Point, r))
}
