package letter_test

import (
	"archive/zip"
	"bytes"
	"encoding/base64"
	"errors"
	"io"
	"mime/quotedprintable"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"baton/internal/files/letter"
)

func docx(t *testing.T, xml string) string {
	t.Helper()
	var file bytes.Buffer
	archive := zip.NewWriter(&file)
	member, _ := archive.Create("word/document.xml")
	if _, err := io.WriteString(member, xml); errors.Join(err, archive.Close()) != nil {
		t.Fatal("no archive")
	}
	return file.String()
}

func TestALongWordComesOutOfEveryKindOfLetterWhole(t *testing.T) {
	word := "baton-link-1." + strings.Repeat("aB3_-", 200)
	var quoted bytes.Buffer
	quoter := quotedprintable.NewWriter(&quoted)
	_, _ = io.WriteString(quoter, "Grüße! "+word)
	_ = quoter.Close()
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(word)
	mail := func(kind, encoding, body string) string {
		return "Subject: reel 2\r\nContent-Type: " + kind + "\r\nContent-Transfer-Encoding: " + encoding + "\r\n\r\n" + body
	}
	attach := func(file string) string {
		return mail("multipart/mixed; boundary=X", "7bit", "--X\r\n\r\nSee the file.\r\n--X\r\n"+
			mail("application/octet-stream", "BASE64", base64.StdEncoding.EncodeToString([]byte(file)))+"\r\n--X--\r\n")
	}
	document := docx(t, `<?xml version="1.0"?><w:p><w:r><w:t>`+word[:8]+`</w:t></w:r><w:r><w:t xml:space="preserve">`+word[8:]+`</w:t></w:r></w:p>`)
	for name, file := range map[string]string{
		"text":               "Hello,\n" + word + "\nAnn",
		"text in brackets":   "<" + word + ">",
		"text like a header": "Link: " + word + "\n\nAnn",
		"Latin-1":            "Gr\xfc\xdfe " + word,
		"UTF-16":             utf16,
		"a page":             "<!DOCTYPE html><p>baton&#45;" + word[6:50] + "<wbr>" + word[50:] + "</p>",
		"a copied page":      `<meta charset="utf-8">` + word[:50] + "<wbr>" + word[50:],
		"a tracked change":   docx(t, `<w:t>`+word[:50]+`</w:t><w:del><w:delText>deleted</w:delText></w:del><w:t>`+word[50:]+`</w:t>`),
		"a very long line":   mail("text/plain", "quoted-printable", strings.Repeat("Hello. ", 1000)+word),
		"a document":         document,
		"a quoted mail":      mail("text/plain; charset=utf-8", "quoted-printable", quoted.String()),
		"a mail in HTML":     mail("text/html", "7bit", "Hi <span>"+word[:50]+"</span>"+word[50:]),
		"an attachment":      attach(document),
		"a mail in a mail":   attach(attach(utf16)),
	} {
		if words := letter.Words([]byte(file)); !strings.Contains(words, word) {
			t.Errorf("%s gives %.200q", name, words)
		}
	}
}
