package dest

import (
	"io"
	"os"
	"sync"
	"sync/atomic"
)

// maxPins is half of the fewest inotify watches that Linux allows a user.
const maxPins = 4096

// A pinner keeps files in the system's memory, with no open handle for each.
type pinner interface {
	pin(f *os.File) (unpin func(), err error)
	most() int // files at a time
	io.Closer
}

// pins keep files in the kernel's memory if they are closed before their sync. Linux may otherwise forget a closed
// file, and its failed write with it, and then only a sync of the whole file system reports the failure. Where
// that sync is not known to report it, a file with no pin is synced as it is closed.
type pins struct {
	pinner   pinner // nil if none are needed or possible
	needless bool   // the files stay open until their sync
	missed   atomic.Bool

	mu     sync.Mutex
	unpins map[int]func() // by entry
}

// start prepares for a package with that many wanted entries.
func (p *pins) start(v volume, entries int, syncAllReports bool) {
	if p.needless = entries <= openFiles; p.needless {
		return
	}
	if entries <= maxPins || !syncAllReports {
		p.pinner, _ = v.newPinner() // without a pinner, every file counts as missed
	}
	p.unpins = map[int]func(){}
	p.missed.Store(p.pinner == nil)
}

// add reports whether f, which is entry i, may be closed before its sync.
func (p *pins) add(i int, f *os.File) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.pinner == nil {
		return p.needless
	}
	if len(p.unpins) < p.pinner.most() || p.unpins[i] != nil {
		if unpin, err := p.pinner.pin(f); err == nil {
			p.unpins[i] = unpin
			return true
		}
	}
	p.missed.Store(true)
	return false
}

// remove frees the pin of an entry that has been synced, and has no open handle for writing.
func (p *pins) remove(i int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if unpin := p.unpins[i]; unpin != nil {
		unpin()
		delete(p.unpins, i)
	}
}

func (p *pins) release() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.pinner != nil {
		_ = p.pinner.Close() // nothing was written to it
		p.pinner, p.unpins = nil, nil
	}
}
