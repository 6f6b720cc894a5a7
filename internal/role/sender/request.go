package sender

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/printable"
	"baton/internal/core/record"
	"baton/internal/core/roster"
)

// A request is the part of a command that the record can be edited to follow. A rerun
// makes the edits by which its request differs from the last, and so undoes no other.
type request struct {
	To            Addressees
	Holders       roster.Filter
	Expires, Keep time.Duration
}

func (o *Options) request() *request { return &request{o.addressees(), o.Holders, o.Expires, o.Keep} }

// lastRequest returns that of the attempt's last run.
func (s *send) lastRequest() *request {
	if s.attempt.Request != nil {
		return s.attempt.Request
	}
	offer := s.attempt.terms() // an earlier version's journal is found only by the same command
	return &request{s.addressees(), offer.Holders, offer.Expires, offer.Keep}
}

// offersTheSame reports whether a new offer would have the attempt's terms.
func (s *send) offersTheSame() bool {
	offer := s.attempt.terms()
	return offer.Copies == s.Copies && offer.Holders.Key() == s.Holders.Key() && offer.Expires == s.Expires && offer.Keep == s.Keep
}

// unfit returns why no edit can make known what the command asks for, or "".
func (s *send) unfit(ctx context.Context, known *record.Record) (string, error) {
	last, copies := s.lastRequest(), known.Admitted.Copies
	otherHolders := s.Holders.Key() != last.Holders.Key()
	if err := s.addressees().without(last.To).fits(known); err != nil {
		return "can't take these recipients: " + err.Error(), nil //nolint:nilerr // it is the reason
	}
	switch {
	case s.tookOver && s.attempt.Request == nil:
		return "was begun by an earlier version, and can't be edited", nil
	case s.Copies > copies:
		return fmt.Sprintf("has %d copies for life", copies), nil
	case otherHolders && (!covers(s.Holders.Regions, known.Holders.Regions) || !covers(s.Holders.Volunteers, known.Holders.Volunteers)):
		return fmt.Sprintf("may be held on any %s, and that can't be narrowed", known.Holders), nil
	case known.Certificate != nil || s.Copies == copies && (!otherHolders || known.Holders.Widened(s.Holders).Key() == s.Holders.Key()):
		return "", nil
	}
	// It asks more of the network than the command does, perhaps because the user has found that too much.
	if answer, err := s.volunteersAnswering(ctx, known); err != nil || answer >= copies {
		return "", err
	}
	return fmt.Sprintf("needs %d copies on %s, and too few of those answer", copies, known.Holders), nil
}

// covers reports whether a filter's list allows all that another does.
func covers(names, others []string) bool {
	return len(names) == 0 || len(others) > 0 && !slices.ContainsFunc(others, func(name string) bool { return !slices.Contains(names, name) })
}

// follow edits known to be what the command asks for, and returns it as it then stands.
func (s *send) follow(ctx context.Context, known *record.Record) (_ *record.Record, err error) {
	if err := s.editor().checkLinks(known, s.ToLinks); err != nil {
		return nil, err
	}
	edits := s.edits(ctx, known)
	for _, edit := range edits {
		if err := edit(); err != nil {
			return nil, err
		}
	}
	if len(edits) > 0 {
		if known, err = s.editor().own(ctx, known.ID); err != nil {
			return nil, err
		}
		s.attempt.Request = s.request()
		if err := s.journal.save(s.attempt); err != nil {
			return nil, err
		}
	}
	s.earlier = known
	s.warnOfDifferences(known)
	return known, nil
}

// edits adds before it revokes, since a delivery with nobody left to wait for may be deleted.
func (s *send) edits(ctx context.Context, known *record.Record) (edits []func() error) {
	e, id, last := s.editor(), known.ID, s.lastRequest()
	if added := s.addressees().without(last.To); !added.empty() {
		edits = append(edits, func() error {
			_, err := e.Add(ctx, id, added)
			return err
		})
	}
	if expires, keep := changed(last.Expires, s.Expires), changed(last.Keep, s.Keep); expires != nil || keep != nil {
		edits = append(edits, func() error { return e.SetTerms(ctx, id, expires, keep) })
	}
	if dropped := last.To.without(s.addressees()).keysIn(known); len(dropped) > 0 {
		edits = append(edits, func() error { return e.Revoke(ctx, id, dropped) })
	}
	if s.Holders.Key() != last.Holders.Key() {
		edits = append(edits, func() error { return e.Widen(ctx, id, known.Holders.Widened(s.Holders)) })
	}
	return edits
}

// changed returns nil if a term is as it was.
func changed(was, now time.Duration) *time.Duration {
	if was == now {
		return nil
	}
	return &now
}

// warnOfDifferences says where known stays other than the command asks for.
func (s *send) warnOfDifferences(known *record.Record) {
	warn := func(differs bool, how string) {
		if differs {
			s.Progress.Warn("delivery " + known.ID.Short() + " " + how)
		}
	}
	revoked := s.revoked(known)
	warn(!revoked.empty(), "is not for "+s.describe(revoked)+", whom you have revoked; `baton add` undoes that")
	warn(known.Expires != s.Expires || known.Keep != s.Keep, "keeps the terms that you have given it with `baton expire`")
	warn(known.Admitted.Copies != s.Copies, fmt.Sprintf("keeps its %d copies", known.Admitted.Copies))
	warn(known.Holders.Key() != s.Holders.Key(), fmt.Sprintf("is held on %s", known.Holders))
	warn(s.retitled, "keeps its first title and note, which were uploaded with it; to change them, add --again, which uploads everything anew")
}

// revoked returns those whom this command and the last both name, and whom the user has revoked in known.
func (s *send) revoked(known *record.Record) Addressees {
	added := s.addressees().without(s.lastRequest().To)
	return s.addressees().without(added).revokedIn(known)
}

// volunteersAnswering counts those who have been given lots of known, and answer now.
func (s *send) volunteersAnswering(ctx context.Context, known *record.Record) (int, error) {
	relays, err := s.freshRoster(ctx)
	if err != nil {
		return 0, err
	}
	used, err := s.journal.usedRelays()
	if err != nil {
		return 0, err
	}
	found, err := (&run{send: s, admitted: known.Admitted}).askEach(ctx, relays, used, transport.MaxFlows()/2)
	volunteers := map[string]bool{}
	for _, f := range found {
		if relay, _ := relays.Get(f.Relay); relay.Counts() {
			volunteers[relay.Volunteer] = true
		}
	}
	return len(volunteers), err
}

// describe names a's people and links in the user's words.
func (s *send) describe(a Addressees) string {
	contacts, _ := s.Home.Contacts() // ids will do
	var names []string
	for _, p := range a.people() {
		names = append(names, cmp.Or(contacts.NameOf(p.id), p.id.String()))
	}
	return printable.Text(strings.Join(append(names, a.Links...), ", "))
}
