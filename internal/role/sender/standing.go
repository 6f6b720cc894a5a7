package sender

import (
	"context"
	"errors"
	"time"

	"baton/internal/core/wire"
	"baton/internal/mech/lookup"
	"baton/internal/mech/quorum"
)

const (
	// A relay that does not answer within this and a few round trips has failed once.
	leastAnswerTime = 1500 * time.Millisecond
	mostSilence     = 15 * time.Second
	// A relay that refuses lots, or was given up, is left alone this long while
	// others can take its place, and for starvedRest when none can.
	fullRest    = 30 * time.Second
	starvedRest = time.Second
	rosterLife  = 30 * time.Second
	// Without any answer for this long, the sender takes its own link to be down.
	cutOffTime = 3 * time.Second
)

// A standing says how far the upload relies on a relay.
type standing struct {
	failures   int       // calls in a row without an answer
	silentFrom time.Time // when the first of them began
	failedAt   time.Time // when the last of them ended
	down       bool      // given up, until it answers again
	distrusted bool      // it signed for what it could not show
	restedAt   time.Time // when it last refused lots or was given up; zero if that is forgiven
	blamed     moment    // when it last let the upload down
	hung       moment    // and when by a put that hung
	nextPut    time.Time
	excluded   bool // from placement
}

// swarmHealth is what the upload knows of the relays as a whole.
type swarmHealth struct {
	calls       int // in flight, beside puts
	clock       moment
	roundTrip   time.Duration // to the farther relays
	pause       time.Duration // see [upload.pollPause]
	lagLimit    time.Duration // beyond which a holder is behind
	answerTimes sample        // of the last calls, less what they asked to wait
	caughtUp    sample        // the lags with which holders got what they owed
	answered    time.Time     // the last answer from any peer: proof that the sender's own link is up
	refreshing  bool
	refreshed   time.Time
	starved     bool  // some lot finds no relay
	refusal     error // the last reason for which a relay fell out
	checked     time.Time
	placed      time.Time
}

// connect gives r a context for the calls of this fill.
func (u *upload) connect(r *relay) { r.calls, r.hangUp = context.WithCancel(u.ctx) }

// answerTime returns how long a small call to r may take. Pieces queue before
// it on a full link, so it grows with the time that they take.
// It doubles with each failure.
func (u *upload) answerTime(r *relay) time.Duration {
	allowed := leastAnswerTime + 4*r.roundTrip + min(u.pace.typical, 10*time.Second)
	if r.roundTrip == 0 {
		allowed = 3*leastAnswerTime + u.pace.typical
	}
	return max(allowed, 3*u.answerTimes.quantile(0.9)) << min(r.failures, 2)
}

// judge notes the outcome of a call to r. A relay is given up only when it fails
// again after some other peer has answered, so that a sleeping laptop or a lost
// link of the sender's own blames nobody.
func (u *upload) judge(r *relay, began time.Time, err error) {
	now := time.Now()
	if err == nil || wire.Busy.Has(err) || wire.Unknown.Has(err) {
		r.failures, u.answered = 0, now
		return
	}
	if r.failures > 0 && began.Before(r.failedAt) {
		return // the same failure, seen by another call
	}
	if r.failures == 0 {
		r.silentFrom = began
	} else if u.answered.After(r.failedAt) && now.Sub(r.silentFrom) >= u.silenceAllowed(err) {
		u.giveUp(r, err)
		return
	}
	r.failures, r.failedAt = r.failures+1, now
	if r.failures > 1 {
		u.blame(r, "it does not answer")
	}
	u.Progress.Wait(err.Error())
}

// silenceAllowed returns how long a relay may fail with err. On a full link the
// sender's own pieces starve some calls, and a silent holder can be replaced
// later at no cost, as long as the upload still runs. Where many are silent, or no
// piece has arrived yet, the link is the likelier cause.
func (u *upload) silenceAllowed(err error) time.Duration {
	if !errors.Is(err, context.DeadlineExceeded) {
		return 0
	}
	if u.pace.typical == 0 || !u.few((*relay).silent) {
		return mostSilence
	}
	return min(u.timeLeft(), mostSilence)
}

