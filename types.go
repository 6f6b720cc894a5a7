package baton

import (
	"baton/internal/core/listing"
	"baton/internal/core/placement"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/files/source"
	"baton/internal/role/account"
)

// An EntryKind is the type of an [Entry].
type EntryKind uint8

func (k EntryKind) String() string { return listing.Kind(k).String() }

// The kinds of entries.
const (
	File    = EntryKind(listing.File)
	Folder  = EntryKind(listing.Folder)
	Symlink = EntryKind(listing.Symlink)
)

// Symlinks says what becomes of a symbolic link that leads out of the package.
type Symlinks string

// The choices for such links.
const (
	RefuseSymlinks = Symlinks(source.RefuseSymlinks) // the send fails with [ErrSymlinks]
	FollowSymlinks = Symlinks(source.FollowSymlinks) // the symlink's target is sent under the symlink's name
	KeepSymlinks   = Symlinks(source.KeepSymlinks)
)

// A State is the state of a delivery.
type State string

// The states of a delivery.
const (
	Uploading = State(record.Uploading)
	InCustody = State(record.InCustody)
	Delivered = State(record.Delivered)
	Cancelled = State(record.Cancelled)
	Expired   = State(record.Expired)
	// RevokedReader is only ever a [Status.Standing], for a reader who is revoked.
	RevokedReader = State(account.RevokedReader)
)

// A RecipientState is the state of one recipient.
type RecipientState string

// The states of a recipient.
const (
	Waiting   = RecipientState(record.Waiting)
	Receiving = RecipientState(record.Receiving)
	Complete  = RecipientState(record.Complete)
	Failed    = RecipientState(record.Failed)
	Revoked   = RecipientState(record.Revoked)
)

// A Reason says why a recipient's receive has failed.
type Reason string

// The reasons for a failure.
const (
	ReasonNames    = Reason(statement.BadNames)     // the recipient's drive can't hold some of the names or symlinks
	ReasonFileSize = Reason(statement.FileTooLarge) // its drive can't hold so large a file
	ReasonSpace    = Reason(statement.NoSpace)
	ReasonInTheWay = Reason(statement.InTheWay)  // see [InTheWay]
	ReasonFolder   = Reason(statement.BadFolder) // any other trouble with its folder or drive
	ReasonData     = Reason(statement.BadData)   // the data is damaged or lost
)

// A Verdict says in a word how well the relays hold a delivery.
type Verdict string

// The verdicts. [Explain] says what each means.
const (
	Safe         = Verdict(placement.Safe)
	Short        = Verdict(placement.Short)
	Endangered   = Verdict(placement.Endangered)
	Lost         = Verdict(placement.Lost)
	Unknown      = Verdict(account.Unknown)
	NotHandedOff = Verdict(account.Uploading)
	Released     = Verdict(account.Released)
)

// Explain returns what a verdict means for the user, as words that can follow it after a colon.
func Explain(v Verdict) string { return account.Explain(placement.Verdict(v)) }
