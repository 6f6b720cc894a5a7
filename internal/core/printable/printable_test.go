package printable_test

import (
	"strconv"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"baton/internal/core/printable"
)

var examples = map[string]string{
	"reel 1/é 映画.dpx": "reel 1/é 映画.dpx",
	"a\rb\n\t":        `a\rb\n\t`,
	"\x1b[2Jx\x7f":    `\x1b[2Jx\x7f`,
	"\xfe\xff":        `\xfe\xff`,
	`\xfe`:            `\\xfe`,
	"a\xed\xa6":       `a\xed\xa6`,
	"\u202egpj.exe":   `\u202egpj.exe`,
	"\u009b\u2028":    `\u009b\u2028`,
	"\u3164\ufffd":    "\\u3164\ufffd",
	"\U000e0041":      `\U000e0041`,
}

func TestText(t *testing.T) {
	for in, want := range examples {
		if got := printable.Text(in); got != want {
			t.Errorf("Text(%q) = %q, want %q", in, got, want)
		}
	}
}

// That the input can be recovered shows that different inputs stay different.
func FuzzText(f *testing.F) {
	for in := range examples {
		f.Add(in)
	}
	f.Fuzz(func(t *testing.T, in string) {
		out := printable.Text(in)
		acts := func(r rune) bool { return unicode.In(r, unicode.Cc, unicode.Cf, unicode.Zl, unicode.Zp) }
		if !utf8.ValidString(out) || strings.ContainsFunc(out, acts) {
			t.Fatalf("Text(%q) = %q", in, out)
		}
		if back, err := strconv.Unquote(`"` + strings.ReplaceAll(out, `"`, `\"`) + `"`); err != nil || back != in {
			t.Fatalf("Text(%q) = %q reads back as %q, %v", in, out, back, err)
		}
	})
}
