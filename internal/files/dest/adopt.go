package dest

// Adopt copies the contents from off on into the partial data, through p, if the files
// under the final name that hold them all have the right sizes. It reports whether it did.
// They can't be trusted before they are read back and checked.
func (d *Dest) Adopt(p []byte, off int64) (bool, error) {
	for span := range d.layout.Spans(Range{Off: off, Length: int64(len(p))}) {
		if d.present[span.Entry] != alike {
			return false, nil
		}
	}
	if d.final.ReadAt(p, off) != nil {
		return false, nil //nolint:nilerr // they are fetched, and the commit says what is wrong with the file
	}
	return true, d.WriteAt(p, off)
}

// Adoptable reports whether [Dest.Adopt] may find anything.
func (d *Dest) Adoptable() bool { return d.present[0] == alike }
