package sender

// This file decides what a send does about the earlier deliveries of the same paths to the same people:
//
//   - It goes on with one that is live and has the same files, if the first request was the same.
//   - It is refused if such a delivery had another request, unless it has Again.
//   - Otherwise it makes a new delivery, if revoked.go allows that.
//
// It edits nothing. It cancels only an unfinished upload of its own whose files have changed.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"baton/internal/core/delivery"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/role/sender/encode"
)

// errStartAnew means that the send can't go on with an attempt.
var errStartAnew = errors.New("the earlier attempt can't go on")

const (
	otherBytes    = "has other files: the source has changed"
	givenUp       = "was given up by some record nodes after the sender's long silence"
	scanningPhase = "scanning"
)

// deliver goes on with an earlier delivery, or else makes a new one.
func (s *send) deliver(ctx context.Context) (Result, error) {
	if s.Resume != (delivery.ID{}) {
		if err := s.followResumed(ctx); err != nil {
			return Result{}, err
		}
		if result, finished, err := s.resumeFinished(ctx); finished || err != nil {
			s.unread = true
			return result, err
		}
	}
	s.Progress.Phase(scanningPhase, 0)
	if err := s.firstScan(ctx); err != nil {
		return Result{}, err
	} else if s.serial+len(s.own) > 0 && s.Progress.Snapshot().Phase == scanningPhase { // a head start may have set another phase
		s.Progress.Phase("asking about earlier deliveries", 0)
	}
	s.adoptMoved()
	result, err := s.goOn(ctx)
	if errors.Is(err, errStartAnew) && s.spent != nil { // the same names and sizes have other bytes
		s.unread, s.touched = true, false
		result, _, err = s.awaitCopies(ctx, s.spent, false)
	}
	for errors.Is(err, errStartAnew) {
		if err := s.beginNew(ctx); err != nil {
			return Result{}, err
		}
		result, err = s.handOff(ctx, nil)
		s.Resume = s.attempt.id() // if the send must start anew, Again overrides no revocation in this delivery
	}
	return result, err
}

// goOn resumes or reports the newest earlier delivery that suits the command. It returns errStartAnew if a new
// delivery is needed.
func (s *send) goOn(ctx context.Context) (result Result, err error) {
	err = s.tryEarlier(ctx, func(a *attempt) (err error) {
		if err = s.reopen(a); err == nil {
			result, err = s.resume(ctx)
		}
		return err
	})
	return result, err
}

// tryEarlier calls try with each of the command's earlier attempts, the newest first, until one suits the command.
func (s *send) tryEarlier(ctx context.Context, try func(*attempt) error) error {
	var differs error
	for i, a := range s.own {
		if _, ended := (journalled{id: a.id(), dir: a.dir}).ended(); i > 0 && (ended && (s.last != nil || !a.GaveWay) || a.HandedOff && a.bytes() != s.source.Listing().ContentBytes()) {
			continue // that much shows without the network
		}
		if err := try(a); errors.Is(err, ErrDiffers) && a.id() != s.Resume {
			differs = cmp.Or(differs, err)
		} else if !errors.Is(err, errStartAnew) {
			return err
		}
	}
	if differs != nil {
		return s.withRevoked(ctx, differs)
	}
	return errStartAnew
}

// beginNew offers a new delivery. It cancels no earlier upload until every check that could refuse the new
// delivery has passed.
func (s *send) beginNew(ctx context.Context) error {
	s.keepTerms()
	err := s.checkNew(ctx)
	if err == nil && !s.lookedUp { // otherwise both go on beside the offer
		err = cmp.Or(s.fetched(), s.lookUp(ctx, s.addressees()))
	}
	if err == nil {
		err = s.scanAsNow(ctx)
	}
	if err != nil {
		return err
	}
	return s.offer(ctx)
}

// checkNew returns why the earlier deliveries allow no new delivery, or nil. It settles whom a new version is for.
func (s *send) checkNew(ctx context.Context) error {
	if err := s.beginEdition(ctx); err != nil {
		return err
	} else if err := s.checkRevoked(ctx); err != nil {
		return err
	} else if err := s.checkFiles(); err != nil {
		return err
	}
	return s.choosePages(ctx)
}

