package source

import (
	"os"
	"time"
)

// settle makes every later write to file move its times on from m, and reports
// whether that could be done. Two kinds of write would not by themselves: one in
// the same tick of the file system's clock as the last, and one through a memory
// map to a page that is dirty already. So m is noted first, the tick is waited
// out, and then mapped pages are made clean.
func (s *Source) settle(file *os.File, m fingerprint) bool {
	tick := 20 * time.Millisecond // the kernel's, and exFAT's
	if m.changeTime%int64(time.Second) == 0 {
		tick = 2 * time.Second // FAT's
	}
	if age := time.Since(time.Unix(0, m.changeTime)); age.Abs() < tick {
		time.Sleep(tick - age)
	}
	return s.volumes.cleanMappedPages(file)
}

// TimesTell reports whether [Source.Stamp] and [Source.Unchanged] show every
// write. If not, only reading the contents again does.
func (s *Source) TimesTell() bool { return !s.unsettled.Load() }
