package sender

// This file holds all that is special to a send by an upload link. The link gives the send its recipients and its
// terms, and takes the place of the sender's invite.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/roster"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/remote/follow"
	"baton/internal/remote/quorum"
	"baton/internal/system/disk"
	"baton/internal/system/progress"
	"baton/internal/system/wait"
)

// An uploadLink is the upload link that a send uses, in the state that it had when the send began.
type uploadLink struct {
	record.Filing
	key *identity.Key
}

func unusableFor(why error) error {
	if why == nil {
		return nil
	}
	return withLinkHint(fault.NotFound.Errorf("the link can't be used: %s", strings.TrimPrefix(why.Error(), record.ErrConflict.Error()+": ")))
}

// errSpentOn says that the link is used up. It names the delivery, since a user whose send was interrupted may not
// know that it went through.
func errSpentOn(id delivery.ID) error {
	return fault.WithHint(fault.NotFound.Errorf("the link is spent: it has handed off its one delivery, %s", id.Short()),
		"`baton status "+id.Short()+"` shows whether that has arrived; to send more, ask for a new link")
}

func withLinkHint(err error) error {
	if !fault.NotFound.Has(err) {
		return err
	}
	return fault.WithHint(err, "ask whoever gave you the link for a new one")
}

// LookAt returns the state of an upload link, without using the link.
func LookAt(ctx context.Context, records *quorum.Client, tracker *progress.Tracker, id delivery.ID, key *identity.Key) (wire.Filed, error) {
	filed, err := progress.Await(ctx, tracker, func() (wire.Filed, error) { return records.Filing(ctx, id, key) })
	return filed, withLinkHint(err)
}

// ByLink makes o a send by an upload link, without using the link yet. It refuses recipients and terms in o that
// differ from the link's. Zero Copies, zero Expires and KeepByDefault count as not set.
func (o *Options) ByLink(filing record.Filing, key *identity.Key) error {
	terms := filing.Terms()
	to := Addressees{To: terms.Recipients()}
	if len(terms.Team) > 0 {
		to = Addressees{Teams: []Team{{statement.RequestTeam, terms.Recipients()}}}
	}
	if !o.addressees().without(to).empty() {
		return fault.WithHint(fault.Usage.Errorf("an upload link sends to whoever made it, and to nobody else"), "name no recipients")
	}
	if cmp.Or(o.Copies, terms.Copies) != terms.Copies || cmp.Or(o.Expires, terms.Expires) != terms.Expires ||
		!o.KeepByDefault && o.Keep != terms.Keep || !o.Holders.IsZero() && o.Holders.Sorted().Key() != terms.Holders.Key() {
		return fault.WithHint(fault.Usage.Errorf("an upload link fixes the copies and the terms of its delivery"), "leave out --copies, --expires, --keep, --regions and --volunteers")
	}
	o.To, o.Teams, o.link = to.To, to.Teams, &uploadLink{filing, key}
	o.Copies, o.Expires, o.Keep, o.Holders = terms.Copies, terms.Expires, terms.Keep, terms.Holders
	return nil
}

// TakeLink makes the home the owner of the send's upload link, unless the link does not allow these files.
func TakeLink(ctx context.Context, opts Options) error {
	s, err := newCheck(opts, nil)
	if err != nil {
		return err
	}
	defer s.closeSource()
	owns := s.link.Owner() == s.Home.Key.ID()
	if !owns {
		s.Progress.Phase(scanningPhase, 0)
		if s.source, err = s.scanSource(ctx, func(string) {}); err != nil { // the send's own scan warns
			return err
		} else if _, err := s.checkLink(ctx); err != nil {
			return err
		} else if err := s.Progress.Retry(ctx, func() error { return s.Client.CheckWayForLink(ctx, s.Holders) }); err != nil {
			return err
		}
	}
	s.Progress.Phase("claiming the link", 0) // even if the home owns it, since an interrupted run may have told too few nodes
	err = s.claim(ctx)
	if owns && fault.NotFound.Has(err) { // an earlier delivery may still be finished or reported
		return nil
	}
	return withLinkHint(err)
}

// holdLink takes and locks the send's upload link, if it has one. Until unlock, no other send in the home can use
// the link, which would cancel this send's upload.
func holdLink(ctx context.Context, opts Options) (unlock func(), err error) {
	if opts.link == nil {
		return func() {}, nil
	} else if err := TakeLink(ctx, opts); err != nil {
		return nil, err
	}
	return disk.Lock(filepath.Join(opts.Home.Dir, "request-"+opts.link.ID().Short()+".lock"), "a send by this upload link")
}

// checkLink returns why the send's link allows no new delivery of the source.
func (s *send) checkLink(ctx context.Context) (wire.Filed, error) {
	terms := s.link.Terms()
	if terms.By == s.Home.Key.ID() {
		return wire.Filed{}, fault.WithHint(fault.Usage.Errorf("that is your own upload link, and using it would lock out the house that it is for"), "pass it on")
	}
	filed, err := s.usableLink(ctx)
	files := s.source.Listing()
	if err := cmp.Or(err, terms.CheckSize(files.ContentBytes())); err != nil {
		return filed, err
	}
	g, err := s.planOn(roster.New(nil), int64(len(files.Encode())), files.ContentBytes())
	if err != nil {
		return filed, err
	}
	return filed, s.checkQuota(g)
}

