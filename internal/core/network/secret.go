package network

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"baton/internal/core/digest"
)

const checksumBytes = 4

// A secretForm is how a secret is written as one word, to be pasted: a prefix, a format, and
// base64 of the body and a checksum.
type secretForm struct {
	noun, withArticle string
	formats           []string
}

var (
	inviteForm = secretForm{"invite", "an invite", []string{"1", "2"}}
	linkForm   = secretForm{"link", "a link", []string{longLink, shortLink, lockedLink}}
)

// IsToken reports whether text is meant as an invite or a link, and so must not be shown.
func IsToken(text string) bool { return inviteForm.isIn(text) || linkForm.isIn(text) }

var secretWord = regexp.MustCompile(`(baton-(invite|link)-\d+\.)[\w-]+`)

// Redact takes invites and links out of a message, which may repeat one that was given as something else.
func Redact(message string) string { return secretWord.ReplaceAllString(message, "$1(a secret)") }

func (f secretForm) prefix() string { return "baton-" + f.noun + "-" }

func (f secretForm) isIn(text string) bool { return strings.Contains(unwrapped(text), f.prefix()) }

func (f secretForm) write(format string, body []byte) string {
	return f.prefix() + format + "." + f.encode(body)
}

func (f secretForm) encode(body []byte) string {
	return base64.RawURLEncoding.EncodeToString(append(body, f.checksum(body)...))
}

// read allows spaces and line breaks anywhere. Its errors never repeat text.
func (f secretForm) read(text string) ([]byte, error) {
	text, ok := strings.CutPrefix(visible(text), f.prefix())
	if !ok {
		return nil, errors.New("that is not " + f.withArticle + ": one starts with " + f.prefix())
	}
	format, text, _ := strings.Cut(text, ".")
	if !slices.Contains(f.formats, format) {
		return nil, fmt.Errorf("the %s is of a format that this program can't read", f.noun)
	}
	raw, err := base64.RawURLEncoding.Strict().DecodeString(text)
	body := raw[:max(len(raw)-checksumBytes, 0)]
	if err != nil || !bytes.Equal(raw[len(body):], f.checksum(body)) {
		return nil, fmt.Errorf("the %s is mistyped or cut short, since its checksum fails", f.noun)
	}
	return body, nil
}

func (f secretForm) checksum(body []byte) []byte {
	sum := digest.Sum(f.noun+" checksum", body)
	return sum[:checksumBytes]
}

func visible(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) {
			return -1
		}
		return r
	}, text)
}
