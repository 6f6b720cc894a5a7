package swarm

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/mech/progress"
	"baton/internal/mech/transport"
)

const (
	pollWait  = 10 * time.Second
	pollSlack = 10 * time.Second // for the connection and the round trip
	// A busy peer's news comes in batches, and a peer can't make the relay spin.
	pollsPerSecond, pollBurst = 200, 8

	leastBackoff, mostBackoff = 25 * time.Millisecond, 2 * time.Second
)

var errStranger = errors.New("the peer is not on the roster")

type sourceKey struct {
	delivery delivery.ID
	peer     identity.ID
}

// A source is one peer's part in one delivery.
type source struct {
	charge  // of the job that it first served
	key     sourceKey
	peer    network.Peer
	link    *link
	offers  map[*job]*offer
	peeking bool
	stale   bool               // the next poll must be answered at once
	restart context.CancelFunc // ends the running poll, or the wait for work
}

// An offer is what a peer last said that it has of a lot.
type offer struct {
	rows   delivery.RowSet
	signed bool // so there is nothing more to ask
	closed bool // it has not reserved the lot, or refuses pushes
}

func (o *offer) wants(row int) bool { return !o.closed && !o.rows.Has(row) }

func (src *source) refresh() {
	src.stale = true
	if src.restart != nil {
		src.restart()
	}
}

// doubt forgets what the peer said, and asks it again.
func (src *source) doubt() {
	for _, o := range src.offers {
		*o = offer{}
	}
	src.refresh()
}

func (s *Swarm) join(j *job, peer network.Peer) {
	key := sourceKey{j.id, peer.ID}
	src := s.sources[key]
	if len(j.sources) >= wire.MaxPeers || src == nil && !j.fits(s.sourceSlots, 1) {
		return
	}
	if src == nil {
		if s.links[peer.ID] == nil {
			s.links[peer.ID] = newLink()
		}
		src = &source{charge: j.charge, key: key, peer: peer, link: s.links[peer.ID], offers: map[*job]*offer{}}
		src.link.sources++
		s.sources[key] = src
		src.add(s.sourceSlots, 1)
		s.start(func(ctx context.Context) { s.follow(ctx, src) })
	}
	if src.offers[j] == nil {
		src.offers[j] = &offer{}
		j.sources = append(j.sources, src)
		src.refresh()
		if j.priority == wire.Handoff {
			s.warm(src)
		}
	}
}

// leave takes some sources off a job. One that is left with no job ends by
// itself, after its running poll, which keeps the connection usable.
func (s *Swarm) leave(j *job, which func(*source) bool) {
	j.sources = slices.DeleteFunc(j.sources, func(src *source) bool {
		if !which(src) {
			return false
		}
		delete(src.offers, j)
		return true
	})
}

// follow keeps a source's offers current, until it has no job.
func (s *Swarm) follow(ctx context.Context, src *source) {
	pace := rate.NewLimiter(pollsPerSecond, pollBurst)
	request := wire.HavesRequest{Delivery: src.key.delivery, Wait: pollWait}
	backoff, cost := leastBackoff, 1
	for pace.WaitN(ctx, cost) == nil {
		pollCtx, cancel := context.WithTimeout(ctx, pollWait+pollSlack)
		if !s.prepare(src, &request, cancel) {
			cancel()
			return
		}
		if request.Lots.Len() == 0 {
			<-pollCtx.Done()
			cancel()
			continue
		}
		reply, err := s.poll(pollCtx, src, request)
		restarted := errors.Is(pollCtx.Err(), context.Canceled)
		cancel()
		if cost = 1; err == nil {
			if !s.learn(src, request.Lots, reply) && request.After != 0 {
				cost = pollBurst
			}
			request.Boot, request.After, backoff = reply.Boot, reply.Version, leastBackoff
		} else if !restarted {
			s.pollFailed(src, err)
			_ = progress.Sleep(ctx, backoff)
			backoff = min(2*backoff, mostBackoff)
		}
	}
}

// prepare fills in the next poll. It reports false after it has retired src.
func (s *Swarm) prepare(src *source, request *wire.HavesRequest, cancel context.CancelFunc) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(src.offers) == 0 {
		delete(s.sources, src.key)
		src.add(s.sourceSlots, -1)
		if src.link.sources--; src.link.sources == 0 {
			delete(s.links, src.peer.ID)
		}
		return false
	}
	var open []int
	for j, o := range src.offers {
		if !o.signed {
			open = append(open, j.lot.Index())
		}
	}
	if src.stale {
		request.After = 0
	}
	request.Lots, src.stale, src.restart = delivery.Lots(open...), false, cancel
	return true
}

func (s *Swarm) poll(ctx context.Context, src *source, request wire.HavesRequest) (wire.HavesReply, error) {
	peer, ok := s.Locate(ctx, src.peer) // only this goroutine writes src.peer
	if !ok {
		return wire.HavesReply{}, errStranger
	}
	s.mu.Lock()
	src.peer.Addr = peer.Addr
	s.mu.Unlock()
	return transport.Do(ctx, s.Client, peer, wire.Haves, request)
}

// peek asks a job's other peers for their rows at once, since their polls gather
// news for seconds. The lock is held.
func (s *Swarm) peek(j *job, but *source) {
	for _, src := range j.sources {
		if src == but || src.peeking {
			continue
		}
		src.peeking = true
		peer, request := src.peer, wire.HavesRequest{Delivery: j.id, Lots: delivery.Lots(j.lot.Index())}
		s.start(func(ctx context.Context) {
			reply, _ := s.ask(ctx, peer, request) // the poll deals with a peer that fails
			s.mu.Lock()
			defer s.mu.Unlock()
			if src.peeking = false; len(reply.Filling) == 1 && src.offers[j] != nil {
				src.offers[j].rows = src.offers[j].rows.Union(reply.Filling[0].Rows)
			}
		})
	}
}

// ask makes one call beside a peer's poll.
func (s *Swarm) ask(ctx context.Context, peer network.Peer, request wire.HavesRequest) (wire.HavesReply, error) {
	ctx, cancel := context.WithTimeout(ctx, pollSlack)
	defer cancel()
	peer, ok := s.Locate(ctx, peer)
	if !ok {
		return wire.HavesReply{}, errStranger
	}
	return transport.Do(ctx, s.Client, peer, wire.Haves, request)
}

// learn takes in a reply, and reports whether it held any news.
func (s *Swarm) learn(src *source, asked delivery.LotSet, reply wire.HavesReply) (news bool) {
	filling := make(map[int]delivery.RowSet, len(reply.Filling))
	for _, have := range reply.Filling {
		filling[have.Lot] = have.Rows
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for j, o := range src.offers {
		if index := j.lot.Index(); asked.Has(index) {
			rows, reserved := filling[index]
			now := offer{rows: rows, signed: reply.Signed.Has(index), closed: !reserved}
			if now.signed {
				now.rows = delivery.FirstRows(j.rows)
			}
			news = news || now != *o
			*o = now
		}
	}
	if news {
		s.wake()
	}
	return news
}

func (s *Swarm) pollFailed(src *source, err error) {
	s.Log.Debug("poll failed", "delivery", src.key.delivery.Short(), "relay", src.peer.ID.Short(), "err", err)
	if wire.Released.Has(err) {
		s.Refused(src.key.delivery, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	src.doubt()
}
