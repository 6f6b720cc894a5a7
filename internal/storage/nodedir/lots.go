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

var errOthersLots = errors.New("the lots are another relay's")

// lotsDiskPath names a file which says that the lots have a marker of their own, since they have been on another disk than the store's.
func (n *Node) lotsDiskPath() string { return filepath.Join(n.StoreDir, "lots-apart") }

func (n *Node) lotsPath() string { return filepath.Join(n.StoreDir, LotsFolder) }

func (n *Node) lotsMarkerPath() string { return filepath.Join(n.lotsPath(), MarkerFile) }

// NoteLotsDisk has [Node.CheckStore] fail from now on without the lots' own disk, if they have one.
func (n *Node) NoteLotsDisk() error {
	if _, err := os.Stat(n.lotsDiskPath()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	_, lots, lotsErr := disk.Locate(n.lotsPath())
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
	if err := checkLink(n.lotsPath()); err != nil {
		return err
	}
	found, err := disk.ReadFile(n.lotsMarkerPath())
	if string(found) != n.marker() && isMarker(string(found)) {
		return fault.WithHint(fault.Local.Errorf("%w: the marker in %s says %.120q", errOthersLots, n.lotsPath(), found),
			"mount the right disk; if that relay is gone for good and this one is to have its disk, delete "+n.lotsMarkerPath())
	}
	if _, err := os.Stat(n.lotsDiskPath()); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if errors.Is(err, fs.ErrNotExist) || err == nil && string(found) != n.marker() {
		return fault.WithHint(fault.Local.Errorf("%w: %s has no marker of this relay's, so its disk may not be mounted", ErrNoStore, n.lotsPath()), n.mountHint())
	}
	return fault.Local.Wrap(err)
}
