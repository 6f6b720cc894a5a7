package nodedir

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"baton/internal/core/fault"
	"baton/internal/system/disk"
)

// MountFile names the mount point of a store that is on another disk than the node's folder. It is
// in both, since the folder beneath a mount point may have been this node's store once, and have its marker.
const MountFile = "store-mount"

func (n *Node) notedMountPath() string { return identityPath(n.Dir, MountFile) }

// NoteDisks has [Node.CheckStore] fail from now on without the disks that the store and the lots are on.
func (n *Node) NoteDisks() error { return errors.Join(n.noteMount(), n.noteLotsDisk()) }

func (n *Node) noteMount() error {
	_, own, ownErr := disk.Locate(n.Dir)
	_, mount, err := disk.Locate(n.StoreDir)
	noted, _ := disk.ReadFile(n.notedMountPath())
	if mount == own {
		mount = ""
	}
	found, _ := disk.ReadFile(filepath.Join(n.StoreDir, MountFile))
	if err := errors.Join(ownErr, err, n.CheckStore()); err != nil || mount == string(noted) && (mount == "" || mount == string(found)) {
		return err
	}
	// In this order, no crash leaves the two at odds.
	if err := forget(n.notedMountPath()); err != nil || mount == "" {
		return err
	}
	err = disk.WriteFile(filepath.Join(n.StoreDir, MountFile), []byte(mount), 0o644) // a disk that takes no writes is noted all the same
	return errors.Join(err, disk.WriteFile(n.notedMountPath(), []byte(mount), 0o644))
}

// AdoptMount takes the store's own word for the disk that it is on, unless a stamp is noted. The node's note may be a backup's, from before a move.
func (n *Node) AdoptMount() error {
	marker, _ := disk.ReadFile(n.markerPath())
	found, _ := disk.ReadFile(filepath.Join(n.StoreDir, MountFile))
	_, mount, err := disk.Locate(n.StoreDir)
	if _, stamped := n.notedStamp(); stamped != "" || err != nil || string(marker) != n.marker() || string(found) != mount {
		return nil //nolint:nilerr // [Node.CheckStore] says what is wrong
	}
	return fault.Local.Wrap(disk.WriteFile(n.notedMountPath(), found, 0o644))
}

func forget(path string) error {
	if err := os.Remove(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return disk.SyncDir(filepath.Dir(path))
}

func (n *Node) checkMount() error {
	noted, _ := disk.ReadFile(n.notedMountPath())
	if len(noted) == 0 {
		return nil
	}
	found, err := disk.ReadFile(filepath.Join(n.StoreDir, MountFile))
	if bytes.Equal(found, noted) || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if _, mount, err := disk.Locate(n.StoreDir); err != nil || mount != string(noted) { // else the disk is there, with an old copy of the store
		return fault.WithHint(fault.Local.Errorf("%w: %s is an earlier store than the one on %s, so that disk may not be mounted", ErrNoStore, n.StoreDir, noted), n.mountHint())
	}
	return nil
}