// noteRoundTrip takes the time of a call to r on an open connection.
func (u *upload) noteRoundTrip(r *relay, took time.Duration) {
	if r.roundTrip != 0 && took >= r.roundTrip {
		return
	}
	r.roundTrip = max(took, 1)
	var all sample
	for _, r := range u.relays {
		if r.roundTrip > 0 {
			all = append(all, r.roundTrip)
		}
	}
	u.roundTrip = all.quantile(0.8)
}

// giveUp takes all of r's lots from it.
func (u *upload) giveUp(r *relay, why error) {
	for _, h := range r.holdings {
		u.dismiss(h)
	}
	if r.hangUp != nil {
		r.hangUp()
		u.connect(r)
	}
	r.down, r.failures, r.forget = true, 0, nil
	u.rest(r, why)
}

// rest keeps new lots from r for a while.
func (u *upload) rest(r *relay, why error) {
	u.Log.Debug("relay gets no lots for a while", "relay", r.ID.Short(), "down", r.down, "err", why)
	r.restedAt, u.refusal = time.Now(), why
	u.reconsider(r)
}

// reconsider tells the placer whether r may get lots.
func (u *upload) reconsider(r *relay) {
	exclude := r.down || r.distrusted || !r.restedAt.IsZero() || u.behind(r) && !u.starved
	if exclude && !r.excluded {
		u.placer.Exclude(r.ID)
	} else if !exclude && r.excluded {
		u.placer.Readmit(r.ID)
	}
	r.excluded = exclude
}

// checkHealth runs at every tick.
func (u *upload) checkHealth(now time.Time) {
	if now.Unix() != u.checked.Unix() {
		u.Log.Debug("upload", "pieces", u.pieces, "in_flight", len(u.inFlight), "flows", u.pace.Limit, "queued", len(u.queue),
			"piece_time", u.pace.typical, "round_trip", u.roundTrip, "sent_bytes", u.Client.Link().Sent())
	}
	elapsed := min(now.Sub(u.checked), 2*tick)
	if u.checked = now; now.Sub(u.answered) > cutOffTime {
		elapsed = 0
	}
	u.clock += elapsed
	u.pace.update(u.left.Load(), u.timeLeft(), now)
	u.hurryLate(now)
	u.judgeLag(elapsed)
	u.rescueLots()
	rest, life := fullRest, rosterLife
	if u.starved {
		rest, life = starvedRest, starvedRest
	} else if now.Sub(u.answered) > starvedRest {
		life = starvedRest // to learn whether the sender's own link is up
	}
	u.refreshRoster(now, life)
	for _, r := range u.relays {
		if !r.restedAt.IsZero() && now.Sub(r.restedAt) > rest {
			if !r.down {
				r.restedAt = time.Time{}
			} else if u.starved {
				u.revive(r)
			}
		}
		u.reconsider(r)
	}
}

// revive asks a relay that was given up what it holds, and counts that again.
func (u *upload) revive(r *relay) {
	if r.reviving || r.distrusted {
		return
	}
	r.reviving = true
	ctx, peer := u.ctx, r.Peer()
	u.spawn(func() func() error {
		reply, err := u.askHaves(ctx, peer)
		return func() error {
			r.reviving, r.restedAt, u.ledgerChanged = false, time.Now(), true
			if err == nil {
				u.adopt(r, reply)
			}
			return u.checkReleased(err)
		}
	})
}

// refreshRoster fetches the roster if it is older than life.
func (u *upload) refreshRoster(now time.Time, life time.Duration) {
	if u.refreshing || now.Sub(u.refreshed) < life {
		return
	}
	u.refreshing = true
	ctx := u.ctx
	u.spawn(func() func() error {
		relays, err := u.fetchRoster(ctx)
		return func() error {
			u.refreshing, u.refreshed = false, time.Now()
			if err == nil {
				u.answered = u.refreshed
				u.setRoster(relays)
			}
			return nil
		}
	})
}

// checkReleased returns [quorum.ErrReleased] if err proves that the delivery has ended.
func (u *upload) checkReleased(err error) error {
	if _, released := lookup.ReleaseIn(err, u.Home.Network, u.admitted.ID); released {
		return quorum.ErrReleased
	}
	return nil
}
