package sender

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"baton/internal/core/fault"
	"baton/internal/core/record"
	"baton/internal/core/statement"
)

// errStartAnew means that an attempt is over, and a new offer should follow it.
var errStartAnew = errors.New("the earlier attempt can't go on")

const otherBytes = "has other files: the source has changed"

// resume goes on with the attempt of an earlier run, if the source still gives
// the same bytes and the delivery is still live.
func (s *send) resume(ctx context.Context) (Result, error) {
	known, err := s.read(ctx)
	if err != nil {
		return Result{}, err
	}
	s.earlier = known
	s.attempt.Request.settle(known)
	if err := s.checkDrives(known != nil && known.State == record.Uploading); err != nil {
		return Result{}, err
	}
	sameFiles, err := s.adoptListing()
	if err != nil {
		return Result{}, err
	}
	if err := s.checkAttempt(ctx, known, sameFiles); err != nil {
		return Result{}, err
	}
	s.attempt.Choice, s.attempt.Words = s.choice(), s.Words // the attempt is now this command's
	e, err := s.newEncoder()
	if err == nil && known != nil && known.State == record.Uploading && !s.spares(known) {
		s.unsure = !s.untouched()
	} else if err == nil {
		err = s.matchBytes(func() error { return s.compare(ctx, e, known) })
	}
	if errors.Is(err, errChanged) {
		return Result{}, s.startAnew(ctx, known, otherBytes)
	} else if err != nil {
		return Result{}, err
	}
	if err := s.leave(ctx); err != nil {
		return Result{}, err
	}
	if known != nil && checkLive(known) == nil {
		if known, err = s.follow(ctx, known); err != nil {
			return Result{}, err
		} else if s.inOvertime(ctx, known) {
			return Result{}, s.startAnew(ctx, known, "has expired, and stays only for a download that is under way")
		}
	}
	switch {
	case s.attempt.HandedOff:
		return s.repeat(ctx, e, known)
	case known != nil && known.Arrived():
		result, _, err := s.count(ctx, known)
		return result, err
	}
	return s.handOff(ctx, known)
}

// resumeBefore goes back to the delivery that an attempt was to replace, once that attempt is over. The
// source may be as it was again, and whoever was revoked there must not get it anew.
func (s *send) resumeBefore(ctx context.Context) (Result, error) {
	before := s.attempt.Before
	if before == nil || s.Again || s.tookOver || before.Request == nil || !before.Request.isFor(s.addressees()) {
		return Result{}, errStartAnew
	}
	s.attempt, s.unsure = before, false
	if err := s.journal.begin(before); err != nil {
		return Result{}, err
	}
	s.useSource(s.source)
	return s.resume(ctx)
}

// checkAttempt returns nil if the command can go on with the attempt, as far as that shows without its bytes.
func (s *send) checkAttempt(ctx context.Context, known *record.Record, sameFiles bool) error {
	a := s.attempt
	switch {
	case s.Again && (a.HandedOff || s.outlived(known)):
		return errStartAnew
	case known == nil: // no relay has signed for anything, and format 1 is no longer admitted
		if a.HandedOff || a.terms().Format == statement.Format1 || !sameFiles || s.retitled || s.tookOver || !s.offersTheSame() {
			return errStartAnew
		}
		return nil
	case a.HandedOff && known.Arrived() && !s.tookOver:
		return s.startAnew(ctx, known, "")
	case checkLive(known) != nil && (s.tookOver || !known.Arrived()):
		return s.startAnew(ctx, known, "has ended ("+string(known.State)+")")
	case s.mayBeCancelled(known.ID):
		return s.startAnew(ctx, known, halfCancelled)
	case !sameFiles:
		return s.startAnew(ctx, known, otherBytes)
	case s.retitled && s.Again:
		return s.startAnew(ctx, known, "has another title or note")
	case a.HandedOff && s.addressees().without(s.revoked(known)).empty():
		return s.checkRevoked(known)
	case s.addressees().without(s.revoked(known)).empty() && !slices.ContainsFunc(known.Recipients, func(r record.Recipient) bool { return !r.Revoked }):
		return s.startAnew(ctx, known, "has no recipient left")
	}
	if err := s.checkExact(ctx, known); err != nil {
		return err
	}
	why, err := s.unfit(ctx, known)
	if why != "" {
		return s.startAnew(ctx, known, why)
	}
	return err
}

