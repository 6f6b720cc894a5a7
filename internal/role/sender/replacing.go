package sender

// A new version gets on record only after its scan, which may take minutes. Until then only a lock in the home shows it.

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/home"
	"baton/internal/system/disk"
)

func replacingPrefix(id delivery.ID) string { return "replaces-" + id.String() + "-" }

// lockReplacing shows [IsBeingReplaced] that the send is running.
func (o *Options) lockReplacing() (unlock func(), _ error) {
	if !o.replaces() || o.Approve != nil {
		return func() {}, nil
	}
	return o.lockAs(replacingPrefix(o.Replaces))
}

// IsBeingReplaced reports whether a send of this home is running that replaces one of these versions. A send that has
// [Options.Approve] does not count, since that is the one that asks.
func IsBeingReplaced(h *home.Home, versions ...delivery.ID) (bool, error) {
	dir, err := h.WorkDir(workKind, locksKey)
	if err != nil {
		return false, err
	}
	locks, err := os.ReadDir(dir)
	for _, lock := range locks {
		if slices.ContainsFunc(versions, func(id delivery.ID) bool { return strings.HasPrefix(lock.Name(), replacingPrefix(id)) }) {
			err := disk.CheckUnlocked(filepath.Join(dir, lock.Name()))
			if _, held := errors.AsType[*disk.LockedError](err); held {
				return true, nil
			} else if err != nil {
				return false, err
			}
		}
	}
	return false, fault.Local.Wrap(err)
}
