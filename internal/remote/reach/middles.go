package reach

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/roster"
	"baton/internal/core/share"
)

// middles is an outbound-only relay's choice of middle relays. Only [Service.Run] uses it.
type middles struct {
	attachments []*attachment // the oldest first
	resting     map[identity.ID]time.Time
	rng         *rand.Rand
}

// keepMiddles attaches to as many middle relays as are lacking, and returns those that work. A middle relay that
// is to be replaced stays until the next works, so that callers always have three.
func (s *Service) keepMiddles(ctx context.Context, agreed roster.Reach) (working [roster.MiddleCount]identity.ID) {
	s.forgetLost()
	var keep, retiring []*attachment
	for _, a := range s.attachments {
		if s.sound(a, agreed) {
			keep = append(keep, a)
		} else {
			retiring = append(retiring, a)
		}
	}
	for len(keep) < roster.MiddleCount {
		middle, found := s.pick()
		if !found {
			break
		}
		keep = append(keep, s.attach(ctx, middle))
	}
	next := working[:0]
	for _, a := range append(keep, retiring...) {
		if len(next) == roster.MiddleCount {
			s.detach(a)
		} else if a.proven.Load() {
			next = append(next, a.middle.ID)
		}
	}
	slices.SortFunc(next, identity.Compare)
	return working
}

// forgetLost drops the attachments that have failed, and avoids their middle relays for a while.
func (s *Service) forgetLost() {
	s.attachments = slices.DeleteFunc(s.attachments, func(a *attachment) bool {
		over := a.over.Load()
		if over {
			s.resting[a.middle.ID] = time.Now().Add(s.follower.Pace().Down)
		}
		return over
	})
	for id, until := range s.resting {
		if time.Now().After(until) {
			delete(s.resting, id)
		}
	}
}

// sound reports whether an attachment needs no successor. If the record nodes don't list the middle relay for this
// relay, it may be letting only the relay's own calls through. While the record nodes are down, every attachment is
// sound, since no successor could be made known.
func (s *Service) sound(a *attachment, agreed roster.Reach) bool {
	now, listed := s.follower.Roster().Get(a.middle.ID)
	unlisted := !slices.Contains(agreed.Middles[:], a.middle.Reach().Main) && time.Since(a.began) > 2*s.follower.Pace().Down
	return !s.follower.Fresh() || listed && now.Reachable() && now.Addr == a.middle.Addr && !unlisted && !a.outgrown() && time.Now().Before(a.retire)
}

// outgrown reports whether the roster has doubled since a was drawn. Without another draw, a
// network's first reachable relays would pass on all calls to its early outbound-only ones.
func (a *attachment) outgrown() bool {
	const few = 16 // this few relays can't overload a middle relay
	return len(a.follower.Roster().Relays()) >= 2*max(a.among, few)
}

// pick prefers the middle relays that the roster names already, since callers know those.
func (s *Service) pick() (roster.Relay, bool) {
	relays := s.follower.Roster()
	entry, _ := relays.Get(s.self.ID)
	named := entry.Reach().Middles
	free := func(r *roster.Relay) bool {
		_, rests := s.resting[r.ID]
		return !rests && !slices.ContainsFunc(s.attachments, func(a *attachment) bool { return a.middle.Volunteer == r.Volunteer })
	}
	middle, found := relays.PickMiddle(&s.self, s.rng, func(r *roster.Relay) bool { return free(r) && slices.Contains(named[:], r.Reach().Main) })
	if found || !s.follower.Fresh() {
		return middle, found
	}
	return relays.PickMiddle(&s.self, s.rng, free)
}

func (s *Service) attach(ctx context.Context, middle roster.Relay) *attachment {
	// If attachments never expired, middle relays that collude would stay while honest ones leave.
	tenure := max(s.node.Network.Timers.Scrub/4, minTenure)
	ctx, stop := context.WithCancel(ctx)
	a := &attachment{
		Service: s, middle: middle, stop: stop, answers: share.NewPool(maxAnswers), among: len(s.follower.Roster().Relays()),
		began: time.Now(), retire: time.Now().Add(tenure/2 + time.Duration(s.rng.Int64N(int64(tenure)))),
	}
	s.attachments = append(s.attachments, a)
	s.tasks.Go(func() {
		defer stop()
		if err := a.run(ctx); ctx.Err() == nil && a.proven.Load() {
			s.log.Info("lost a middle relay", "relay", middle.ID.Short(), "err", err)
		}
		a.over.Store(true)
		s.news.Raise()
	})
	return a
}

// minTenure is much longer than a transfer in a test, at any time scale.
const minTenure = 20 * time.Minute

// detach ends an attachment once every roster has had time to leave it out.
func (s *Service) detach(a *attachment) {
	s.attachments = slices.DeleteFunc(s.attachments, func(other *attachment) bool { return other == a })
	s.resting[a.middle.ID] = time.Now().Add(s.follower.Pace().Down + time.Second)
	time.AfterFunc(s.follower.Pace().Down, a.stop)
}
