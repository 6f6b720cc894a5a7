package baton

import (
	"errors"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/files/source"
	"baton/internal/home"
	"baton/internal/role/sender"
)

// The classes of errors. An error is of one at most.
var (
	// ErrUsage means that an option, a contact, an id, an invite or a passphrase is wrong.
	ErrUsage = fault.Usage.Errorf("wrong usage")
	// ErrNotFound means that there is no such delivery for this user, or that a link is used, revoked or lapsed.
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
	ErrSymlinks = source.ErrSymlinksOut
	// ErrCancelled means that the delivery which a send was to resume has been cancelled.
	ErrCancelled = sender.ErrCancelled
	// ErrDiffers means that the error is a [*DiffersError].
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

// As lets [errors.As] find an [*InTheWay], a [*DiffersError] or a [*RevokedError].
func (e *Error) As(target any) bool {
	return as(e.err, target, inTheWayOf) || as(e.err, target, differsOf) || as(e.err, target, revokedOf)
}

// as sets target to the public twin of a cause of err, if it has that type and err such a cause.
func as[Internal error, Public any](err error, target any, convert func(Internal) Public) bool {
	wanted, asked := target.(*Public)
	cause, found := errors.AsType[Internal](err)
	if asked && found {
		*wanted = convert(cause)
	}
	return asked && found
}

// A DiffersError is the cause of an [ErrUsage] for a send of the same files to the same people as a
// live delivery, with other options. Its fields are those with which that delivery was first sent.
// The error is a [*RevokedError] too if a new delivery would get one.
type DiffersError struct {
	error
	Delivery      DeliveryID
	Title, Note   string
	Copies        int
	Holders       Holders
	Expires, Keep time.Duration

	LinkExpires    time.Duration // see [Who]
	LinkPassphrase bool
}

// A RevokedError refuses a new delivery for those who are revoked from an earlier one of overlapping paths.
type RevokedError struct {
	error
	Delivery DeliveryID // the newest of those
	People   []ID
	Links    []string // their names
}

// public returns err as an [*Error], or nil.
func public(err error) error {
	if err == nil {
		return nil
	}
	return &Error{int(fault.ClassOf(err)), network.Redact(fault.Hint(err)), err}
}
