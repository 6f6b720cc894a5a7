package patch

import "baton/internal/core/listing"

// Covers reports whether the version has every byte in a range of the source.
func (m Map) Covers(r listing.Range) bool {
	reached := r.Off
	for part := range m.Within(r) {
		if part.Off <= reached {
			reached = max(reached, part.End())
		}
	}
	return reached == r.End()
}

// Read fills the parts of p that the version has. p stands at off in the source, and readAt reads the version.
func (m Map) Read(readAt func(p []byte, off int64) error, p []byte, off int64) error {
	for part := range m.Within(listing.Range{Off: off, Length: int64(len(p))}) {
		if err := readAt(p[part.Off-off:][:part.Length], part.At); err != nil {
			return err
		}
	}
	return nil
}
