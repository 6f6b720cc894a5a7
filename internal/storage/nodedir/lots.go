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

var errOthersLots = errors.New("the lots are another relay's")

// lotsDiskPath names a file which says that the lots have a marker of their own, since they have been on another disk than the store's.
func (n *Node) lotsDiskPath() string { return filepath.Join(n.StoreDir, "lots-apart") }

// unmarked is in that file while their disk is too full for a marker, or read-only. Any other disk than the store's then passes.
const unmarked = "unmarked"

func (n *Node) lotsPath() string { return filepath.Join(n.StoreDir, LotsFolder) }

func (n *Node) lotsMarkerPath() string { return filepath.Join(n.lotsPath(), MarkerFile) }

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

// diskOf has more than the mount point, which is the same whatever is mounted there.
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

// HasLots reports whether the lots' folder shows a signed lot just now.
func (n *Node) HasLots() bool { return len(signedLots(n.StoreDir)) > 0 }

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

func (n *Node) noteLotsDisk() error {
	note, err := disk.ReadFile(n.lotsDiskPath())
	if string(note) != unmarked && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := n.CheckStore(); err != nil || n.DataDir() == n.StoreDir {
		return err
	}
	if err := disk.WriteFile(n.lotsMarkerPath(), []byte(n.marker()), 0o600); err != nil && string(note) == unmarked {
		return err
	} else if err != nil {
		return errors.Join(err, disk.WriteFile(n.lotsDiskPath(), []byte(unmarked), 0o600))
	}
	return disk.WriteFile(n.lotsDiskPath(), nil, 0o600)
}

func (n *Node) checkLotsDisk() error {
	if err := checkLink(n.lotsPath()); err != nil {
		return err
	}
	found, err := disk.ReadFile(n.lotsMarkerPath())
	if string(found) != n.marker() && isMarker(string(found)) {
		return fault.WithHint(fault.Local.Errorf("%w: the marker in %s says %.120q", errOthersLots, n.lotsPath(), found),
			"mount the right disk; if that relay is gone for good and this one is to have its disk, delete "+n.lotsMarkerPath())
	}
	if note, err := disk.ReadFile(n.lotsDiskPath()); errors.Is(err, fs.ErrNotExist) || string(note) == unmarked && n.DataDir() != n.StoreDir {
		return nil
	}
	if errors.Is(err, fs.ErrNotExist) || err == nil && string(found) != n.marker() {
		return fault.WithHint(fault.Local.Errorf("%w: %s has no marker of this relay's, so its disk may not be mounted", ErrNoStore, n.lotsPath()), n.mountHint())
	}
	return fault.Local.Wrap(err)
}
