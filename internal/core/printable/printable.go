// Package printable keeps other people's text from acting on a terminal.
package printable

import (
	"fmt"
	"runtime"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Text returns s as valid UTF-8 that stays on one line and holds no control,
// direction or formatting character. Those, and bytes that are not UTF-8, are
// escaped as in a Go string. So is the backslash, which keeps different inputs
// different: apply Text once. On Windows a backslash stays single, since it
// parts the folders of every path there, and no file's name can hold one.
func Text(s string) string { return escape(s, runtime.GOOS == "windows") }

// Argument returns s in quotes, for a hint that is pasted into a shell. Double quotes work in every shell, but
// most shells expand some characters in them, so text with those gets single quotes.
func Argument(s string) string {
	if strings.ContainsAny(s, "$`!\"") {
		return "'" + strings.ReplaceAll(escape(s, true), "'", `'\''`) + "'"
	}
	return `"` + Text(s) + `"`
}

// Plain reports whether s has no backslash and nothing else to escape. All systems agree on that.
func Plain(s string) bool { return escape(s, false) == s }

func escape(s string, keepBackslashes bool) string {
	var out strings.Builder
	out.Grow(len(s))
	for len(s) > 0 {
		r, width := utf8.DecodeRuneInString(s)
		switch short := strings.IndexRune("\\\n\r\t", r); {
		case r == '\\' && keepBackslashes:
			out.WriteRune(r)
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
