package disk

import (
	"errors"
	"io/fs"
	"slices"
	"syscall"
)

// Passing reports whether err is transient, and so says nothing about a file or its disk: the process or the system
// was short of some resource, and the call may be repeated. Failing disks give too many different errors to list, so
// any other error may mean a failing disk.
func Passing(err error) bool { return isAny(err, passingErrors) }

// Full reports whether err says that a disk, or its user's quota, has no room.
func Full(err error) bool { return isAny(err, fullErrors) }

// Lost reports whether err, from a read, may mean that the device does not have those bytes. That is a bad sector,
// and on ext4 also a block whose write has failed. Writing them again can repair both.
func Lost(err error) bool {
	_, isSystems := errors.AsType[syscall.Errno](err)
	return isSystems && !Passing(err) && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission)
}

func isAny(err error, list []error) bool {
	return slices.ContainsFunc(list, func(listed error) bool { return errors.Is(err, listed) })
}
