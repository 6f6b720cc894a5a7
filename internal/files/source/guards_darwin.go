package source

import (
	"io/fs"
	"os"
	"sync"

	"baton/internal/files/tree"
	"baton/internal/system/disk"
)

// guards keep the generation counts of files on APFS and HFS+. By getattrlist(2), an equal count
// means equal data, and a file has none while it is mapped.
type guards struct {
	mu     sync.Mutex // for add, which only the scan calls
	counts map[int]uint64
}

// add reports whether entry i, which is open as file, is guarded from now on.
func (g *guards) add(i int, file *os.File, _ fs.FileInfo) bool {
	if !new(volumes).keepsChangeTimes(file) {
		return false
	}
	change, err := disk.ChangeOf(file)
	if err != nil || change.Count == 0 {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.counts == nil {
		g.counts = map[int]uint64{}
	}
	g.counts[i] = change.Count
	return true
}

// holds reports whether entry i has had the same bytes ever since it was added.
func (g *guards) holds(t *tree.Tree, i int, _ fs.FileInfo) bool {
	file, err := t.Open(i)
	if err != nil {
		return false
	}
	defer file.Close()
	change, err := disk.ChangeOf(file)
	return err == nil && change.Count == g.counts[i]
}

func (*guards) release() {}
