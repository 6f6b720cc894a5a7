package sender

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/printable"
	"baton/internal/core/record"
	"baton/internal/core/roster"
	"baton/internal/core/statement"
	"baton/internal/engine/tuning"
	"baton/internal/home"
	"baton/internal/system/wait"
)

// A request is the part of a command that the record can be edited to follow. A rerun
// makes the edits by which its request differs from the last, and so undoes no other.
type request struct {
	To            Addressees
	Holders       roster.Filter
	Expires, Keep time.Duration // or unsure

	// Unsure are those whom an interrupted run was adding or dropping. They are not in To.
	Unsure Addressees `cbor:",omitzero"`
	// Adding are those among them whom no run has revoked.
	Adding Addressees `cbor:",omitzero"`
	// These have the history of a term that a rerun has changed.
	Expiring, Keeping termHistory `cbor:",omitzero"`
}

// A termHistory is what the runs of a send have done about a term.
type termHistory struct {
	Asked    []time.Duration
	Possible []time.Duration // what the record has, unless it was edited since
}

// begin returns h with a run that changes the term from last to want, while the record has recorded.
func (h termHistory) begin(last, want, recorded time.Duration) termHistory {
	if last != unsure {
		h = termHistory{Asked: including(h.Asked, last)}
	}
	return termHistory{including(h.Asked, want), including(including(h.Possible, recorded), want)}
}

func including(terms []time.Duration, term time.Duration) []time.Duration {
	return slices.Compact(slices.Sorted(slices.Values(append(slices.Clip(terms), term))))
}

// settle returns the term to compare want with. If the user has edited it since, none of the commands from before changes it.
func (h termHistory) settle(last, want, recorded time.Duration) time.Duration {
	if slices.Contains(h.Asked, want) && !slices.Contains(h.Possible, recorded) {
		return want
	}
	return last
}

// unsure stands for a term that an interrupted run was changing.
const unsure time.Duration = -1

func (o *Options) request() *request {
	return &request{To: o.addressees(), Holders: o.Holders, Expires: o.Expires, Keep: o.Keep}
}

// everyone returns those whom the record may name because of r.
func (r *request) everyone() Addressees { return r.To.with(r.Unsure) }

// isFor reports whether r has left no recipients to be added or dropped, for a command that names to.
func (r *request) isFor(to Addressees) bool {
	return to.without(r.To).empty() && r.everyone().without(to).empty()
}

func (r *request) isLike(other *request) bool {
	return r.isFor(other.To) && r.Holders.Key() == other.Holders.Key() && r.Expires == other.Expires && r.Keep == other.Keep
}

// settle takes in those whom the user has revoked since an interrupted run added them, so that they stay out.
func (r *request) settle(known *record.Record) {
	if r != nil {
		revoked := r.Adding.revokedIn(known)
		r.To, r.Unsure, r.Adding = r.To.with(revoked), r.Unsure.without(revoked), r.Adding.without(revoked)
	}
}

// lastRequest returns that of the attempt's last run.
func (s *send) lastRequest() *request {
	if s.attempt.Request != nil {
		return s.attempt.Request
	}
	offer := s.attempt.terms() // an earlier version's journal is found only by the same recipients
	last := &request{To: s.addressees(), Holders: offer.Holders, Expires: offer.Expires, Keep: offer.Keep}
	if s.KeepByDefault && s.earlierKind == firstKind { // whose default was another
		last.Keep = s.Keep
	}
	return last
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
	case s.attempt.Request == nil && s.earlierKind == "":
		return "was begun by an earlier version, and can't be edited", nil
	case s.Copies > copies:
		return fmt.Sprintf("has %d copies for life", copies), nil
	case !allows(s.Holders, last.Holders) && !allows(s.Holders, known.Holders):
		return fmt.Sprintf("may be held on any %s, and that can't be narrowed", known.Holders), nil
	case known.Certificate != nil || s.Copies == copies && (!otherHolders || known.Holders.Widened(s.Holders).Key() == s.Holders.Key()):
		return "", nil
	}
	// It asks more of the network than the command does, perhaps because the user has found that too much.
	for began := time.Now(); time.Since(began) < tuning.Rest; { // relays that restart are back by then
		if answer, err := s.volunteersAnswering(ctx, known); err != nil || answer >= copies {
			return "", err
		}
		s.Progress.Wait(fmt.Sprintf("too few of the relays that hold delivery %s answer", known.ID.Short()))
		if err := wait.Sleep(ctx, tuning.ShortRest); err != nil {
			return "", err
		}
	}
	return fmt.Sprintf("needs %d copies on %s, and too few of those answer", copies, known.Holders), nil
}

// allows reports whether a filter allows all that another does.
func allows(f, other roster.Filter) bool {
	return covers(f.Regions, other.Regions) && covers(f.Volunteers, other.Volunteers)
}

// covers reports whether a filter's list allows all that another does.
func covers(names, others []string) bool {
	return len(names) == 0 || len(others) > 0 && !slices.ContainsFunc(others, func(name string) bool { return !slices.Contains(names, name) })
}

