package baton

import (
	"context"
	"time"

	"baton/internal/home"
	"baton/internal/role/account"
	"baton/internal/role/sender"
)

// An Inheritance is what a delivery passes on to its next version: see [SendOptions.Replaces].
type Inheritance struct {
	// Paths, Name and Symlinks are those of the delivery's send. A send does not inherit them. They are empty if
	// this home has no note of them.
	Paths    []string
	Name     string
	Symlinks Symlinks
	Exclude  []string
	Filtered bool // the delivery was sent with patterns, even if this home has not kept them

	Title, Note   string
	Copies        int
	Holders       Holders
	Expires, Keep time.Duration

	To             []Recipient // as [Client.Recipients] gives them
	LinkExpires    time.Duration
	LinkPassphrase bool // these two are the strictest of any house's last link

	// If either of these is not empty, a send must name its recipients.
	ByFormerDeputies []Recipient // those in To whom a former deputy has added
	KeyChanges       []KeyChange // of those in To
}

// Inheritance returns what the next version of one of the user's deliveries would inherit. It warns of the
// recipients who are not carried over.
func (c *Client) Inheritance(ctx context.Context, delivery string) (Inheritance, error) {
	return on(ctx, c, delivery, func(user *account.Account, id deliveryID) (Inheritance, error) {
		left, err := user.Editor().Inheritance(ctx, id)
		if err != nil {
			return Inheritance{}, err
		}
		to, err := c.recipientsOf(left.To)
		doubted, _ := c.recipientsOf(left.ByFormerDeputies) // it fails only as the call above does
		return Inheritance{
			left.Paths, left.Name, Symlinks(left.Symlinks), left.Exclude, left.Filtered, left.Title, left.Note, left.Copies, Holders(left.Holders), left.Expires, left.Keep,
			to, left.LinkTerms.Expires, left.LinkTerms.Locked, doubted, each(left.Changed, keyChangeOf),
		}, err
	})
}

// A KeyChange is a contact that no longer stands for the id to which a delivery was sent, or may be outdated.
type KeyChange struct {
	Name string `json:"name"`
	Old  ID     `json:"old"`
	New  ID     `json:"new,omitzero"` // zero if the contact was removed, or Second is set
	// Second, if set, is a newer contact with another id and a like name, such as "bob-new". Name still stands for Old.
	Second string `json:"second,omitempty"`
}

func keyChangeOf(c home.KeyChange) KeyChange {
	return KeyChange{c.Name, ID(c.Old), ID(c.New), c.Second}
}

// A KeyChangedError means that a new version would inherit the id of a contact that has been given another id, was
// removed, or has got a second contact, since the earlier version was sent. Its class is [ErrUsage]. To decide,
// set To in [SendOptions].
type KeyChangedError struct {
	error
	Changes []KeyChange
}

func keyChangedOf(e *sender.KeyChangedError) *KeyChangedError {
	return &KeyChangedError{e, each(e.Changes, keyChangeOf)}
}
