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

// The classes of errors. An error belongs to at most one class.
var (
	// ErrUsage means that an option, a contact, an id, an invite or a passphrase is wrong.
	ErrUsage = fault.Usage.Errorf("wrong usage")
	// ErrNotFound means that there is no such delivery for this user, or that a link is used, revoked or lapsed.
	ErrNotFound = fault.NotFound.Errorf("no such delivery")
	// ErrIntegrity means that the data or the proof is wrong, or can't be recovered.
	ErrIntegrity = fault.Integrity.Errorf("wrong data")
	// ErrLocal means that the source changed or is unreadable, or the destination is full or in the way.
	ErrLocal = fault.Local.Errorf("trouble with local files")
	// ErrLater means a temporary failure. The same call may succeed later, and then resumes where it stopped.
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

// An Error is the type of every error that this package returns. Its text never contains a link or an invite.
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

// As lets [errors.As] find an [*InTheWay], a [*DiffersError], a [*RevokedError], a [*NewPathsError], a
// [*KeyChangedError] or a [*BeingWrittenError].
func (e *Error) As(target any) bool {
	return as(e.err, target, inTheWayOf) || as(e.err, target, differsOf) || as(e.err, target, revokedOf) || as(e.err, target, newPathsOf) ||
		as(e.err, target, keyChangedOf) ||
		as(e.err, target, beingWrittenOf)
}

// as looks for a cause of type Internal in err. If it finds one and target is a *Public, it stores the converted
// cause in target.
func as[Internal error, Public any](err error, target any, convert func(Internal) Public) bool {
	wanted, asked := target.(*Public)
	cause, found := errors.AsType[Internal](err)
	if asked && found {
		*wanted = convert(cause)
	}
	return asked && found
}

// A DiffersError means that a send has the same files and recipients as a live delivery, but other options. Its
// class is [ErrUsage], and its fields hold the options with which the live delivery was first sent. If a new
// delivery would be refused with a [*RevokedError], the error matches that type too.
type DiffersError struct {
	error
	Delivery      DeliveryID
	Title, Note   string
	Copies        int
	Holders       Holders
	Expires, Keep time.Duration
	Urgent        bool

	LinkExpires    time.Duration // see [Who]
	LinkPassphrase bool
	Browser        bool
	BrowserPage    string
}

// A RevokedError means that a new delivery was refused, because some of its recipients are revoked from an earlier
// delivery whose paths overlap with the new one's.
type RevokedError struct {
	error
	Delivery DeliveryID // the newest of the earlier deliveries
	People   []ID
	Links    []string // the names of the revoked links
}

// A NewPathsError means that a new version would inherit patterns, and has paths that the earlier version lacked.
// Any of them may be an excluded file that was saved, renamed or copied. Its class is [ErrUsage]. To consent, set
// Exclude or NoExclude in [SendOptions].
//
// A new version with an Exclude of its own gets this error for what only the earlier version's patterns leave out.
// Then only NoExclude consents.
type NewPathsError struct {
	error
	// Paths are all new files, links and empty folders, and whatever was left out and now has a sent file's name.
	// Each has slashes, and begins with the package's name.
	Paths   []string
	Exclude []string // the inherited patterns, after any of the send's own
}

func newPathsOf(e *source.NewPathsError) *NewPathsError { return &NewPathsError{e, e.Paths, e.Exclude} }

// A BeingWrittenError means that files of a send were still open for writing after a minute, or get the program's own
// standard output or standard error. Its class is [ErrLocal]. See OpenFiles in [SendOptions].
type BeingWrittenError struct {
	error
	Paths []string // on this computer
}

func beingWrittenOf(e *source.BeingWrittenError) *BeingWrittenError {
	return &BeingWrittenError{e, e.Paths}
}

// public returns err as an [*Error], or nil.
func public(err error) error {
	if err == nil {
		return nil
	}
	return &Error{int(fault.ClassOf(err)), network.Redact(fault.Hint(err)), err}
}
