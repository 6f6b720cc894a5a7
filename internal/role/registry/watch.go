package registry

import (
	"context"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
)

func (s *Service) watch(ctx context.Context, from identity.ID, request wire.WatchRequest) (wire.WatchReply, error) {
	if news, wait := s.heard(from, request); wait > 0 {
		select {
		case <-news:
		case <-time.After(wait):
		case <-ctx.Done():
			return wire.WatchReply{}, ctx.Err()
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	_, isRelay := s.members[from]
	if !isRelay && !s.ledger.Covers(request.From) && !s.strangers.AllowN(time.Now(), len(s.members)) {
		return wire.WatchReply{}, wire.Busy.Refuse("too many callers ask for the whole roster")
	}
	reply := wire.WatchReply{
		At: s.ledger.Cursor(), Settled: s.warmUp <= 0 && !s.suspicion,
		CheckIn:  !s.current(from, request.Boot, sourceOf(ctx)),
		Interval: s.pace().CheckIn, Backlog: s.backlog, Time: time.Now().Unix(),
	}
	reply.Delta, reply.Released = s.ledger.Since(request.From)
	if !isRelay {
		reply.Released = nil
	}
	s.metrics.polls.Inc()
	return reply, nil
}

// heard takes a poll as a sign of life, and returns how long to hold it.
func (s *Service) heard(from identity.ID, request wire.WatchRequest) (news <-chan struct{}, wait time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if m := s.members[from]; m != nil && !m.failing && s.ledger.View()[from].Boot == request.Boot {
		m.silence = 0
	}
	at := s.ledger.Cursor()
	if !request.Wait || request.From.Epoch != at.Epoch || request.From.Version < s.published {
		return nil, 0
	}
	return s.news, s.pace().CheckIn
}

// pushLoop wakes the held polls when there is news, at the network's pace. On a
// network so large that this is no sooner than polls end anyway, it leaves them
// to end one by one.
func (s *Service) pushLoop(ctx context.Context) {
	for {
		select {
		case <-s.changed:
		case <-ctx.Done():
			return
		}
		if !pause(ctx, s.push().Push) {
			return
		}
	}
}

func (s *Service) push() roster.Pace {
	s.mu.Lock()
	defer s.mu.Unlock()
	pace := s.pace()
	if version := s.ledger.Cursor().Version; version != s.published && pace.Push < pace.CheckIn {
		close(s.news)
		s.published, s.news = version, make(chan struct{})
	}
	return pace
}
