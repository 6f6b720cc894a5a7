package sender

// A revocation holds for every version whose send has not ended, even if that send dies. Each side writes first and
// then reads the other, and quorums overlap, so at least one of them carries the revocation over:
//
//   - `revoke` revokes, and then looks for such versions.
//   - A send declares its version and appoints the deputies, and then looks for revocations. It does so before it
//     names anyone, since a recipient can collect the key before the handoff. It looks again before the handoff,
//     since only the naming shows `revoke` the keys of the links. A last look after the handoff is for the `revoke`
//     of a deputy who is removed before she can look.

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/series"
)

// noteRevocations reads the revocations that Again overrides. It runs before the scan, which may take minutes.
func (s *send) noteRevocations(ctx context.Context) error {
	if !s.Again || !s.replaces() {
		return nil
	}
	replaced, err := s.editor().own(ctx, s.Replaces)
	if err != nil {
		return err
	}
	all, err := s.editor().Series(ctx, replaced)
	s.seen = all.inForce()
	return err
}

// followRevocations is [send.followSeries] until the handoff.
func (r *run) followRevocations(ctx context.Context) error {
	if r.known != nil && r.known.Certificate != nil {
		return nil
	}
	return r.followSeries(ctx)
}

// followSeries revokes the recipients whom any version has revoked since the send began, and the heirs that
// a deputy has added who was removed since.
func (s *send) followSeries(ctx context.Context) error {
	if s.attempt.Edition == nil {
		return nil
	}
	e := s.editor()
	known, err := e.editable(ctx, s.attempt.id())
	if err != nil || known.Ended() { // the next write finds out why it has ended
		return err
	}
	all, err := e.Series(ctx, known.Record)
	if err != nil {
		return err
	}
	seen := slices.Concat(s.attempt.Edition.Seen, s.unlisted(all))
	gone, bars := all.barred(seen...).except(s.pardoned()), all.bars(seen...)
	keys := slices.DeleteFunc(gone.keysIn(known.Record), func(key identity.ID) bool {
		line, _ := known.Line(key)
		return addedDespite(line, bars)
	})
	if s.inherits {
		doubted, err := s.addedByFormerDeputies(ctx, all, known.Record)
		if err != nil {
			return err
		}
		hers := s.addressees().among(doubted)
		keys = append(slices.DeleteFunc(hers.keysIn(known.Record), func(key identity.ID) bool { return slices.Contains(keys, key) }), keys...)
		gone = gone.with(hers)
	}
	unnamed := s.addressees().missing(known.Record, false).within(gone)
	e.Houses, e.byName = gone.Links, teamsByName(bars)
	return e.shutOut(ctx, known, append(keys, unnamed.ids()...))
}

// addedDespite reports whether a deputy has added line after each of the bars that are against it.
func addedDespite(line record.Recipient, bars []bar) bool {
	return line.AddedBy != identity.ID{} && !slices.ContainsFunc(bars, func(b bar) bool {
		against := b.person == line.Signer()
		if b.person == (identity.ID{}) {
			against = series.SameHouse(b.house(), entry{Recipient: line}.house())
		}
		return against && !line.Added().After(b.LastRevoked())
	})
}

// pardoned returns [edition.Pardoned] with the teams of those people, which it does not list.
func (s *send) pardoned() Addressees {
	pardoned := s.attempt.Edition.Pardoned
	for _, team := range s.addressees().within(pardoned).Teams {
		pardoned = pardoned.with(Addressees{Links: []string{team.Name}})
	}
	return pardoned
}

// unlisted returns the revocations that Again has overridden in a send of commit 9f0f77b, though its
// [edition.Pardoned] lacks them: those of older versions, and of a house that was a team and is a link, or the reverse.
func (s *send) unlisted(all Series) (overridden []revocation) {
	replaced := all.find(s.Replaces)
	if !s.attempt.Again || s.attempt.Stated != nil || replaced == nil {
		return nil
	}
	_, revoked := all.entries()
	for _, r := range revoked {
		missed := r.in.Number() < replaced.Number() || hasHouse(s.ToLinks, r.Team) || s.addressees().teamAt(r.Link) >= 0
		if missed && r.LastRevoked().Before(record.Claimed(s.attempt.terms().Time)) {
			overridden = append(overridden, r.revocations()...)
		}
	}
	return overridden
}

// carryOver runs after keys are revoked in known. It revokes the same people and houses in the versions whose sends
// had not ended before, which is the series as it was then, and warns of the other versions that are still for them.
func (e Editor) carryOver(ctx context.Context, known *record.Record, before, seen Series, keys []identity.ID) error {
	all, err := e.Series(ctx, known)
	if err != nil {
		return err
	}
	gone := e.behind(all, known, keys)
	err = e.renew(ctx, known, all, keys)
	for _, other := range all.liveBeside(known) {
		if sendEnded(other, slices.Concat(before, all)) {
			e.warnIfStillFor(other, gone)
		} else {
			err = cmp.Or(err, e.revokeInUnfinished(ctx, other, gone)) // one failure must not leave the others undone
		}
	}
	return cmp.Or(err, e.checkUnseen(known, seen, all, keys))
}