// resume goes on with the present attempt, if it is live and has the command's files and request.
func (s *send) resume(ctx context.Context) (Result, error) {
	known, err := s.read(ctx)
	if err != nil {
		return Result{}, err
	}
	s.earlier = known
	e, err := s.newEncoder()
	if err == nil {
		err = s.checkAttempt(ctx, known)
	}
	switch {
	case errors.Is(err, ErrDiffers) && s.touched && !s.attempt.HandedOff: // the same sizes may hide other bytes
		err = cmp.Or(s.compareAll(ctx, e), err)
	case err == nil && known != nil && known.State == record.Uploading && s.patch == nil && !s.mustStay():
		s.unsure = !s.untouched() // the upload goes on while its rows are compared
	case err == nil:
		err = s.matchBytes(ctx, func() error { return s.compareBytes(ctx, e, known) })
	}
	if errors.Is(err, encode.ErrChanged) {
		return Result{}, s.pass(known, otherBytes)
	} else if err != nil {
		return Result{}, err
	}
	if s.attempt.Choice != s.choice() { // other patterns have taken the same files
		if err := s.addPatterns(); err != nil {
			return Result{}, err
		}
		s.attempt.Choice = s.choice()
	}
	if known == nil { // so the delivery is still to be made
		err = s.checkRevoked(ctx)
	} else if checkLive(known) == nil {
		err = cmp.Or(s.checkProtected(ctx, known), s.checkKeys(known), s.warnOfEdits(ctx, known))
	}
	if err == nil {
		err = cmp.Or(s.noteMove(), s.stopGivingWay(), s.leavePassed(ctx, false))
	}
	switch {
	case err != nil:
		return Result{}, err
	case s.attempt.HandedOff:
		return s.repeat(ctx, e, known)
	case known != nil && known.Arrived(): // the run that handed it off ended before it could say so
		result, _, err := s.count(ctx, known)
		return result, err
	case s.Resumed != nil:
		s.Resumed(s.attempt.id())
	}
	return s.handOff(ctx, known)
}

// checkAttempt returns nil if the command can go on with the present attempt, as far as that shows without its bytes.
// known is its record, or nil.
func (s *send) checkAttempt(ctx context.Context, known *record.Record) error {
	a := s.attempt
	s.restoreListing() // for the drives
	if uploading := known != nil && known.State == record.Uploading; uploading || a == s.own[0] {
		if err := s.checkDrives(uploading); err != nil {
			return err
		}
	}
	then, err := s.adoptListing()
	if err != nil {
		return err
	}
	var differs error
	if then != nil {
		differs = s.checkRequest(a, then.Title, then.Note)
	}
	switch {
	case known == nil && a.HandedOff:
		return errStartAnew
	case known == nil: // no relay has signed for anything, and format 1 is no longer admitted
		if then == nil || differs != nil || a.terms().Format == statement.Format1 || a.Edition != nil { // a version is checked anew
			return cmp.Or(s.forgetUnoffered(), errStartAnew)
		}
		return nil
	case !s.Again && known.Arrived() && a.HandedOff && then != nil:
		return s.pass(known, "seems to have the same files, and every recipient has signed for it")
	case s.Again && s.isUnfitForAgain(known), known.Arrived() && (a.HandedOff || then == nil || differs != nil):
		return s.pass(known, "")
	case checkLive(known) != nil && !known.Arrived():
		return s.pass(known, "has ended ("+string(known.State)+")")
	case s.mayBeCancelled(known.ID):
		return s.pass(known, halfCancelled)
	case s.mustStay() && (then == nil || s.isEdited(known)):
		return s.pass(known, "has other files, recipients or terms")
	case then == nil && a.Choice == s.choice():
		return s.pass(known, otherBytes)
	case then == nil && s.choosesAs(a): // its release did not note the patterns, so the source may be unchanged
		return s.pass(known, "has other files, and may have been sent with another --exclude")
	case then == nil:
		return s.pass(known, "has other files, and was sent with another --exclude or choice for links")
	case s.inLeaseExtension(ctx, known):
		return s.pass(known, "has expired, and stays only for a download that may be under way")
	case known.ID == s.Resume && known.Certificate != nil: // the send only counts its copies again
	case s.addressees().missing(known, false).empty() && !slices.ContainsFunc(known.Recipients, func(r record.Recipient) bool { return !r.Revoked }):
		return s.pass(known, "has no recipient left")
	case differs != nil && s.Again && known.ID != s.Resume:
		return s.pass(known, "was sent with other options")
	}
	return differs
}

// isUnfitForAgain reports whether a send with [Options.Again] must make a new delivery: known is handed off, and
// is not what an interrupted run with Again has just made.
func (s *send) isUnfitForAgain(known *record.Record) bool {
	a := s.attempt
	return a.HandedOff || known.Certificate != nil && known.ID != s.Resume && (!a.Again || checkLive(known) != nil)
}

// mustStay reports whether [Options.Again] protects the present attempt, which was begun without it. The send must
// then neither cancel it nor add rows of a source that may have changed.
func (s *send) mustStay() bool { return s.Again && !s.attempt.Again && s.attempt.id() != s.Resume }

// isEdited reports whether known has other recipients than the command names, or other terms than its first request.
func (s *send) isEdited(known *record.Record) bool {
	to := s.addressees()
	return !to.revokedIn(known).empty() || !addresseesOf(known).without(to).empty() || !s.attempt.asked().equal(terms{known.Holders, known.Expires, known.Keep})
}

