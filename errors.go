package baton

import (
	"errors"

	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/files/dest"
	"baton/internal/files/source"
	"baton/internal/home"
	"baton/internal/role/sender"
)

// The classes of errors. An error is of one at most.
var (
	// ErrUsage means that an option, a contact, an id, an invite or a passphrase is wrong.
	ErrUsage = fault.Usage.Errorf("wrong usage")
	// ErrNotFound means that there is no such delivery for this user, or that a link is used or revoked.
	ErrNotFound = fault.NotFound.Errorf("no such delivery")
	// ErrIntegrity means that the data or the proof is wrong, or can't be recovered.
	ErrIntegrity = fault.Integrity.Errorf("wrong data")
	// ErrLocal means that the source changed or is unreadable, or the destination is full or in the way.
	ErrLocal = fault.Local.Errorf("trouble with local files")
	// ErrLater means passing trouble. The same call may succeed later, and resumes.
	ErrLater = fault.Later.Errorf("try later")
)

// Causes that a program may want to act on.
var (
	// ErrNotJoined means that the folder holds no home.
	ErrNotJoined = home.ErrNotJoined
	// ErrLocked means that the call needs [Client.Unlock] first.
	ErrLocked = home.ErrProtected
	// ErrSymlinks means that symbolic links lead out of the package; see [SendOptions].
	ErrSymlinks = source.ErrLinksOut
	// ErrCancelled means that the delivery which a send was to resume has been cancelled.
	ErrCancelled = sender.ErrCancelled
	// ErrDiffers means that an earlier delivery is in the way of an exact send; see [SendOptions].
	ErrDiffers = sender.ErrDiffers
)

// An Error is what any call fails with. It never repeats a link or an invite.
type Error struct {
	Code int    // what the command line would exit with
	Hint string // the next step, in the command line's words; may be empty
	err  error
}

func (e *Error) Error() string { return network.Redact(e.err.Error()) }

func (e *Error) Unwrap() error { return e.err }

// Is reports whether target is e's class.
func (e *Error) Is(target error) bool {
	for _, class := range []error{ErrUsage, ErrNotFound, ErrIntegrity, ErrLocal, ErrLater} {
		if errors.Is(class, target) {
			return e.Code == int(fault.ClassOf(class))
		}
	}
	return false
}

// As lets [errors.As] find an [*InTheWay].
func (e *Error) As(target any) bool {
	wanted, asked := target.(**InTheWay)
	cause, found := errors.AsType[*dest.InTheWay](e.err)
	if asked && found {
		*wanted = inTheWayOf(cause)
	}
	return asked && found
}

// public returns err as an [*Error], or nil.
func public(err error) error {
	if err == nil {
		return nil
	}
	return &Error{int(fault.ClassOf(err)), network.Redact(fault.Hint(err)), err}
}
