package web

import (
	"regexp"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// A search is the text typed into a box that filters files. It matches any part of a name, regardless of case and of
// how accents are encoded. If it has * or ?, it also matches as a pattern for the whole name.
type search struct {
	text    string
	pattern *regexp.Regexp
}

func fold(text string) string { return strings.ToLower(norm.NFC.String(text)) }

var wildcards = strings.NewReplacer(`\*`, `[^/]*`, `\?`, `[^/]`)

func newSearch(typed string) search {
	s := search{text: fold(strings.TrimSpace(typed))}
	if strings.ContainsAny(s.text, "*?") {
		s.pattern, _ = regexp.Compile("(^|/)" + wildcards.Replace(regexp.QuoteMeta(s.text)) + "$") // a pattern too long to compile is matched as plain text
	}
	return s
}

// wantsPath reports whether s is to be matched against paths rather than names.
func (s search) wantsPath() bool { return strings.Contains(s.text, "/") }

func (s search) matches(name string) bool {
	if s.text == "" {
		return true
	}
	name = fold(name)
	return strings.Contains(name, s.text) || s.pattern != nil && s.pattern.MatchString(name)
}
