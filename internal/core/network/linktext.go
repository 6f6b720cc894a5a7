package network

import (
	"bytes"
	"encoding/base64"
	"errors"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"baton/internal/core/codec"
	"baton/internal/core/fault"
)

// maxLinksInText bounds the work on one text. Each link may cost a derivation from a passphrase.
const maxLinksInText = 64

// A linkWord is a link whose checksum holds.
type linkWord struct {
	format string
	body   []byte
}

func (w linkWord) text() string { return linkForm.write(w.format, slices.Clip(w.body)) }

var (
	linkStart = regexp.MustCompile(`baton-link-(\d+)\.`)
	base64Run = regexp.MustCompile(`^[\w-]*`)
)

// unwrapped undoes what mail programs and editors do to a long word: they break it, quote
// each of its lines, end them with = or \, and swap its hyphens for ones that don't break.
func unwrapped(text string) string {
	return strings.Map(func(r rune) rune {
		switch {
		case r == '\u2010' || r == '\u2011':
			return '-'
		case unicode.IsControl(r) || strings.ContainsRune(`>|=\`, r):
			return -1
		}
		return r
	}, visible(text))
}

// findLinks returns the distinct whole links in text, and at least one. A copy that
// is cut short, as in a quoted subject, counts only if there is no other.
func findLinks(text string) (words []linkWord, _ error) {
	text = unwrapped(text)
	starts := linkStart.FindAllStringSubmatchIndex(text, maxLinksInText+1)
	if len(starts) > maxLinksInText {
		return nil, fault.WithHint(errors.New("the text holds many links"), "give only the one that is meant for you")
	}
	trouble := errors.New("that is not a link: one starts with " + linkForm.prefix())
	for _, at := range starts {
		word := linkWord{format: text[at[2]:at[3]]}
		if !slices.Contains(linkForm.formats, word.format) {
			return nil, fault.WithHint(errors.New("the link is of a format that this program can't read"), "upgrade baton")
		}
		if word.body = leadingBody(base64Run.FindString(text[at[1]:])); word.body == nil {
			trouble = errors.New("the link is mistyped or cut short, since its checksum fails")
		} else if !slices.ContainsFunc(words, func(other linkWord) bool { return other.format == word.format && bytes.Equal(other.body, word.body) }) {
			words = append(words, word)
		}
	}
	if len(words) == 0 {
		return nil, trouble
	}
	return words, nil
}

// leadingBody returns the checked body with which run begins, or nil. Other words may follow it without a gap.
func leadingBody(run string) []byte {
	raw, _ := base64.RawURLEncoding.DecodeString(run + "AAA"[:-len(run)&3]) // whole groups of these characters always decode
	body := codec.First(raw)
	if body == nil || !strings.HasPrefix(run, linkForm.encode(slices.Clip(body))) {
		return nil
	}
	return body
}
