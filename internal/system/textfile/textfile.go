// Package textfile reads the small text files that people write by hand or
// save from other programs.
package textfile

import (
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"baton/internal/core/fault"
)

// Read returns the text of a file in UTF-8, or in UTF-16 with a byte order mark.
// Bytes that are neither become U+FFFD. Its errors are of class [fault.Local].
func Read(path string, maxBytes int64) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", fault.Local.Wrap(err)
	}
	defer file.Close()
	return ReadFrom(file, path, maxBytes)
}

// ReadFrom is [Read] for a stream, which errors call name.
func ReadFrom(stream io.Reader, name string, maxBytes int64) (string, error) {
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(stream, unicode.BOMOverride(unicode.UTF8.NewDecoder())), maxBytes+1))
	if err == nil && int64(len(text)) > maxBytes {
		return "", fault.Local.Errorf("%s holds more than %d bytes of text", name, maxBytes)
	}
	return string(text), fault.Local.Wrap(err)
}
