package sender

// A new version inherits ids, but the user thinks in names. So it inherits no id whose contact has been given another
// id, was removed, or has got a second contact of a like name, since the replaced version was sent. Each delivery has a
// note of the changes that came before this home named their ids in it.

import (
	"fmt"
	"slices"
	"strings"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/printable"
	"baton/internal/core/record"
	"baton/internal/home"
	"baton/internal/home/memo"
	"baton/internal/home/note"
)

const keyChangesFile = "key-changes.1"

// A KeyChangedError refuses to inherit the old ids of contacts.
type KeyChangedError struct {
	error
	Changes []home.KeyChange
	// Dismiss notes that the old ids are still right, so that the next try inherits them.
	Dismiss func() error
}

// noteKeyChanges adds to a delivery's note those of known whose old ids the user names in it.
func noteKeyChanges(h *home.Home, id delivery.ID, known []home.KeyChange, to Addressees) error {
	if named := concerning(known, to); len(named) > 0 {
		noted, _ := note.Read[[]home.KeyChange](h, memo.Kind, id.String(), keyChangesFile)
		return note.Write(h, memo.Kind, id.String(), keyChangesFile, append(noted, named...))
	}
	return nil
}

func concerning(all []home.KeyChange, to Addressees) []home.KeyChange {
	ids := to.ids()
	return slices.DeleteFunc(slices.Clone(all), func(c home.KeyChange) bool { return !slices.Contains(ids, c.Old) })
}

// changedKeys returns the changes that have come to heirs since the replaced version was sent.
func (s *send) changedKeys(heirs Addressees) ([]home.KeyChange, error) {
	all, err := s.Home.Doubts()
	if _, noted := note.Read[sources](s.Home, memo.Kind, s.Replaces.String(), sourcesFile); err == nil && !noted {
		all, err = s.withStrangers(all, heirs)
	}
	before, _ := note.Read[[]home.KeyChange](s.Home, memo.Kind, s.Replaces.String(), keyChangesFile)
	return slices.DeleteFunc(concerning(all, heirs), func(c home.KeyChange) bool { return slices.Contains(before, c) }), err
}

// withStrangers adds a change for each heir who is no contact. It is for a delivery that is older than the home's notes
// of former contacts, where that is all that a changed key has left. A team of one is how a link's owner is
// inherited, who never was a contact.
func (s *send) withStrangers(changes []home.KeyChange, heirs Addressees) ([]home.KeyChange, error) {
	contacts, err := s.Home.Contacts()
	teams := slices.DeleteFunc(slices.Clone(heirs.Teams), func(team Team) bool { return len(team.Members) == 1 })
	for _, id := range (Addressees{To: heirs.To, Teams: teams}).ids() {
		if contacts.NameOf(id) == "" && id != s.Home.ID() && !slices.ContainsFunc(changes, func(c home.KeyChange) bool { return c.Old == id }) {
			changes = append(changes, home.KeyChange{Name: "a recipient", Old: id})
		}
	}
	return changes, err
}

// checkKeys refuses inherited recipients among whom there is a changed key. known is the record of the upload that the
// send resumes, or nil.
func (s *send) checkKeys(known *record.Record) error {
	if !s.inherits || known != nil && known.Certificate != nil {
		return nil
	}
	heirs := s.addressees()
	changes, err := s.changedKeys(heirs.without(heirs.revokedIn(known)))
	if err != nil || len(changes) == 0 {
		return err
	}
	var what []string
	for _, c := range changes {
		how := " has another id now"
		if c.Second != "" {
			how = " may have another id now, that of " + printable.Text(c.Second)
		} else if c.New == (identity.ID{}) {
			how = " is no longer a contact"
		}
		what = append(what, printable.Text(c.Name)+" ("+c.Old.String()+")"+how)
	}
	hint := "name the new version's recipients with --to; `baton status " + s.Replaces.Short() + "` lists the earlier ones, and `baton revoke` shuts an old id out"
	if known != nil {
		hint += "; first end the unfinished upload with `baton cancel " + known.ID.Short() + "`"
	}
	dismiss := func() error { return noteKeyChanges(s.Home, s.Replaces, changes, heirs) }
	return fault.WithHint(fault.Usage.Wrap(&KeyChangedError{fmt.Errorf("your contacts have changed since delivery %s was sent: %s", s.Replaces.Short(), strings.Join(what, ", ")), changes, dismiss}), hint)
}