// follow edits known to be what the command asks for, and returns it as it then stands.
func (s *send) follow(ctx context.Context, known *record.Record) (_ *record.Record, err error) {
	last := s.lastRequest()
	if known.Admitted.Format != statement.Format1 { // whose record has other numbers than were asked for
		last.Expires, last.Keep = last.Expiring.settle(last.Expires, s.Expires, known.Expires), last.Keeping.settle(last.Keep, s.Keep, known.Keep)
	}
	if !last.isLike(s.request()) || known.Holders.Widened(s.Holders).Key() != known.Holders.Key() {
		if err := s.edit(ctx, known); err != nil {
			return nil, err
		}
		if known, err = s.editor().own(ctx, known.ID); err != nil {
			return nil, err
		}
	}
	s.earlier, s.tookOver = known, false
	s.warnOfDifferences(known)
	return known, s.editor().warnOfWithdrawn(ctx, known, s.addressees())
}

// edit notes what it is about to change, since any of that may take effect though the run is interrupted.
// It adds before it revokes, since a delivery with nobody left to wait for may be deleted.
func (s *send) edit(ctx context.Context, known *record.Record) error {
	e, id, last, want := s.editor(), known.ID, s.lastRequest(), s.request()
	added, dropped := want.To.without(last.To), last.everyone().without(want.To)
	expires, keep := changed(last.Expires, want.Expires), changed(last.Keep, want.Keep)
	want.Expiring, want.Keeping = last.Expiring, last.Keeping
	begun := *want
	begun.To, begun.Unsure = want.To.without(added), added.with(dropped)
	begun.Adding = added.without(added.revokedIn(known)).without(last.Unsure.without(last.Adding))
	if expires != nil {
		begun.Expires, begun.Expiring = unsure, last.Expiring.begin(last.Expires, want.Expires, known.Expires)
		want.Expiring = termHistory{begun.Expiring.Asked, []time.Duration{want.Expires}}
	}
	if keep != nil {
		begun.Keep, begun.Keeping = unsure, last.Keeping.begin(last.Keep, want.Keep, known.Keep)
		want.Keeping = termHistory{begun.Keeping.Asked, []time.Duration{want.Keep}}
	}
	note := func(r request) error {
		s.attempt.Request = &r
		return s.journal.save(s.attempt)
	}
	if err := note(begun); err != nil {
		return err
	}
	if !added.empty() {
		if err := e.addAll(ctx, id, added); err != nil {
			return err
		}
		begun.To, begun.Unsure, begun.Adding = want.To, dropped, Addressees{}
		if err := note(begun); err != nil {
			return err
		}
	}
	if expires != nil || keep != nil {
		if err := e.SetTerms(ctx, id, expires, keep); err != nil {
			return err
		}
	}
	if !dropped.empty() {
		if err := e.drop(ctx, id, dropped, want.To); err != nil {
			return err
		}
	}
	if wider := known.Holders.Widened(want.Holders); wider.Key() != known.Holders.Key() {
		if err := e.Widen(ctx, id, wider); err != nil {
			return err
		}
	}
	return note(*want)
}

// addAll is [Editor.Add] also for the members of a team whom an earlier run has dropped.
func (e Editor) addAll(ctx context.Context, id delivery.ID, to Addressees) error {
	known, err := e.live(ctx, id)
	if err != nil {
		return err
	}
	return e.add(ctx, known, to)
}

// drop revokes some, whether their naming is on record yet or not, but for those who stay in another house.
func (e Editor) drop(ctx context.Context, id delivery.ID, dropped, staying Addressees) error {
	known, err := e.editable(ctx, id)
	if err != nil {
		return err
	}
	stay := staying.keys(e.Home, known.Record)
	return e.shutOut(ctx, known, slices.DeleteFunc(dropped.keys(e.Home, known.Record), func(key identity.ID) bool { return slices.Contains(stay, key) }))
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
	warn(!revoked.empty(), "is not for "+revoked.describe(s.Home)+", whom you have revoked; `baton add` undoes that")
	warn(known.Expires != s.Expires || known.Keep != s.Keep && (s.earlierKind != firstKind || known.Keep != known.Admitted.Keep), "keeps the terms that you have given it with `baton expire`")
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
	found, err := (&run{send: s, admitted: known.Admitted}).askEach(ctx, relays, used, transport.MaxFlows())
	volunteers := map[string]bool{}
	for _, f := range found {
		if relay, _ := relays.Get(f.Relay); relay.Counts() {
			volunteers[relay.Volunteer] = true
		}
	}
	return len(volunteers), err
}

// describe names a's people and links in the user's words.
func (a Addressees) describe(h *home.Home) string {
	contacts, _ := h.Contacts() // ids will do
	var names []string
	for _, p := range a.people() {
		names = append(names, cmp.Or(contacts.NameOf(p.id), p.id.String()))
	}
	return printable.Text(strings.Join(append(names, a.Links...), ", "))
}