// usableLink is checkLink without the checks that depend on the files or on who made the link.
func (s *send) usableLink(ctx context.Context) (wire.Filed, error) {
	filed, err := LookAt(ctx, s.records, s.Progress, s.link.ID(), s.link.key)
	if err != nil {
		return filed, err
	} else if filed.Spent != (delivery.ID{}) {
		return filed, errSpentOn(filed.Spent)
	}
	return filed, unusableFor(filed.Filing.Allows(s.Home.Key.ID(), s.editor().nodesTime(ctx)))
}

// membership returns the proof of membership with which a new offer is admitted. An upload link allows one upload
// at a time, so membership first cancels the link's unfinished uploads.
func (s *send) membership(ctx context.Context) (network.Membership, error) {
	if s.link == nil {
		return s.Home.Member.Unnamed(), nil
	}
	filed, err := s.checkLink(ctx)
	for i := 0; err == nil && i < len(filed.Uploads); i++ {
		err = s.giveUp(ctx, filed.Uploads[i])
	}
	s.passed = nil // the earlier uploads are all cancelled now
	return s.link.Use(s.Home.Network, s.link.key, s.Home.Key.ID()), err
}

func (s *send) giveUp(ctx context.Context, id delivery.ID) error {
	known, err := s.readOf(ctx, id)
	if known != nil && known.Certificate != nil {
		return errSpentOn(id)
	} else if known == nil || known.State != record.Uploading {
		return err
	}
	s.Progress.Warn("the link has an unfinished upload, delivery " + id.Short() + ", that this send can't go on with; cancelling it, and starting a new one")
	return s.editor().Cancel(ctx, id)
}

// explainByLink adds the cause to a failure, if the cause may be the send's upload link. Once a link is no longer
// usable, the record nodes may refuse any step: the roster, the offer or the handoff.
func (s *send) explainByLink(ctx context.Context, failure error) error {
	if s.link != nil && ctx.Err() == nil && fault.ClassOf(failure) == fault.Other {
		if _, why := s.usableLink(ctx); fault.NotFound.Has(why) && errors.Is(failure, follow.ErrOutsider) {
			return why
		} else if fault.NotFound.Has(why) {
			return fmt.Errorf("%w\n%s", why, failure.Error())
		}
	}
	return failure
}

// reachable returns the addressees in to whom the send must name. A send by an upload link can't choose others, so
// it leaves out the maker's colleagues who are withdrawn or have never joined, and passes each reason to warn.
func (s *send) reachable(ctx context.Context, to Addressees, warn func(string)) (kept Addressees, _ error) {
	if s.link == nil {
		return to, nil
	}
	for _, p := range to.people() {
		_, err := progress.Await(ctx, s.Progress, func() (quorum.User, error) { return s.user(ctx, p.id) })
		if fault.NotFound.Has(err) && p.id != s.link.Terms().By {
			warn("a colleague of the link's maker is left out, since " + err.Error())
		} else if kept.add(p); err != nil {
			return kept, err
		}
	}
	return kept, nil
}

// mostReclaims bounds the repeats in [send.user], so that a refusal with another cause ends the send.
const mostReclaims = 8

// user looks someone up. The record nodes answer a link's owner only once they have its claim. A liar and a node
// that has missed the claim are enough for a refusal, so the claim is repeated while the link is still usable.
func (s *send) user(ctx context.Context, id identity.ID) (quorum.User, error) {
	for reclaims := 0; ; reclaims++ {
		user, err := s.records.User(ctx, id)
		if s.link == nil || !errors.Is(err, quorum.ErrRefused) || reclaims == mostReclaims {
			return user, err
		}
		_, why := s.usableLink(ctx)
		if why == nil {
			why = cmp.Or(s.claim(ctx), wait.Sleep(ctx, time.Duration(reclaims)*time.Second))
		}
		if fault.NotFound.Has(why) { // [send.explainByLink] names that cause
			return user, err
		} else if why != nil {
			return user, why
		}
	}
}

func (s *send) claim(ctx context.Context) error {
	return s.Progress.Retry(ctx, func() error { return s.records.Claim(ctx, s.link.ID(), s.link.key, nil) })
}

// senderName returns the name that the send's namings show: the link's, or the one in the sender's invite.
func (o *Options) senderName() network.Name {
	if o.link != nil {
		return o.link.Name
	}
	return o.Home.Member.Name
}

// checkEditable refuses to change a delivery that came by an upload link.
func checkEditable(known *record.Record) error {
	if known.Admitted.Requested() != nil {
		return fault.Usage.Errorf("delivery %s was sent by an upload link, which fixes its recipients and its terms", known.ID.Short())
	}
	return nil
}
