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

// lotsDiskPath names a file which says that the lots have been on another disk than the store's marker.
func (n *Node) lotsDiskPath() string { return filepath.Join(n.StoreDir, "lots-apart") }

func (n *Node) lotsLieApart() (bool, error) {
	_, lots, lotsErr := disk.Locate(filepath.Join(n.StoreDir, LotsFolder))
	_, store, storeErr := disk.Locate(n.StoreDir)
	err := errors.Join(lotsErr, storeErr)
	return err == nil && lots != store, err
}

// NoteLotsDisk has [Node.CheckStore] fail from now on without the lots' own disk, if they have one.
func (n *Node) NoteLotsDisk() error {
	if _, err := os.Stat(n.lotsDiskPath()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if apart, err := n.lotsLieApart(); !apart {
		return err
	}
	return disk.WriteFile(n.lotsDiskPath(), nil, 0o600)
}

func (n *Node) checkLotsDisk() error {
	if _, err := os.Stat(n.lotsDiskPath()); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if apart, err := n.lotsLieApart(); apart || err != nil {
		return fault.Local.Wrap(err)
	}
	return fault.WithHint(fault.Local.Errorf("%w: %s had a disk of its own, which is not mounted", ErrNoStore, filepath.Join(n.StoreDir, LotsFolder)), n.mountHint())
}
