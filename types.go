package baton

import (
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/listing"
	"baton/internal/core/placement"
	"baton/internal/core/record"
	"baton/internal/files/source"
	"baton/internal/role/account"
)

type (
	// An ID is a user's, a relay's or a network's public key. It prints as the command line does.
	ID = identity.ID
	// A DeliveryID names a delivery, and prints in hex.
	DeliveryID = delivery.ID
	// A Root is the hash that stands for all of a package, and prints in hex.
	Root = digest.Hash
)

// An EntryKind is the type of an [Entry].
type EntryKind = listing.Kind

// The kinds of entries.
const (
	File    = listing.File
	Folder  = listing.Folder
	Symlink = listing.Link
)

// Symlinks says what becomes of a symbolic link that leads out of the package.
type Symlinks = source.Links

// The choices for such links.
const (
	RefuseSymlinks = source.RefuseLinks // the send fails with [ErrSymlinks]
	FollowSymlinks = source.FollowLinks // what it leads to travels under its name
	KeepSymlinks   = source.KeepLinks
)

// A State is where a delivery stands.
type State = record.State

// The states of a delivery.
const (
	Uploading = record.Uploading
	InCustody = record.InCustody
	Delivered = record.Delivered
	Cancelled = record.Cancelled
	Expired   = record.Expired
	// RevokedReader is only ever a [Status.Standing], for a reader who is revoked.
	RevokedReader = account.RevokedReader
)

// A RecipientState is where a recipient stands.
type RecipientState = record.RecipientState

// The states of a recipient.
const (
	Waiting   = record.Waiting
	Receiving = record.Receiving
	Complete  = record.Complete
	Failed    = record.Failed
	Revoked   = record.Revoked
)

// A Verdict says in a word how well the relays hold a delivery.
type Verdict = placement.Verdict

// The verdicts. [Explain] says what each means.
const (
	Safe         = placement.Safe
	Short        = placement.Short
	Endangered   = placement.Endangered
	Lost         = placement.Lost
	Unknown      = account.Unknown
	NotHandedOff = account.Uploading
	Released     = account.Released
)

// Explain returns what a verdict means for the user, as words that can follow it after a colon.
func Explain(v Verdict) string { return account.Explain(v) }
