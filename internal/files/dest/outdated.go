package dest

// A file that stays in place is read to check it, and once more to copy it if some bytes prove wrong. A caller who
// knows where a file has changed can save the first read, by writing all of that file as if its size had changed.

import "os"

// MayOutdate returns the entry that holds all of r, and whether that is a large file in place which may be replaced.
func (d *Dest) MayOutdate(r Range) (entry int, may bool) {
	for span := range d.layout.Spans(r) {
		i := span.Entry
		return i, span.To-span.From == r.Length && d.present[i] == alike && d.consent.replaces(i) && d.listing.Entries[i].Size >= largeFileBytes && !d.resumed
	}
	return 0, false
}

// CanClone reports whether a staged file can share the blocks of the large file in place that is entry i.
func (d *Dest) CanClone(i int) bool {
	const probe = "clone"
	to, err := d.area.own.OpenFile(probe, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	defer func() { _ = d.area.clear(probe) }() // or else it goes with the area
	if err != nil {
		return false
	}
	defer to.Close()
	return d.clock.tells && d.final.tree.Use(i, func(from *os.File) error { return cloneRange(to, from, 0, cloneGrain) }) == nil
}

// Outdate takes a range that has passed [Dest.MayOutdate], and in which the file in place is wrong. That file is no
// longer [Dest.InPlace], so the caller must write all of it. The call must come before any write, and d must not be [Dest.Existing].
func (d *Dest) Outdate(wrong Range) {
	if i, may := d.MayOutdate(wrong); may {
		d.present[i], d.stage.firstOwn[i] = otherContent, wrong.Off-d.rangeOf(i).Off
	}
}
