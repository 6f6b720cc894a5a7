package save

import (
	"context"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/printable"
	"baton/internal/files/endpoint"
	"baton/internal/files/tree"
)

// A File is one on the user's computer that the user has shown to the page.
type File interface {
	endpoint.Reader
	Name() string
	Size() int64
}

const shownHint = "choose the file once the browser has finished it; if the browser could not save it, make room and download it again"

func checkSize(file File, l *listing.Listing) error {
	if file.Size() == l.ContentBytes() {
		return nil
	}
	return fault.WithHint(fault.Local.Errorf("%s has %d bytes, and the delivery has %d", printable.Text(file.Name()), file.Size(), l.ContentBytes()), shownHint)
}

func errDiffers(file File) error {
	return fault.Local.Errorf("%s does not have the bytes that were sent", printable.Text(file.Name()))
}

// shown is a destination that has kept everything and takes nothing, so it commits only if every piece is verified
// as it is read from the file.
type shown struct{ file File }

// Shown returns the destination for a package of one file that an earlier tab has downloaded.
func Shown(file File, l *listing.Listing) (endpoint.Destination, error) {
	return shown{file}, checkSize(file, l)
}

func (s shown) ReadAt(p []byte, off int64) error {
	return tree.Failure("read", s.file.Name(), s.file.ReadAt(p, off))
}

func (shown) Kept(listing.Range) bool       { return true }
func (shown) Horizon() int64                { return horizonBytes }
func (s shown) WriteAt([]byte, int64) error { return fault.WithHint(errDiffers(s.file), shownHint) }
func (shown) Close() error                  { return nil }

func (s shown) Commit(context.Context, endpoint.Check) (string, error) { return s.file.Name(), nil }
