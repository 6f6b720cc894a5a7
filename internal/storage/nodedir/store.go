package nodedir

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/system/disk"
)

// MarkerFile is the name of the marker in a store.
const MarkerFile = "baton-store"

// ErrNoStore means that the store's marker is not there.
var ErrNoStore = errors.New("the store is missing")

var errDamagedMarker = errors.New("the store's marker is damaged")

const markerForm = "baton store, format %d, of %s\n"

func (n *Node) markerPath() string { return filepath.Join(n.StoreDir, MarkerFile) }

func (n *Node) marker() string { return fmt.Sprintf(markerForm, 1, n.Key.ID()) }

func (n *Node) mark() error {
	if err := cmp.Or(checkSymlink(n.StoreDir), checkSymlink(n.lotsPath())); err != nil {
		return err
	}
	if err := disk.MkdirAll(n.StoreDir, 0o700); err != nil {
		return err
	}
	if err := n.DropDiskNotes(); err != nil {
		return err
	}
	return disk.WriteFile(n.markerPath(), []byte(n.marker()), 0o600)
}

// Unmark has the store count as missing, until its disk is mounted over it or [Node.Restore] is called.
func (n *Node) Unmark() error { return fault.Local.Wrap(forget(n.markerPath())) }

func forget(path string) error {
	if err := os.Remove(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return disk.SyncDir(filepath.Dir(path))
}

// checkSymlink fails if path is a symlink to nothing, as one into an unmounted disk is.
func checkSymlink(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if target, err := os.Readlink(path); err == nil {
		return fault.WithHint(fault.Local.Errorf("%w: %s is a link to %s, which is not there, so its disk may not be mounted", ErrNoStore, path, target),
			"mount the disk; if its data is gone for good, make that folder or delete the link, and then run `restore`")
	}
	return nil
}

// HasOwnStore reports whether the store is inside the node's folder.
func (n *Node) HasOwnStore() bool { return contains(n.Dir, n.StoreDir) }

func contains(folder, path string) bool {
	inside, err := filepath.Rel(folder, path)
	return err == nil && filepath.IsLocal(inside)
}

// StoreLiesApart reports whether the store or its lots are, or may be, on another disk than the node's folder.
func (n *Node) StoreLiesApart() bool {
	if !n.HasOwnStore() {
		return true
	}
	for path := n.lotsPath(); len(path) > len(filepath.Clean(n.Dir)); path = filepath.Dir(path) {
		if info, err := os.Lstat(path); err == nil && info.Mode()&fs.ModeSymlink != 0 || disk.IsMountPoint(path) || disk.Awaited()(path) {
			return true
		}
	}
	return false
}

// CheckStore reports an error unless n.StoreDir is, right now, this node's store.
func (n *Node) CheckStore() error {
	found, err := disk.ReadFile(n.markerPath())
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return fault.WithHint(fault.Local.Errorf("%w: %s has no marker, so its disk may not be mounted", ErrNoStore, n.StoreDir),
			n.mountHint())
	case err != nil:
		return fault.Local.Errorf("read the store's marker: %w", err)
	case string(found) == n.marker():
		return cmp.Or(checkSymlink(n.lotsPath()), n.checkLotsMarker(), n.checkDiskNotes())
	case isMarker(string(found)):
		return fault.WithHint(fault.Local.Errorf("%s is not this node's store: its marker says %.120q", n.StoreDir, found),
			"mount the right disk, or move this folder aside and restore the node")
	default:
		return fault.WithHint(fault.Local.Errorf("%w: %s", errDamagedMarker, n.markerPath()),
			fmt.Sprintf("check the disk; `baton %s restore --dir %s` then writes the marker again, and keeps all that is stored", n.Role, n.Dir))
	}
}

func (n *Node) mountHint() string {
	return fmt.Sprintf("mount the disk; if its data is gone for good, run `baton %s restore --dir %s`", n.Role, n.Dir)
}

// isMarker reports whether text is the sound marker of some store.
func isMarker(text string) bool {
	var format int
	var owner string
	if _, err := fmt.Sscanf(text, markerForm, &format, &owner); err != nil {
		return false
	}
	_, err := identity.ParseID(owner)
	return err == nil
}

// Restore marks the store of n, which [Inspect] returned, anew if its marker is
// missing or damaged. The node then starts with whatever is there. Restore deletes
// nothing, and reports false if the store is in place.
func (n *Node) Restore() (restored bool, err error) {
	if err := n.lock("restore"); err != nil {
		return false, err
	}
	defer n.Close()
	if err := n.CheckStore(); errors.Is(err, errDamagedMarker) { // which gives up no disk that is missing too
		if err := disk.WriteFile(n.markerPath(), []byte(n.marker()), 0o600); err != nil {
			return false, fault.Local.Wrap(err)
		}
		return true, n.CheckStore()
	} else if !errors.Is(err, ErrNoStore) {
		return false, err
	}
	return true, fault.Local.Wrap(n.mark())
}
