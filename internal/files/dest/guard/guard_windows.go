package guard

import (
	"os"
	"time"

	"golang.org/x/sys/windows"
)

// maxGuards bounds the kernel's memory for open files, and covers the frames of a long film.
const maxGuards = 200_000

// MaxHolds is the most files that [Holds] keep.
const MaxHolds = maxGuards

var reOpenFile = windows.NewLazySystemDLL("kernel32.dll").NewProc("ReOpenFile")

// A sentry guards files by opening them without FILE_SHARE_WRITE. That fails while the file has a writer or a
// writable map, and keeps new writers out. Times prove nothing here, so a guard lasts until the commit.
type sentry struct {
	leastBytes int64
	most       int
}

func newSentry(c Config) *sentry {
	if c.Entries > maxGuards {
		return &sentry{c.LargeBytes, maxGuards}
	}
	return &sentry{1, maxGuards}
}

func (*sentry) start(f *os.File) (*guard, error) {
	held, err := lockOut(f, windows.GENERIC_READ|windows.GENERIC_WRITE)
	return &guard{file: held}, err
}

func hold(f *os.File) (*os.File, error) { return lockOut(f, windows.GENERIC_READ) }

// lockOut opens f again, so that nobody else can write to it, or move or delete it.
func lockOut(f *os.File, access uint32) (*os.File, error) {
	handle, _, err := reOpenFile.Call(f.Fd(), uintptr(access), windows.FILE_SHARE_READ, 0)
	if windows.Handle(handle) == windows.InvalidHandle {
		return nil, err
	}
	return os.NewFile(handle, f.Name()), nil
}

// open returns a handle for baton's writes.
func (g *guard) open(int) (*os.File, error) {
	var handle windows.Handle
	self := windows.CurrentProcess()
	if err := windows.DuplicateHandle(self, windows.Handle(g.file.Fd()), self, &handle, 0, false, windows.DUPLICATE_SAME_ACCESS); err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(handle), g.file.Name()), nil
}

// rest sets the time through the handle that wrote, or closing that would set it again.
func (*sentry) rest(g *guard, modTime time.Time) {
	at := windows.NsecToFiletime(modTime.UnixNano())
	_ = windows.SetFileTime(windows.Handle(g.file.Fd()), nil, nil, &at) // the stage warns if times are not kept
}

func (*sentry) vouch(*guard) bool { return true }
func (*sentry) end(*guard)        {}
func (*sentry) close()            {}
