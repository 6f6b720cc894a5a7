package nodedir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"baton/internal/core/fault"
	"baton/internal/mech/disk"
)

// MarkerFile is the name of the marker in a store.
const MarkerFile = "baton-store"

// ErrNoStore means that the store's marker is not there.
var ErrNoStore = errors.New("the store is missing")

func (n *Node) markerPath() string { return filepath.Join(n.StoreDir, MarkerFile) }

func (n *Node) marker() string { return fmt.Sprintf("baton store, format 1, of %s\n", n.Key.ID()) }

func (n *Node) mark() error {
	if err := disk.MkdirAll(n.StoreDir, 0o700); err != nil {
		return err
	}
	return disk.WriteFile(n.markerPath(), []byte(n.marker()), 0o600)
}

// CheckStore reports an error unless n.StoreDir is, right now, this node's store.
func (n *Node) CheckStore() error {
	found, err := os.ReadFile(n.markerPath())
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return fault.WithHint(fault.Local.Errorf("%w: %s has no marker, so its disk may not be mounted", ErrNoStore, n.StoreDir),
			fmt.Sprintf("mount the disk; if its data is gone for good, run `baton %s restore --dir %s`", n.Role, n.Dir))
	case err != nil:
		return fault.Local.Errorf("read the store's marker: %w", err)
	case string(found) != n.marker():
		return fault.WithHint(fault.Local.Errorf("%s is not this node's store: its marker says %.120q", n.StoreDir, found),
			"mount the right disk, or move this folder aside and restore the node")
	}
	return nil
}

// Restore declares the data of n, which [Inspect] returned, gone: it marks the
// store anew, so that the node starts empty. It deletes nothing, and reports
// false if the store is in place.
func (n *Node) Restore() (restored bool, err error) {
	if err := n.lock("restore"); err != nil {
		return false, err
	}
	defer n.Close()
	if err := n.CheckStore(); !errors.Is(err, ErrNoStore) {
		return false, err
	}
	return true, fault.Local.Wrap(n.mark())
}
