package nodedir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"baton/internal/core/fault"
	"baton/internal/system/disk"
)

// LotsFolder is the folder in a relay's store that holds the lot files.
const LotsFolder = "lots"

// lotsDiskPath names a file which says that the lots have a marker of their own, since they have been on another disk than the store's.
func (n *Node) lotsDiskPath() string { return filepath.Join(n.StoreDir, "lots-apart") }

func (n *Node) lotsMarkerPath() string { return filepath.Join(n.StoreDir, LotsFolder, MarkerFile) }

// NoteLotsDisk has [Node.CheckStore] fail from now on without the lots' own disk, if they have one.
func (n *Node) NoteLotsDisk() error {
	if _, err := os.Stat(n.lotsDiskPath()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	_, lots, lotsErr := disk.Locate(filepath.Join(n.StoreDir, LotsFolder))
	_, store, storeErr := disk.Locate(n.StoreDir)
	if err := errors.Join(lotsErr, storeErr, n.CheckStore()); err != nil || lots == store {
		return err
	}
	if err := disk.WriteFile(n.lotsMarkerPath(), []byte(n.marker()), 0o600); err != nil {
		return err
	}
	return disk.WriteFile(n.lotsDiskPath(), nil, 0o600)
}

func (n *Node) checkLotsDisk() error {
	if _, err := os.Stat(n.lotsDiskPath()); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	found, err := disk.ReadFile(n.lotsMarkerPath())
	if errors.Is(err, fs.ErrNotExist) || err == nil && string(found) != n.marker() {
		return fault.WithHint(fault.Local.Errorf("%w: %s has no marker of this relay's, so its disk may not be mounted", ErrNoStore, filepath.Dir(n.lotsMarkerPath())), n.mountHint())
	}
	return fault.Local.Wrap(err)
}
