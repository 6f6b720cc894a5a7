package source

import (
	"os"
	"time"
)

// longestWrite is how long one call is taken to go on writing, where the system won't say whether a file has a writer.
const longestWrite = time.Hour

// settle makes every later write to file move its times on from m, and reports
// whether that could be done. It can't where the file system has no change time of its own, or while a
// write may be under way, since a call moves the times only as it begins. Two more kinds of write would not
// by themselves: one in the same tick of the file system's clock as the last, and one through a memory
// map to a page that is dirty already. So m is noted first, the tick is waited
// out, and then the writers are looked for.
func (s *Source) settle(file *os.File, m fingerprint) bool {
	if s.uncache(file) || s.unsettled.Load() {
		return false
	}
	tick := 20 * time.Millisecond // the kernel's
	if m.changeTime%int64(time.Second) == 0 {
		tick = 2 * time.Second
	}
	age := time.Since(time.Unix(0, m.changeTime))
	if age.Abs() < tick {
		time.Sleep(tick - age)
	}
	if written, known := hasWriter(file); known {
		return !written
	}
	return age > longestWrite && awaitWrite(file) && s.volumes.cleanMappedPages(file)
}

// uncache reports whether file lies where others can write unseen. What is read of it next then
// comes from there, and not from this computer's cache, as far as the system allows. That may close file.
func (s *Source) uncache(file *os.File) bool {
	if s.volumes.keepsChangeTimes(file) {
		return false
	}
	_ = dropPages(file) // a file system that refuses has no such cache, or fails the read too
	return true
}

// uncacheEntry is [Source.uncache] before the second read of a source whose times don't tell.
func (s *Source) uncacheEntry(i int) error {
	if s.TimesTell() || s.listing.Entries[i].Size == 0 {
		return nil
	}
	file, err := s.tree.Open(i)
	if err != nil {
		return err
	}
	defer file.Close()
	s.uncache(file)
	return nil
}

// TimesTell reports whether [Source.Stamp] and [Source.Unchanged] show every
// write. If not, only reading the contents again does.
func (s *Source) TimesTell() bool { return !s.unsettled.Load() }
