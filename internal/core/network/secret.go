package network

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"baton/internal/core/codec"
	"baton/internal/core/digest"
)

const checksumBytes = 4

var (
	notBase64 = regexp.MustCompile(`[^\w-]+`)
	// numbered tells the text after a secret's prefix from that after a mention, such as baton-link-north.txt.
	numbered = regexp.MustCompile(`^\W*\d+\W*\.`)
	// extension tells a file's name, such as baton-link-2.txt, from a secret that is cut short.
	extension = regexp.MustCompile(`^(txt|md|eml|msg|htm|doc|odt|rtf|pdf)`)
	// preview matches the start of a secret that a program has shortened.
	preview = regexp.MustCompile(`^([\w-]*)(…|\.\.\.)`)
	// retyped undoes what editors do to a secret's characters. The checksum shows whether that was right.
	retyped = strings.NewReplacer("Baton", "baton", `\`, "", "\u2010", "-", "\u2011", "-", "\u2212", "-", "\u2013", "--", "\u2014", "--")
)

// A secretForm is how a secret is written as one word, to be pasted: a prefix, a format, and
// base64 of the body and a checksum.
type secretForm struct {
	noun, withArticle string
	formats           []string
}

var (
	inviteForm = secretForm{"invite", "an invite", []string{"1", "2", shortInvite}}
	linkForm   = secretForm{"link", "a link", []string{longLink, shortLink, lockedLink, uploadLink}}
)

// IsToken reports whether text is meant as an invite or a link, and so must not be shown.
func IsToken(text string) bool { return inviteForm.isIn(text) || linkForm.isIn(text) }

var secretWord = regexp.MustCompile(`(?i)(baton-(invite|link)-\d+\.|baton-secret-)[\w-]+`)

// Redact takes invites, links and secret keys out of a message, which may repeat one that was given as something else.
func Redact(message string) string { return secretWord.ReplaceAllString(message, "$1(a secret)") }

func (f secretForm) prefix() string { return "baton-" + f.noun + "-" }

func (f secretForm) isIn(text string) bool {
	return strings.Contains(visible(retyped.Replace(text)), f.prefix())
}

func (f secretForm) write(format string, body []byte) string {
	return f.prefix() + format + "." + f.encode(body)
}

// read allows any text around a secret, and what mail and chat put between its lines. Its errors never repeat text.
func (f secretForm) read(text string) (format string, body []byte, err error) {
	if format, body, err = f.readAsTyped(text); err == nil {
		return format, body, nil
	}
	return f.readAsTyped(retyped.Replace(text))
}

func (f secretForm) readAsTyped(text string) (format string, body []byte, _ error) {
	var broken []string
	var why error
	for _, rest := range strings.Split(visible(text), f.prefix())[1:] {
		if !numbered.MatchString(rest) {
			continue
		}
		its, rest, _ := strings.Cut(rest, ".")
		its = notBase64.ReplaceAllString(its, "")
		switch one, err := f.readFirst(its, rest); {
		case err != nil:
			broken, why = append(broken, rest), cmp.Or(why, err)
		case body != nil && !bytes.Equal(one, body):
			return "", nil, fmt.Errorf("that holds several %ss: give only your own", f.noun)
		default:
			format, body = its, one
		}
	}
	if body == nil {
		return "", nil, cmp.Or(why, errors.New("that is not "+f.withArticle+": one starts with "+f.prefix()+", a number and a dot"))
	}
	whole := f.encode(body)
	if slices.ContainsFunc(broken, func(rest string) bool { return !isMention(rest, whole) }) {
		return "", nil, fmt.Errorf("that holds a whole %s, and one that is mistyped or cut short: give only your own", f.noun)
	}
	return format, body, nil
}

// isMention reports whether the text after a format and its dot only names a file, or previews the secret whole.
// Any other may be the user's own secret, and whole somebody else's.
func isMention(text, whole string) bool {
	start := preview.FindStringSubmatch(text)
	return extension.MatchString(text) || start != nil && strings.HasPrefix(whole, start[1])
}

// readFirst takes the text after a format and its dot. The body's own encoding shows where the secret ends.
func (f secretForm) readFirst(format, text string) ([]byte, error) {
	if !slices.Contains(f.formats, format) {
		return nil, fmt.Errorf("the %s is of a format that this program can't read: upgrade baton", f.noun)
	}
	text = notBase64.ReplaceAllString(text, "")
	raw, _ := base64.RawURLEncoding.DecodeString(text) // the words after the secret may leave a character over
	body := codec.First(raw)
	if body == nil || !strings.HasPrefix(text, f.encode(body)) {
		return nil, fmt.Errorf("the %s is mistyped or cut short, since its checksum fails", f.noun)
	}
	return body, nil
}

func (f secretForm) encode(body []byte) string {
	return base64.RawURLEncoding.EncodeToString(slices.Concat(body, f.checksum(body)))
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