// inOvertime reports whether known still awaits someone, and may be released at any time.
func (s *send) inOvertime(ctx context.Context, known *record.Record) bool {
	return !known.Arrived() && s.editor().pastExpiry(ctx, known)
}

// outlived reports whether known was handed off by a run that ended before it said so, and can't be
// the new delivery that [Options.Again] asks for: that run did not ask for one, or the data is gone.
func (s *send) outlived(known *record.Record) bool {
	return known != nil && known.Certificate != nil && known.ID != s.Resume && (!s.attempt.Again || checkLive(known) != nil)
}

// compare returns errChanged unless the source gives the attempt's bytes.
func (s *send) compare(ctx context.Context, e *encoder, known *record.Record) error {
	if !s.attempt.HandedOff {
		return s.compareAll(ctx, e)
	}
	if err := s.journal.forgetRows(); err != nil {
		return err
	}
	return s.matchRoot(ctx, e, known.Certificate.Root)
}

// startAnew returns errStartAnew if a new delivery may take the place of known, which may be nil,
// and cancels that if it is not handed off. why says what is wrong with it, unless that is plain.
// For an upload that the send spares it returns errOccupied.
func (s *send) startAnew(ctx context.Context, known *record.Record, why string) error {
	if known == nil {
		return errStartAnew
	}
	if err := s.checkRevoked(known); err != nil {
		return err
	}
	if why == "" {
		return errStartAnew
	}
	next := "starting a new one"
	cancels := known.State == record.Uploading && !s.spares(known)
	if cancels {
		next = "cancelling it, and " + next
	} else if checkLive(known) == nil {
		next += ", and leaving that until you run `baton cancel " + known.ID.Short() + "`"
	}
	if added := s.added(known); !added.empty() {
		next += "; the new one is not for " + added.describe(s.Home) + " until you run `baton add` again"
	}
	s.Progress.Warn(fmt.Sprintf("the earlier delivery %s %s; %s", known.ID.Short(), why, next))
	switch {
	case cancels:
		return cmp.Or(s.editor().Cancel(ctx, known.ID), errStartAnew)
	case s.spares(known):
		return errOccupied
	}
	return errStartAnew
}

// added returns those whom known is for, though neither this command nor the last has named them.
func (s *send) added(known *record.Record) (added Addressees) {
	for _, line := range known.Recipients {
		switch {
		case line.Revoked:
		case line.Link != "":
			added.Links = append(added.Links, line.Link)
		default:
			added.add(person{line.ID, line.Team})
		}
	}
	return added.without(s.addressees()).without(s.lastRequest().everyone())
}

// dropEditedOut revokes those whom an edit no longer names, in a delivery that is handed off and can't be changed to suit it.
func (s *send) dropEditedOut(ctx context.Context) error {
	known, dropped := s.earlier, s.lastRequest().everyone().without(s.addressees())
	if dropped.empty() || known == nil || known.Certificate == nil || checkLive(known) != nil || known.Arrived() {
		return nil
	}
	return s.editor().drop(ctx, known.ID, dropped, s.addressees())
}

// checkRevoked keeps a rerun from giving a new delivery to those whom the user has revoked in known.
func (s *send) checkRevoked(known *record.Record) error {
	revoked := s.revoked(known)
	if s.Again || revoked.empty() {
		return nil
	}
	err := s.errRevoked(revoked, known)
	if other, unread := s.isOtherPackage(); unread != nil {
		return unread
	} else if other && s.attempt.HandedOff {
		s.Progress.Warn(err.Error() + "; this is another package, and they get it")
		return nil
	}
	return fault.WithHint(err, revokedHint)
}

const revokedHint = "leave them out, or add --again to send to them after all"

func (s *send) errRevoked(revoked Addressees, known *record.Record) error {
	return fmt.Errorf("you have revoked %s in delivery %s, which this command made before", revoked.describe(s.Home), known.ID.Short())
}
