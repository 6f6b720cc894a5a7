package disk

import (
	"bytes"
	"errors"
	"io"

	"baton/internal/system/buffer"
)

// ErrReplaced means that a name no longer leads to the file that was written under it.
var ErrReplaced = errors.New("another program has replaced the file")

// Confirm fails with [ErrReplaced] unless named, which the caller has just opened by its name, has at offset the
// pages that were last written to the caller's own file.
//
// A handle outlives its name, so a write and a sync succeed even after another program has deleted the file, or has
// renamed a copy over it. Inode numbers can't tell: some shares and FUSE file systems change them for one file, and a
// pool of disks may keep them for another. The last write can. A copy is read from start to end, so one that has
// that write has all earlier ones too, provided that they lie after it or that the file only grows.
func Confirm(named io.ReaderAt, offset int64, last []byte) error {
	found := buffer.New(len(last))
	if _, err := named.ReadAt(found, offset); err != nil && !errors.Is(err, io.EOF) {
		return err
	} else if !bytes.Equal(found, last) {
		return ErrReplaced
	}
	return nil
}
