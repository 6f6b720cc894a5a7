package account

import (
	"context"
	"math"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/home"
)

// withoutOutcasts returns who's people, except those who were revoked individually and are named only through a
// group or a list. As in a team, the people who were revoked last and together do come back.
func (a *Account) withoutOutcasts(ctx context.Context, id delivery.ID, who Who) (meant []identity.ID, _ error) {
	crowds, err := a.crowds(who)
	if err != nil || !slices.ContainsFunc(crowds, func(crowd []identity.ID) bool { return len(crowd) > 1 }) {
		return slices.Concat(crowds...), err
	}
	known, err := a.Read(ctx, id, "")
	if err != nil {
		return nil, err
	}
	for _, crowd := range crowds {
		meant = append(meant, welcome(known, crowd)...)
	}
	for _, line := range known.Recipients {
		if !slices.Contains(meant, line.Signer()) && slices.ContainsFunc(crowds, func(crowd []identity.ID) bool { return slices.Contains(crowd, line.Signer()) }) {
			why := " is revoked"
			if known.RevokedAlone(line.ID) {
				why = " was revoked alone"
			}
			a.Progress.Warn(line.Signer().String() + why + ", and stays out; to undo that, add only that person")
		}
	}
	return meant, nil
}

// crowds returns the people of each word and each list of who.
func (a *Account) crowds(who Who) (crowds [][]identity.ID, _ error) {
	book, err := a.Home.Book()
	if err != nil {
		return nil, err
	}
	for _, word := range home.Words(who.People) {
		crowd, err := book.Resolve(word)
		if err != nil {
			return nil, err
		}
		crowds = append(crowds, crowd)
	}
	for _, list := range who.Lists {
		crowd, err := a.Home.People(nil, list)
		if err != nil {
			return nil, err
		}
		crowds = append(crowds, crowd)
	}
	return crowds, nil
}

// welcome returns the people in crowd who are not revoked in known. If everyone in crowd who is on record is
// revoked, it also returns those who were revoked last, unless that is a single person beside newcomers. Someone
// who was revoked individually comes back only if named alone.
func welcome(known *record.Record, crowd []identity.ID) []identity.ID {
	var newcomers, latest []identity.ID
	last := 0
	for _, person := range crowd {
		line, named := known.Recipient(person)
		at := math.MaxInt
		if line.Revoked {
			at = line.RevokedAt
		}
		switch {
		case !named:
			newcomers = append(newcomers, person)
		case at > last:
			last, latest = at, []identity.ID{person}
		case at == last && !slices.Contains(latest, person):
			latest = append(latest, person)
		}
	}
	if last != math.MaxInt && len(latest) == 1 && len(newcomers) > 0 {
		return newcomers
	}
	return append(slices.DeleteFunc(latest, func(person identity.ID) bool {
		line, _ := known.Recipient(person)
		return len(crowd) > 1 && known.RevokedAlone(line.ID)
	}), newcomers...)
}
