package recordnode

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/system/wait"
)

const (
	// releaseTurn is how long each node waits for the node before it to lead a release that is due.
	releaseTurn = 150 * time.Millisecond
	// firstRetry is the first pause before a release is tried again. It doubles up to Timers.Gossip while the
	// other nodes don't find the release due.
	firstRetry = 50 * time.Millisecond
	// maxReleasing bounds the releases that a node leads at once.
	maxReleasing = 32
)

var (
	errNotDue     = wire.Busy.Refuse("the release is not due here")
	errNoPreVotes = wire.Forbidden.Refuse("a vote to release needs a quorum's word that it is due")
)

// A timer is when the node next looks at a delivery's release.
type timer struct {
	at    time.Duration // record.Never while it is looking
	retry time.Duration
}

// schedule needs l.mu.
func (l *liveTable) schedule(id delivery.ID, at time.Duration) {
	if at == record.Never {
		delete(l.timers, id)
		return
	}
	l.timers[id] = &timer{at: at, retry: firstRetry}
	l.wakeBy(at)
}

// wakeBy needs l.mu.
func (l *liveTable) wakeBy(at time.Duration) {
	if at < l.next {
		l.next = at
		l.news.Raise()
	}
}

// due returns the deliveries to look at, and how long it is until the next. Each must be passed to
// [liveTable.again] afterwards.
func (l *liveTable) due() (ids []delivery.ID, pause time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.clock.now()
	l.next = record.Never
	for id, t := range l.timers {
		if t.at <= now {
			ids, t.at = append(ids, id), record.Never
		}
		l.next = min(l.next, t.at)
	}
	return ids, l.next - now
}

// again sets the next look at a delivery, unless a change has set it meanwhile.
func (l *liveTable) again(id delivery.ID, longest time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if t := l.timers[id]; t != nil && t.at == record.Never {
		t.at, t.retry = l.clock.now()+t.retry, min(2*t.retry, longest)
		l.wakeBy(t.at)
	}
}

// releaseLoop leads the release of each delivery that falls due, until ctx ends.
func (n *node) releaseLoop(ctx context.Context) {
	var group errgroup.Group
	group.SetLimit(maxReleasing)
	defer func() { _ = group.Wait() }()
	for {
		ids, pause := n.live.due()
		since := time.Now()
		slices.SortFunc(ids, func(a, b delivery.ID) int { return n.turn(a) - n.turn(b) })
		for _, id := range ids {
			group.Go(func() error {
				defer n.live.again(id, max(n.net.Timers.Gossip, tick))
				if wait.Sleep(ctx, time.Duration(n.turn(id))*releaseTurn-time.Since(since)) == nil {
					if err := n.release(ctx, id); err != nil {
						n.log.Debug("no release yet", "delivery", id.Short(), "err", err)
					}
				}
				return nil
			})
		}
		select {
		case <-n.live.news:
		case <-time.After(pause - time.Since(since)):
		case <-ctx.Done():
			return
		}
	}
}

// turn returns how many nodes come before this one in leading a release.
func (n *node) turn(id delivery.ID) int {
	own, nodes := n.place()
	return (own + int(id[0])) % nodes
}

// place returns the node's index among the record nodes, and their number.
func (n *node) place() (own, nodes int) {
	records := n.now().Records
	return max(slices.IndexFunc(records, func(p network.Peer) bool { return p.ID == n.key.ID() }), 0), len(records)
}

func (n *node) release(ctx context.Context, id delivery.ID) error {
	rs, err := n.withRepaid(n.store.replicaState(id))
	if rs.Epoch = n.now().Epoch; err != nil || rs.Set.Summary().Release.Check(n.net, id) == nil {
		return err
	}
	now := n.store.clock.now()
	if _, due := n.live.judged(rs).Due(now); due {
		return n.quorum.Release(ctx, id)
	} else if n.live.judged(rs).Expiring(now) {
		return n.quorum.Expire(ctx, id)
	}
	if len(rs.Lapse(now).Open) == len(rs.Open) {
		return nil
	}
	return n.store.update(ctx, func(t *txn) error {
		return t.edit(id, func(rs record.ReplicaState) (record.ReplicaState, error) { return rs.Lapse(t.now), nil })
	})
}

// voteRelease decides within the commit, so no vote for a promise can slip in
// between the decision and the node's signature.
func (n *node) voteRelease(ctx context.Context, _ identity.ID, request wire.ReleaseRequest) (wire.Votes, error) {
	id, tenure := request.Delivery, n.tenure.Load()
	rs, err := n.withRepaid(n.store.replicaState(id))
	if err != nil {
		return wire.Votes{}, err
	}
	if rs.Epoch = tenure.net.Epoch; rs.ReleaseVote() == nil {
		if _, due := n.live.judged(rs).Due(n.store.clock.now()); !due {
			return wire.Votes{}, errNotDue
		}
	}
	due := statement.Due{Delivery: id, Epoch: tenure.net.Epoch}
	if !request.Vote {
		return wire.Votes{Votes: []signed.Message{signed.Sign(n.key, n.net.ID, due)}}, nil
	}
	if rs.ReleaseVote() == nil {
		preVotes, err := request.PreVotes.Check(n.net)
		if err != nil || preVotes.Says() != due {
			if preVotes = nil; !rs.Set.Seconded(due.Epoch) {
				return wire.Votes{}, errNoPreVotes
			}
		}
		repaid := rs.Repaid
		err = n.store.update(ctx, func(t *txn) error {
			return t.edit(id, func(rs record.ReplicaState) (record.ReplicaState, error) {
				if rs.Epoch, rs.Repaid = tenure.net.Epoch, repaid; !tenure.open() || !tenure.isReady() { // the vote would spread by merges
					return rs, errClosed
				}
				if rs, ok := n.live.judged(rs).Release(n.key, t.now); ok {
					rs.PreVotes = preVotes
					return rs, nil
				}
				return rs, errNotDue
			})
		})
		if err == nil {
			rs, err = n.store.replicaState(id)
		}
		if rs.Epoch = tenure.net.Epoch; err != nil {
			return wire.Votes{}, err
		}
	}
	return wire.Votes{Votes: []signed.Message{*rs.ReleaseVote()}}, nil
}

// widenings returns a delivery's widenings to any member. They reveal no more than the offer, which relays show each other.
func (n *node) widenings(_ context.Context, from identity.ID, id delivery.ID) (codec.List[signed.Message], error) {
	if err := n.checkInvited(from); err != nil {
		return nil, err
	}
	rs, err := n.store.replicaState(id)
	if err != nil || rs.Set.Len() == 0 {
		return nil, err
	}
	return rs.Set.Record().Widenings, nil
}
