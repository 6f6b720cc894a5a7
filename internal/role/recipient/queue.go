package recipient

import (
	"sync"

	"github.com/gofrs/flock"
	"golang.org/x/sync/semaphore"

	"baton/internal/home"
)

// queueFile is locked in common for the receives that wait with no lock of their own. Meanwhile any delivery may be one of them.
const queueFile = "queued.lock"

// However many deliveries wait, they leave the download the open files.
const mostOwnLocks = 16

var ownLocks = semaphore.NewWeighted(mostOwnLocks)

// A sharedLock is a [queueFile], which a process opens once.
type sharedLock struct {
	lock  *flock.Flock
	users int
}

var (
	queuesMu sync.Mutex
	queues   = map[string]*sharedLock{} // by path
)

// waitInCompany is [joinCompany] for a receive that waits for its turn, until it quits.
func waitInCompany(h *home.Home, dir string) (quit func()) {
	c := joinCompany(h, dir)
	if ownLocks.TryAcquire(1) {
		return func() {
			_ = c.lock.Unlock()
			ownLocks.Release(1)
		}
	}
	defer func() { _ = c.lock.Unlock() }()
	return shareLock(c.queue)
}

func shareLock(path string) (quit func()) {
	queuesMu.Lock()
	defer queuesMu.Unlock()
	shared := queues[path]
	if shared == nil {
		shared = &sharedLock{lock: flock.New(path)}
		queues[path] = shared
	}
	shared.users++
	_ = shared.lock.RLock() // see joinCompany
	return func() {
		queuesMu.Lock()
		defer queuesMu.Unlock()
		if shared.users--; shared.users == 0 {
			_ = shared.lock.Unlock()
			delete(queues, path)
		}
	}
}
