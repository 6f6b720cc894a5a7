package dest

import (
	"io"
	"os"
	"sync/atomic"
)

// maxPins is half of the fewest inotify watches that Linux allows a user.
const maxPins = 4096

// A pinner keeps files in the system's memory, with no open handle for each.
type pinner interface {
	pin(f *os.File) error
	io.Closer
}

// pins guard the files that are closed before their sync. Linux may forget a
// closed file, and its failed write with it. Only a sync of the whole file system
// still reports that. Where that is not known to, a file with no pin is synced as it is closed.
type pins struct {
	pinner pinner // nil if none are needed or possible
	missed atomic.Bool
}

// start prepares for a package with that many wanted entries.
func (p *pins) start(v volume, entries int) {
	if entries <= openFiles {
		return // they stay open until the commit
	}
	if entries <= maxPins {
		p.pinner, _ = v.newPinner() // without one, all are missed
	}
	p.missed.Store(p.pinner == nil)
}

func (p *pins) add(f *os.File) {
	if p.pinner != nil && p.pinner.pin(f) != nil {
		p.missed.Store(true)
	}
}

func (p *pins) release() {
	if p.pinner != nil {
		_ = p.pinner.Close() // nothing was written to it
		p.pinner = nil
	}
}
