package source

import (
	"baton/internal/core/fault"
	"baton/internal/files/tree"
)

// ReadAt fills p with the package's contents, starting at off. It fails with [fault.Local] if a file can't be read,
// is gone, has more bytes than its listed size, or has changed its size or modification time since the scan. Subtler
// changes are left to [Source.Unchanged], so that the caller can read again and see whether any byte differs.
func (s *Source) ReadAt(p []byte, off int64) error {
	return s.tree.Reads.EachSpan(s.layout, p, off, s.readPart)
}

func (s *Source) readPart(i int, part []byte, fileOff int64) error {
	err := s.tree.ReadAt(i, part, fileOff)
	if err == nil {
		err = s.checkAfterRead(i)
	}
	if err == nil && fileOff+int64(len(part)) == s.listing.Entries[i].Size {
		if err = s.tree.CheckEnd(i); s.wasRead != nil && !s.wasRead[i].Swap(true) {
			s.walker.advance() // report progress for each file, since one piece can hold thousands of files
		}
	}
	if err == nil {
		return nil
	}
	return fault.WithHint(tree.Failure("read", s.tree.Path(i), err),
		"send again once the files can be read and nothing is writing to them")
}

func (s *Source) checkAfterRead(i int) error {
	info, err := s.tree.Lstat(i)
	if err == nil && !s.sameFile(i, info) {
		return errChanged
	}
	return err
}
