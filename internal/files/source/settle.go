package source

// This file decides, for each file, what shows that nobody changes it during a send.

import (
	"io/fs"
	"os"
	"time"

	"baton/internal/core/listing"
)

// An evidence is what shows a change to a file.
type evidence uint8

const (
	byTimes evidence = iota // its fingerprint, also in a later run
	byGuard                 // [guards], for as long as the source is open
	byBytes                 // only a second read
)

// longestWrite is how long one call is taken to go on writing, where the system won't say whether a file has a writer.
const longestWrite = time.Hour

// findEvidence returns the cheapest evidence for entry i, which is open as file.
func (s *Source) findEvidence(i int, file *os.File, info fs.FileInfo) evidence {
	if s.volumes.keepsChangeTimes(file) && s.settle(file, fingerprintOf(info)) {
		return byTimes
	}
	if s.unsettled.Store(true); s.guards.add(i, file, info) {
		return byGuard
	}
	return byBytes
}

// settle makes every later write to file move its times on from m, and reports whether that could be done. It can't while a
// write may be under way, since a call moves the times only as it begins. Two more kinds of write would not
// by themselves: one in the same tick of the file system's clock as the last, and one through a memory
// map to a page that is dirty already. So m is noted first, the tick is waited
// out, and then the writers are looked for.
func (s *Source) settle(file *os.File, m fingerprint) bool {
	tick := 20 * time.Millisecond // the kernel's
	if m.changeTime%int64(time.Second) == 0 {
		tick = 2 * time.Second
	}
	age := time.Since(time.Unix(0, m.changeTime))
	if age.Abs() < tick {
		time.Sleep(tick - age)
	}
	written, known := hasWriter(file)
	if known && !written {
		return true
	}
	// Wait even if the file will be read twice, since both reads could fall into one pause of that write.
	return awaitWrite(file) && !known && age > longestWrite && s.volumes.cleanMappedPages(file)
}

// TimesTell reports whether [Source.Stamp] shows every write, so that a later run can trust it.
func (s *Source) TimesTell() bool { return !s.unsettled.Load() }

// NeedsSecondRead reports whether some of r may change without [Source.Unchanged] showing it.
func (s *Source) NeedsSecondRead(r listing.Range) bool {
	for span := range s.layout.Spans(r) {
		if s.evidence[span.Entry] == byBytes {
			return true
		}
	}
	return false
}

// Refresh makes later reads give bytes that are newer than this call, as far as the system allows. No read may be under way.
func (s *Source) Refresh() { s.tree.Release() }

// openToRead opens entry i. If that lies where others can write unseen, what is read through the handle
// comes from there, and not from what this computer had cached before.
func (s *Source) openToRead(i int) (*os.File, error) {
	file, err := s.tree.Open(i)
	if err != nil || s.evidence != nil && s.evidence[i] != byBytes || s.volumes.keepsChangeTimes(file) {
		return file, err
	}
	if closed := dropPages(file); closed {
		return s.tree.Open(i)
	}
	return file, nil
}
