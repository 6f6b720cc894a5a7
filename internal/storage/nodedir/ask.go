package nodedir

import (
	"errors"
	"time"

	"baton/internal/core/fault"
	"baton/internal/system/disk"
)

// storePatience is how long a report on a node waits for its store.
const storePatience = 4 * time.Second

// ErrStoreHangs means that [Node.AskStore] got no answer.
var ErrStoreHangs = errors.New("the store's disk does not answer")

// AskStore returns the error of a call that only reads the store, or [ErrStoreHangs]. The call may then go on.
// It is for reports on a node, whose own work waits for a slow disk.
func (n *Node) AskStore(read func() error) error {
	if err, answered := disk.AskWithin(n.StoreDir, storePatience, read); answered {
		return err
	}
	return fault.WithHint(fault.Local.Errorf("%w: %s", ErrStoreHangs, n.StoreDir), "check that disk, or the connection to its share")
}

// A storeAsker is [Node.AskStore] or [awaitStore].
type storeAsker func(n *Node, read func() error) error

// awaitStore waits for the store however long it takes.
func awaitStore(_ *Node, read func() error) error { return read() }
