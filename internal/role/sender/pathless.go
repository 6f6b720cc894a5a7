package sender

// A home lacks the paths of the deliveries that its key has sent from another home, before a restore, or with a
// release up to b613c1b. Any of them may have had the files of a new send. So whoever is revoked there is refused,
// until one send with Again settles that for good.

import (
	"context"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/home/note"
)

// accountKind is the home's folder for what it knows of the key's deliveries beside their journals.
const accountKind = "finished"

// unjournalled returns the deliveries that the key has sent, and of which the home has no journal. It leaves out
// those that are known to bar nobody.
func (s *send) unjournalled(ctx context.Context, all index) (found []journalled, _ error) {
	if s.Home.Guest() { // it can revoke nobody
		return nil, nil
	}
	own := map[delivery.ID]bool{}
	for _, a := range all.attempts {
		for _, id := range a.deliveries() {
			own[id] = true
		}
	}
	others, err := s.editor().pedigrees(ctx, own)
	if others = slices.DeleteFunc(others, func(p pedigree) bool { return p.Sender != s.Home.ID() || p.BarsNobody }); err != nil || len(others) == 0 {
		return nil, err
	}
	dir, err := s.Home.WorkDir(accountKind, s.Home.ID().String())
	for _, p := range others {
		found = append(found, journalled{id: p.ID, dir: dir, pathless: true})
	}
	return found, err
}

// deliveries returns the attempt's delivery, and the earlier ones of a migrated journal.
func (a *attempt) deliveries() []delivery.ID { return append([]delivery.ID{a.id()}, a.Former...) }

func settledFile(id delivery.ID) string { return "settled-" + id.String() }

// settled returns those who are revoked in a pathless delivery, and for whom the user has given Again since.
func (s *send) settled(id delivery.ID) Addressees {
	who, _ := note.Read[Addressees](s.Home, accountKind, s.Home.ID().String(), settledFile(id))
	return who
}

// overridden are the revoked of a pathless delivery for whom the send has Again. The field names are stored.
type overridden struct {
	In  delivery.ID
	Who Addressees
}

// settle runs after the handoff, so that a send which fails settles nothing.
func (s *send) settle() {
	for _, o := range s.attempt.Overridden {
		_ = note.Write(s.Home, accountKind, s.Home.ID().String(), settledFile(o.In), s.settled(o.In).with(o.Who)) // at worst --again is needed once more
	}
	s.attempt.Overridden = nil
}
