package account

import (
	"context"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/printable"
	"baton/internal/core/record"
	"baton/internal/system/progress"
)

// ProveFor gives a delivery's sender the proof that one house would get, which names no other.
// house is a contact, an id, or the name of a link or a team.
func (a *Account) ProveFor(ctx context.Context, id delivery.ID, house string) (*record.Record, error) {
	s, err := a.FoundStatus(ctx, id, "")
	if err != nil {
		return nil, err
	}
	key, err := a.keyOf(s, norm.NFC.String(strings.TrimSpace(house)))
	switch {
	case s.From != a.Home.ID():
		return nil, fault.Usage.Errorf("only its sender can choose a recipient; your own proof of delivery %s has only your part", id.Short())
	case err != nil:
		return nil, err
	case s.TimesClaimed || key == s.From:
		return nil, fault.Usage.Errorf("the record can't leave the others out for its sender's own key, or in a delivery of format 1")
	}
	return progress.Await(ctx, a.Progress, func() (*record.Record, error) { return a.Records.ProveSlice(ctx, id, key) })
}

// keyOf returns the key that stands for a house. Of a link that was issued again, that is the one that is not revoked.
func (a *Account) keyOf(s Status, house string) (identity.ID, error) {
	contacts, err := a.Home.Contacts()
	if err != nil {
		return identity.ID{}, err
	}
	key, unknown := contacts.Resolve(house)
	is := func(r Recipient) bool { return unknown == nil && r.ID == key }
	lines := slices.DeleteFunc(slices.Clone(s.Recipients), func(r Recipient) bool {
		return (r.Name != house || house == "") && !is(r) && !slices.ContainsFunc(r.Team, is)
	})
	if good := slices.DeleteFunc(slices.Clone(lines), func(r Recipient) bool { return r.Standing == record.Revoked }); len(good) > 0 {
		lines = good
	}
	const hint = "`baton status --json` has each recipient's name and id"
	switch {
	case len(lines) == 0:
		return key, fault.WithHint(fault.Usage.Errorf("delivery %s has no recipient \"%.80s\"", s.Delivery.Short(), printable.Text(house)), hint)
	case slices.ContainsFunc(lines, func(r Recipient) bool { return r.ID != lines[0].ID }):
		return key, fault.WithHint(fault.Usage.Errorf("\"%s\" means several recipients of delivery %s: give the id of one", printable.Text(house), s.Delivery.Short()), hint)
	case lines[0].Link && !lines[0].Used():
		return key, fault.Usage.Errorf("nobody has used the link for \"%s\", so it has no part of the record to prove", printable.Text(lines[0].Name))
	}
	return lines[0].ID, nil
}