// inLeaseExtension reports whether known is past its expiry while someone has not signed, so that its data may be
// deleted at any time.
func (s *send) inLeaseExtension(ctx context.Context, known *record.Record) bool {
	return !known.Arrived() && s.editor().pastExpiry(ctx, known)
}

// compareBytes returns [encode.ErrChanged] unless the source gives the attempt's bytes.
func (s *send) compareBytes(ctx context.Context, e *encode.Encoder, known *record.Record) error {
	if !s.attempt.HandedOff {
		return s.compareAll(ctx, e)
	}
	if err := s.journal.forgetRows(); err != nil {
		return err
	}
	return s.matchRoot(ctx, e, known.Certificate.Root)
}

// forgetUnoffered deletes the present attempt, whose offer is not on record.
func (s *send) forgetUnoffered() error {
	defer s.closeJournal()
	if len(s.attempt.Former) > 0 { // the revocations in its former deliveries still count
		return nil
	}
	return s.journal.remove()
}

// A passed is an earlier delivery that the send has passed over, with the reason.
type passed struct {
	*record.Record
	why         string
	attempt     *attempt
	sameListing bool // as the source has now
}

// pass records why the send passes over known, which may be nil, and returns errStartAnew. The user is told
// nothing if why is empty, or if known is an older delivery that is no longer uploading.
func (s *send) pass(known *record.Record, why string) error {
	if known == nil {
		return errStartAnew
	}
	if why == otherBytes && s.mustStay() {
		why = "has other files"
	}
	p, isOlder := &passed{known, why, s.attempt, listingHash(s.listing) == s.attempt.Listing}, slices.Index(s.own, s.attempt) > 0
	if s.last == nil || !isOlder {
		s.last = p
	}
	if why != "" && (!isOlder || known.State == record.Uploading) {
		s.passed = append(s.passed, p)
	}
	return errStartAnew
}

// leavePassed tells the user of the deliveries that the send has passed over, and cancels the unfinished uploads
// whose files have changed. anew says that a new delivery follows.
func (s *send) leavePassed(ctx context.Context, anew bool) error {
	if anew && s.last != nil && !slices.Contains(s.passed, s.last) {
		if text := s.sayAdded("the earlier delivery "+s.last.ID.Short()+" has more recipients; ", s.last); text != "" {
			s.Progress.Warn(text)
		}
	}
	for ; len(s.passed) > 0; s.passed = s.passed[1:] {
		p := s.passed[0]
		cancels := p.isCancelled()
		var next []string
		if cancels {
			next = append(next, "cancelling it")
		}
		if anew {
			next = append(next, "starting a new one")
		}
		if !cancels && checkLive(p.Record) == nil && !p.Arrived() {
			next = append(next, "leaving that until you run `baton cancel "+p.ID.Short()+"`")
		}
		if next == nil {
			continue
		}
		text := fmt.Sprintf("the earlier delivery %s %s; %s", p.ID.Short(), p.why, strings.Join(next, ", and "))
		if anew {
			text += s.sayAdded("; ", p)
		}
		if s.Progress.Warn(text); cancels {
			if err := s.giveWay(ctx, p); err != nil {
				return err
			}
		}
	}
	if anew {
		s.settleTerms()
	}
	return nil
}

// addedTo returns the recipients of known whom the caller has not asked for.
func (s *send) addedTo(known *record.Record) Addressees {
	return addresseesOf(known).without(s.addressees()).without(s.Later)
}

// sayAdded returns lead and a clause that names those who were added to p, or "" if the new delivery lacks nobody.
func (s *send) sayAdded(lead string, p *passed) string {
	added := s.addedTo(p.Record)
	if added.empty() {
		return ""
	}
	return lead + "the new one is not for " + added.describe(s.Home) + " until you run `baton add` again"
}

// warnOfEdits warns where later edits have made known differ from what the command asks for. The edits stay in effect.
func (s *send) warnOfEdits(ctx context.Context, known *record.Record) error {
	warn := func(differs bool, how string) {
		if differs {
			s.Progress.Warn("delivery " + known.ID.Short() + " " + how)
		}
	}
	revoked, first, asked := s.addressees().revokedIn(known), known.Admitted, s.termsFor(s.attempt)
	warn(!revoked.empty(), "is not for "+revoked.describe(s.Home)+", whom you have revoked; `baton add` undoes that")
	added := s.addedTo(known)
	warn(s.Again && !added.empty(), "goes on, and is also for "+added.describe(s.Home)+", added since it began; `baton revoke` undoes that")
	warn(known.Expires != asked.Expires || known.Keep != asked.Keep && known.Keep != first.Keep, "keeps the terms that you have given it since it was sent")
	warn(known.Holders.Key() != asked.Holders.Key(), fmt.Sprintf("is held on %s", known.Holders))
	return s.editor().warnOfWithdrawn(ctx, known, s.addressees())
}
