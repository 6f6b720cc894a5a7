package nodedir

// A node reaches its files by their paths, which others may make lead elsewhere while it runs. So each folder names
// its node: identity/ by the key, and the store and its lots by a marker.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/system/disk"
	"baton/internal/system/wait"
)

// lockInterval is how often a running node looks at its lock.
const lockInterval = 4 * time.Second

// lotsMarkerFile differs from [MarkerFile], so that the folder of the lots never passes for the store.
const lotsMarkerFile = "baton-lots"

// CheckIdentity reports an error unless n.Dir is, right now, this node's folder.
func (n *Node) CheckIdentity() error {
	secret, err := disk.ReadFile(identityPath(n.Dir, keyFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fault.Local.Errorf("read the node's key: %w", err)
	}
	if key, err := identity.ParseSecret(string(secret)); isErased(secret) || err == nil && key.ID() == n.Key.ID() {
		return nil
	}
	return fault.WithHint(fault.Local.Errorf("%s no longer has this node's key: it was moved, replaced or deleted", n.IdentityDir()),
		"put the folder back, or stop the node and start it where its folder is now")
}

// KeepLock takes the node's lock again whenever its file has been deleted or replaced, until ctx ends. It returns an
// error if a second process has got the lock first and keeps it, and the node must then stop.
func (n *Node) KeepLock(ctx context.Context) error {
	for rivalled := false; wait.Sleep(ctx, lockInterval) == nil; {
		renewed := make(chan error, 1)
		go func() { renewed <- n.held.Renew(n.CheckIdentity) }() // a disk that hangs must not keep the node from stopping
		select {
		case <-ctx.Done():
		case err := <-renewed:
			_, taken := errors.AsType[*disk.LockedError](err)
			if taken && rivalled { // a second start mostly ends by itself, on finding the port in use
				return fault.WithHint(fault.Local.Errorf("the node's lock file was deleted or replaced, and %s is now %w", n.Dir, err),
					"run only one process in a node's folder, and leave its lock file alone")
			}
			rivalled = taken
		}
	}
	return nil
}

func (n *Node) lotsMarkerPath() string { return filepath.Join(n.lotsPath(), lotsMarkerFile) }

// MarkLots claims the folder of the lots, if there is one and no relay has claimed it. A link or a mount could
// otherwise give two relays one folder, and each file would pass for two copies.
func (n *Node) MarkLots() error {
	if found, _ := disk.ReadFile(n.lotsMarkerPath()); isMarker(string(found)) {
		return nil
	} else if _, err := os.Stat(n.lotsPath()); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return disk.WriteFile(n.lotsMarkerPath(), []byte(n.marker()), 0o600)
}

// checkLotsMarker fails if another relay has claimed the folder of the lots.
func (n *Node) checkLotsMarker() error {
	found, _ := disk.ReadFile(n.lotsMarkerPath())
	if string(found) == n.marker() || !isMarker(string(found)) {
		return nil
	}
	return fault.WithHint(fault.Local.Errorf("%s holds the lots of another relay: its marker says %.120q", n.lotsPath(), found),
		fmt.Sprintf("give each relay a folder of its own; if the other is gone for good, delete %s", n.lotsMarkerPath()))
}
