// Package letter gets the words out of the files in which people pass on a link: plain text,
// a saved e-mail, a web page or an office document. The words are for searching, not for showing.
package letter

import (
	"archive/zip"
	"bufio"
	"bytes"
	"encoding/base64"
	"io"
	"mime"
	"mime/multipart"
	"mime/quotedprintable"
	"net/http"
	"net/mail"
	"path"
	"strings"

	"golang.org/x/net/html"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// MaxBytes is the most that a letter may hold. It is more than mail servers carry.
	MaxBytes = 64 << 20
	// maxDepth bounds the nesting, as of a document in a mail that is attached to a mail.
	maxDepth = 8
	// maxLineBytes bounds a line of a quoted-printable mail. Some programs write a paragraph as one line.
	maxLineBytes = 64 << 10
)

// Words returns the text in a file's contents. Of a file that is damaged, it returns what can be read.
func Words(data []byte) string {
	r := reader{left: 4 * MaxBytes}
	r.file(data, maxDepth)
	return r.words.String()
}

// A reader collects the words of a letter's parts.
type reader struct {
	words strings.Builder
	left  int64 // how many more bytes may be unpacked
}

func (r *reader) unpack(from io.Reader) []byte {
	data, _ := io.ReadAll(io.LimitReader(from, r.left))
	r.left -= int64(len(data))
	return data
}

// file adds the words of a whole file or an attachment, which shows its kind by how it begins.
func (r *reader) file(data []byte, depth int) {
	if http.DetectContentType(data) == "application/zip" {
		r.document(data)
		return
	}
	data, _, _ = transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if message, err := mail.ReadMessage(bytes.NewReader(data)); err == nil && message.Header.Get("Content-Type") != "" {
		r.part(message.Header, message.Body, depth)
	} else if isMarkup(data) {
		r.markup(data)
	} else {
		r.words.Write(data)
	}
}

// isMarkup also knows the HTML that a browser copies, which starts with a meta tag.
func isMarkup(data []byte) bool {
	kind := http.DetectContentType(data)
	return strings.HasPrefix(kind, "text/html") || strings.HasPrefix(kind, "text/xml") || bytes.HasPrefix(data, []byte("<meta "))
}

// part adds the words of a mail, or of one of its parts.
func (r *reader) part(header mail.Header, body io.Reader, depth int) {
	if depth == 0 {
		return
	}
	switch strings.ToLower(header.Get("Content-Transfer-Encoding")) {
	case "base64":
		body = base64.NewDecoder(base64.StdEncoding, body)
	case "quoted-printable":
		body = quotedprintable.NewReader(bufio.NewReaderSize(body, maxLineBytes))
	}
	switch kind, params, _ := mime.ParseMediaType(header.Get("Content-Type")); {
	case strings.HasPrefix(kind, "multipart/"):
		parts := multipart.NewReader(body, params["boundary"])
		for part, err := parts.NextRawPart(); err == nil; part, err = parts.NextRawPart() {
			r.part(mail.Header(part.Header), part, depth-1)
		}
	case kind == "text/html":
		r.markup(r.unpack(body))
	default:
		r.file(r.unpack(body), depth-1)
	}
}

// document adds the words of a .docx, an .odt or the like, which is a zip archive of XML files.
func (r *reader) document(data []byte) {
	archive, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return
	}
	for _, member := range archive.File {
		if path.Ext(member.Name) != ".xml" {
			continue
		}
		if content, err := member.Open(); err == nil {
			r.markup(r.unpack(content))
			_ = content.Close()
		}
	}
}

// markup adds the text of HTML or XML without its tags, which editors put into the middle of a long word.
// It leaves out the deleted text that a .docx keeps as a tracked change.
func (r *reader) markup(data []byte) {
	tokens, deleted := html.NewTokenizer(bytes.NewReader(data)), false
	for kind := tokens.Next(); kind != html.ErrorToken; kind = tokens.Next() {
		if kind != html.TextToken {
			name, _ := tokens.TagName()
			deleted = kind == html.StartTagToken && string(name) == "w:deltext"
		} else if !deleted {
			r.words.Write(tokens.Text())
		}
	}
}
