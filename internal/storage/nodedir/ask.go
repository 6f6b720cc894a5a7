package nodedir

import (
	"errors"
	"sync"
	"time"

	"baton/internal/core/fault"
)

// storePatience is how long a report on a node waits for its store.
const storePatience = 4 * time.Second

// ErrStoreHangs means that [Node.AskStore] got no answer.
var ErrStoreHangs = errors.New("the store's disk does not answer")

var hungStores sync.Map // the paths of those that still owe a late answer

// AskStore returns the error of a call that only reads the store, or [ErrStoreHangs]. The call may then go on.
// It is for reports on a node, whose own work waits for a slow disk.
func (n *Node) AskStore(read func() error) error {
	store := n.StoreDir
	if _, hung := hungStores.Load(store); !hung {
		answer := make(chan error, 1)
		go func() { answer <- read() }()
		select {
		case err := <-answer:
			return err
		case <-time.After(storePatience):
		}
		hungStores.Store(store, true)
		go func() {
			_ = <-answer // nobody waits for it any more
			hungStores.Delete(store)
		}()
	}
	return fault.WithHint(fault.Local.Errorf("%w: %s", ErrStoreHangs, store), "check that disk, or the connection to its share")
}

// A storeAsker is [Node.AskStore] or [awaitStore].
type storeAsker func(n *Node, read func() error) error

// awaitStore waits for the store however long it takes.
func awaitStore(_ *Node, read func() error) error { return read() }
