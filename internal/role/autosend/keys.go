package autosend

// This file keeps a card from going to a contact's changed key.

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"baton/internal/core/identity"
	"baton/internal/core/printable"
	"baton/internal/home"
	"baton/internal/role/sender"
)

func idsOf(to sender.Addressees) []identity.ID {
	ids := slices.Clone(to.To)
	for _, team := range to.Teams {
		ids = append(ids, team.Members...)
	}
	slices.SortFunc(ids, identity.Compare)
	return slices.Compact(ids)
}

// changedKeys returns the contacts in to that have another id than the one to which the folder was addressed.
func (r *run) changedKeys(to sender.Addressees) ([]home.KeyChange, error) {
	all, err := r.Account.Home.KeyChanges()
	ids, known := idsOf(to), r.ledger.cover.To
	return slices.DeleteFunc(all, func(c home.KeyChange) bool {
		return !slices.Contains(known, c.Old) || slices.Contains(known, c.New) || !slices.Contains(ids, c.New)
	}), err
}

// accept notes that the folder is addressed to these people.
func (r *run) accept(to sender.Addressees) error {
	known := idsOf(sender.Addressees{To: append(idsOf(to), r.ledger.cover.To...)})
	c := r.ledger.cover
	c.To = known
	return r.ledger.putCover(c)
}

// checkKeys holds a first send to a changed key. A consent for one card accepts the key for all.
func (t *try) checkKeys(to sender.Addressees) error {
	changes, err := t.changedKeys(to)
	if err == nil && len(changes) > 0 {
		err = t.unlessAllowed(KeyChanged, describe(changes))
	}
	if err != nil {
		return err
	}
	return t.accept(to)
}

// afterKeyChange returns the recipients of a correction that a person has allowed in spite of changed, or none if it
// keeps its inherited ones. A like name is only a guess, which the command confirms by naming that contact in place of
// the first.
func (t *try) afterKeyChange(changed *sender.KeyChangedError) (sender.Addressees, error) {
	to, err := t.To()
	contacts, unread := t.Account.Home.Contacts()
	if err = cmp.Or(err, unread); err != nil {
		return to, err
	}
	ids := idsOf(to)
	if slices.ContainsFunc(changed.Changes, func(c home.KeyChange) bool {
		return c.Second == "" || slices.Contains(ids, contacts[c.Second]) && !slices.Contains(ids, c.Old)
	}) {
		return to, t.checkKeys(to)
	}
	return sender.Addressees{}, changed.Dismiss()
}

func describe(changes []home.KeyChange) string {
	var what []string
	for _, c := range changes {
		switch {
		case c.Second != "":
			what = append(what, "your contact "+printable.Text(c.Second)+" may be another id of "+printable.Text(c.Name))
		case c.New == identity.ID{}:
			what = append(what, printable.Text(c.Name)+" is no longer a contact")
		default:
			what = append(what, fmt.Sprintf("your contact %s was %s, and is now %s", printable.Text(c.Name), c.Old, c.New))
		}
	}
	return strings.Join(what, "; ")
}
