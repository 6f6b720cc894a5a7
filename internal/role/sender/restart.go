package sender

// A send restarts when it gives up an unfinished upload of its own for a new delivery. The new delivery then keeps
// the terms of that upload, as `expire` and `widen` have left them.

import (
	"cmp"
	"context"

	"baton/internal/core/record"
)

// isCancelled reports whether the send cancels p, which it does only to its own unfinished uploads.
func (p passed) isCancelled() bool {
	return (p.why == otherBytes || p.why == unborrowed) && p.State == record.Uploading
}

// restarts reports whether a new delivery takes the place of the command's last one.
func (s *send) restarts() bool {
	p := s.last
	if p == nil || p.Certificate != nil {
		return false
	}
	dropped := p.State == record.Expired || p.why == givenUp
	return p.isCancelled() || p.attempt.GaveWay || dropped && (p.sameListing || p.attempt.Choice == s.choice())
}

// standsInFor returns the upload whose place a new version takes, if the command names the recipients and the upload
// failed only for what it borrows. Whoever was revoked during it counts as revoked during the new upload: the command
// is not refused for them, and [send.followSeries] shuts them out. It returns nil otherwise, or if nobody is left.
func (s *send) standsInFor() *passed {
	p := s.last
	if s.inherits || p == nil || p.why != unborrowed || s.versions.find(p.ID) == nil || p.attempt.Stated == nil { // commit 9f0f77b noted no [edition.Seen]
		return nil
	}
	if to := s.addressees(); to.without(to.within(s.versions.barred(p.attempt.Edition.Seen...))).empty() {
		return nil
	}
	return p
}

// keepTerms gives a restart each term of the last delivery, unless the command now asks for another than it did then.
func (s *send) keepTerms() {
	if !s.restarts() {
		return
	}
	s.asked = cmp.Or(s.asked, new(s.terms()))
	s.setTerms(*s.asked)
	now, then, amended := s.termsFor(s.last.attempt), s.last.attempt.asked(), s.keptAmendments()
	if now.Holders.Key() == then.Holders.Key() {
		if len(s.last.Holders.Regions) > 0 { // else commit 9f0f77b may have dropped an inherited list
			s.Holders.Regions = s.last.Holders.Regions
		}
		if len(s.last.Holders.Volunteers) > 0 {
			s.Holders.Volunteers = s.last.Holders.Volunteers
		}
	}
	s.asked.Expires, s.asked.Keep = longerExpiry(s.Expires, now.Expires), max(s.Keep, now.Keep) // an inherited period only grows
	s.Expires, s.Keep = s.asked.Expires, s.asked.Keep
	if amended.Expires {
		s.Expires = s.last.Expires
	}
	if amended.Keep {
		s.Keep = s.last.Keep
	}
	s.badLoans = max(s.badLoans, s.last.attempt.BadLoans)
}

// keptAmendments returns the periods that a restart takes from an `expire` of the last delivery.
func (s *send) keptAmendments() record.Amended {
	if !s.restarts() {
		return record.Amended{}
	}
	command := s.Options
	command.setTerms(*s.asked)
	now, then, amended := command.termsFor(s.last.attempt), s.last.attempt.asked(), s.last.attempt.amended(s.last.Record)
	return record.Amended{Expires: amended.Expires && now.Expires == then.Expires, Keep: amended.Keep && now.Keep == then.Keep}
}

// giveWay cancels an unfinished upload. Its journal says so first, so that a rerun can tell that from a cancel by
// the user, after which nothing is kept.
func (s *send) giveWay(ctx context.Context, p *passed) (err error) {
	p.attempt.GaveWay, p.attempt.BadLoans = true, max(p.attempt.BadLoans, s.badLoans)
	if err := p.attempt.save(s.Home.Disk); err != nil {
		return err
	} else if err := s.editor().Cancel(ctx, p.ID); err != nil {
		return err
	}
	p.Record, err = s.editor().own(ctx, p.ID) // it may have been edited while the source was read
	return err
}

// stopGivingWay undoes the note of a [send.giveWay] whose cancel has failed, since the upload goes on after all.
func (s *send) stopGivingWay() error {
	if !s.attempt.GaveWay {
		return nil
	}
	s.attempt.GaveWay = false
	return s.journal.save(s.attempt)
}

// settleTerms is [send.keepTerms] just before the offer, and tells the user what differs from the command.
func (s *send) settleTerms() {
	if s.keepTerms(); s.restarts() && !s.terms().equal(*s.asked) {
		s.Progress.Warn("the new delivery keeps the terms of delivery " + s.last.ID.Short() + ": " + s.terms().describe())
	}
}