// checkUnseen is for a deputy, who has seen a series before her edit. If she was removed meanwhile, all lacks some of
// those versions, and she can't revoke in them. A send that has begun since carries her revocation over by itself.
func (e Editor) checkUnseen(known *record.Record, seen, all Series, keys []identity.ID) error {
	for _, other := range seen.liveBeside(known) {
		switch {
		case all.find(other.ID) != nil:
		case sendEnded(other, seen):
			e.warnIfStillFor(other, e.behind(seen, known, keys))
		default:
			return fault.WithHint(fmt.Errorf("the revocation is in effect in delivery %s, but may not be in its new version %s: you are no longer a deputy of its sender", known.ID.Short(), other.ID.Short()),
				"ask the sender to revoke them there")
		}
	}
	return nil
}

// renew revokes once more those of keys that known had revoked already, if an `add` to another version has let them back.
func (e Editor) renew(ctx context.Context, known *record.Record, all Series, keys []identity.ID) error {
	var lifted []identity.ID
	holding := all.bars()
	for _, b := range (Series{known}).bars() {
		meant := slices.Contains(keys, b.ID) || slices.Contains(keys, b.Owner)
		if b.person == (identity.ID{}) {
			meant = meant && e.meansHouse(b.Recipient)
		}
		holds := func(other bar) bool { return other.revocation() == b.revocation() && other.person == b.person }
		if meant && !slices.ContainsFunc(holding, holds) {
			lifted = append(lifted, b.ID)
		}
	}
	if lifted == nil {
		return nil
	} else if known.Ended() {
		return fault.WithHint(fmt.Errorf("delivery %s is %s, so its revocation can't outrank a later `baton add` to another version", known.ID.Short(), known.State),
			"revoke them in a version that has not ended, or name the next version's recipients")
	}
	now, err := e.editable(ctx, known.ID)
	if err != nil {
		return err
	}
	return e.revoke(ctx, now.Record, now.open.NextSeq, slices.Compact(lifted))
}

// behind returns the people whom keys stand for in known, as To, and as Links the houses that have no other key there.
// A house counts only if it is meant.
func (e Editor) behind(all Series, known *record.Record, keys []identity.ID) (gone Addressees) {
	for _, key := range keys {
		for _, line := range known.Lines(key) {
			if line.Signer() != (identity.ID{}) && !slices.ContainsFunc(known.Lines(line.Signer()), spared(keys)) {
				gone.To = append(gone.To, line.Signer())
			}
			house := entry{Recipient: line}.house()
			stays := func(other record.Recipient) bool {
				return entry{Recipient: other}.house() == house && spared(keys)(other)
			}
			if e.meansHouse(line) && !slices.Contains(gone.Links, house) && !slices.ContainsFunc(known.Recipients, stays) {
				gone.To, gone.Links = append(gone.To, all.ownersOf(house)...), append(gone.Links, house)
			}
		}
	}
	return gone
}

// meansHouse reports whether revoking a line is also aimed at its link or team.
func (e Editor) meansHouse(line record.Recipient) bool {
	return line.Link != "" && !hasHouse(e.staffed, line.Link) || hasHouse(e.Houses, line.Team)
}

// spared reports whether a line still stands once keys are revoked.
func spared(keys []identity.ID) func(record.Recipient) bool {
	return func(line record.Recipient) bool {
		return !line.Revoked && !slices.Contains(keys, line.ID) && !slices.Contains(keys, line.Owner)
	}
}

// sendEnded reports whether the send of a version has taken its last step, the mark in the version that it replaces.
// A deputy who can't read that version goes by the handoff.
func sendEnded(version *record.Record, all Series) bool {
	if replaced := all.find(version.Replaces()); replaced != nil {
		return slices.Contains(replaced.Successors, version.ID)
	}
	return version.Certificate != nil
}

func (e Editor) revokeInUnfinished(ctx context.Context, version *record.Record, gone Addressees) error {
	known, err := e.editable(ctx, version.ID)
	if err != nil || known.Ended() {
		return err
	}
	keys := gone.keysIn(known.Record)
	if known.Certificate == nil && !slices.ContainsFunc(known.Recipients, func(line record.Recipient) bool { return line.NamedAt() == recipientsSeq }) {
		keys = append(keys, gone.To...) // the send may be about to name them
	}
	e.Houses = gone.Links
	if err := e.shutOut(ctx, known, keys); err != nil {
		return fault.WithHint(fmt.Errorf("the revocation is not in effect in version %d, delivery %s: %w", known.Number(), known.ID.Short(), err), "run the same command again")
	} else if len(keys) > 0 {
		e.Progress.Warn(fmt.Sprintf("the send of version %d, delivery %s, had not ended, so the revocation holds there too", known.Number(), known.ID.Short()))
	}
	return nil
}

func (e Editor) warnIfStillFor(version *record.Record, gone Addressees) {
	var still Addressees
	standing, _ := Series{version}.entries()
	for _, n := range standing {
		if hasHouse(gone.Links, n.house()) {
			still = still.with(Addressees{Links: []string{n.house()}})
		} else if slices.Contains(gone.To, n.Signer()) && !slices.Contains(still.To, n.Signer()) {
			still.To = append(still.To, n.Signer())
		}
	}
	if !still.empty() {
		e.Progress.Warn(fmt.Sprintf("version %d of this package, delivery %s, is still for %s; revoke them there too", version.Number(), version.ID.Short(), still.describe(e.Home)))
	}
}
