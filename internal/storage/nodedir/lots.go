package nodedir

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"baton/internal/core/fault"
	"baton/internal/system/disk"
)

// LotsFolder is the folder in a relay's store that holds the lot files.
const LotsFolder = "lots"

func (n *Node) lotsPath() string { return filepath.Join(n.StoreDir, LotsFolder) }

// LotsBytes returns about how much the relay holds.
func (n *Node) LotsBytes() (bytes int64) {
	entries, _ := os.ReadDir(n.lotsPath())
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}

// DataDir returns a folder on the disk that has most of the node's data.
func (n *Node) DataDir() string {
	_, lots, lotsErr := disk.Locate(n.lotsPath())
	_, store, storeErr := disk.Locate(n.StoreDir)
	if lotsErr != nil || storeErr != nil || lots == store {
		return n.StoreDir
	}
	return n.lotsPath()
}

// LotsDisk names the disk that the lots are on just now.
func (n *Node) LotsDisk() (string, error) { return diskOf(n.lotsPath()) }

// LotsMount returns the mount point of that disk, or "" if it is not known.
func (n *Node) LotsMount() string {
	_, mount, _ := disk.Locate(n.lotsPath())
	return mount
}

// CheckMounted fails if a folder on the way to the lots lacks the drive that is due there.
// The folders around the node's key don't count, since the node has been found in them.
func (n *Node) CheckMounted(due func(folder string) bool) error {
	lots, _, err := disk.Locate(n.lotsPath())
	own, _, ownErr := disk.Locate(n.Dir)
	if err != nil || ownErr != nil {
		return nil //nolint:nilerr // [Node.CheckStore] says what is wrong
	}
	for path := lots; path != filepath.Dir(path) && !contains(path, own); path = filepath.Dir(path) {
		if due(path) {
			return fault.WithHint(fault.Local.Errorf("%w: the drive that belongs on %s is not mounted", ErrNoStore, path),
				"mount it; if it is gone for good, take it out of /etc/fstab and start the relay again")
		}
	}
	return nil
}

// diskOf identifies the disk under path. The mount point alone would not do, since it is the same whatever is
// mounted there.
func diskOf(path string) (string, error) {
	_, mount, err := disk.Locate(path)
	id, idErr := disk.VolumeID(mount)
	if err = cmp.Or(err, idErr); err != nil {
		return "", err
	} else if id != "" {
		mount += " (file system " + id + ")"
	}
	return mount, nil
}

func signedLots(storeDir string) []fs.DirEntry {
	entries, _ := os.ReadDir(filepath.Join(storeDir, LotsFolder)) // it may be gone
	return slices.DeleteFunc(entries, func(entry fs.DirEntry) bool { return filepath.Ext(entry.Name()) != ".lot" })
}

// CheckCopyOf fails if n's store lacks a signed lot that the store in another folder has, or the end of one.
func (n *Node) CheckCopyOf(storeDir string) error {
	for _, entry := range signedLots(storeDir) {
		original, unread := entry.Info()
		if copied, err := os.Stat(filepath.Join(n.lotsPath(), entry.Name())); errors.Is(err, fs.ErrNotExist) || err == nil && unread == nil && copied.Size() < original.Size() {
			return fault.WithHint(fault.Local.Errorf("%s is not as the relay left it: it lacks lots that are in %s", n.StoreDir, storeDir),
				"stop the relay and copy its store again; to give those lots up, first rename or unmount "+storeDir)
		}
	}
	return nil
}
