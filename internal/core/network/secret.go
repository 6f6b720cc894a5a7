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

const (
	checksumBytes = 4
	// These bound the work on a pasted text: how often it has the secret, and how many words follow that.
	maxRepeats, maxWordsAfter = 4, 500
)

var base64Word = regexp.MustCompile(`[\w-]+`)

// A secretForm is how a secret is written as one word, to be pasted: a prefix, a format, and
// base64 of the body and a checksum.
type secretForm struct {
	noun, withArticle string
	formats           []string
}

var (
	inviteForm = secretForm{"invite", "an invite", []string{"1", "2"}}
	linkForm   = secretForm{"link", "a link", []string{"1"}}
)

// IsToken reports whether text is meant as an invite or a link, and so must not be shown.
func IsToken(text string) bool { return inviteForm.isIn(text) || linkForm.isIn(text) }

var secretWord = regexp.MustCompile(`(?i)(baton-(invite|link)-\d+\.|baton-secret-)[\w-]+`)

// Redact takes invites, links and secret keys out of a message, which may repeat one that was given as something else.
func Redact(message string) string { return secretWord.ReplaceAllString(message, "$1(a secret)") }

func (f secretForm) prefix() string { return "baton-" + f.noun + "-" }

func (f secretForm) isIn(text string) bool { return strings.Contains(visible(text), f.prefix()) }

func (f secretForm) write(format string, body []byte) string {
	return f.prefix() + format + "." + base64.RawURLEncoding.EncodeToString(append(body, f.checksum(body)...))
}

// read allows what mail and chat put around a secret, and between its lines. Its errors never repeat text.
func (f secretForm) read(text string) (body []byte, _ error) {
	found := strings.Split(text, f.prefix())[1:]
	if len(found) == 0 { // a line may have been broken inside the prefix
		found = strings.Split(visible(text), f.prefix())[1:]
	}
	if len(found) == 0 {
		return nil, errors.New("that is not " + f.withArticle + ": one starts with " + f.prefix())
	}
	several := fmt.Errorf("that holds several %ss: give only your own", f.noun)
	if len(found) > maxRepeats {
		return nil, several
	}
	for _, rest := range found {
		one, err := f.readFirst(rest)
		if err != nil {
			return nil, err
		} else if body != nil && !bytes.Equal(one, body) {
			return nil, several
		}
		body = one
	}
	return body, nil
}

// readFirst takes the text after a prefix. Only the checksum shows with which word the secret ends.
func (f secretForm) readFirst(text string) ([]byte, error) {
	format, text, _ := strings.Cut(text, ".")
	if !slices.Contains(f.formats, visible(format)) {
		return nil, fmt.Errorf("the %s is of a format that this program can't read", f.noun)
	}
	words := base64Word.FindAllString(text, -1)
	text = strings.Join(words, "")
	for _, word := range slices.Backward(words[max(len(words)-maxWordsAfter, 0):]) {
		raw, err := base64.RawURLEncoding.Strict().DecodeString(text)
		if body := raw[:max(len(raw)-checksumBytes, 0)]; err == nil && bytes.Equal(raw[len(body):], f.checksum(body)) {
			return body, nil
		}
		text = strings.TrimSuffix(text, word)
	}
	return nil, fmt.Errorf("the %s is mistyped or cut short, since its checksum fails", f.noun)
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
