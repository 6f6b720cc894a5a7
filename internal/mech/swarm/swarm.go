// Package swarm moves pieces between a lot's holders. The holder that gets a piece
// from the sender pushes it on to the others. Whatever is still missing is pulled:
// the swarm follows its peers' have-lists with one long poll for each delivery and
// peer, takes the rarest pieces first, and moves on from a peer that is slow,
// frozen or lying. It also rebuilds a lot from the rest of its stripe.
package swarm

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/share"
	"baton/internal/core/wire"
	"baton/internal/mech/buffer"
	"baton/internal/mech/lotstore"
	"baton/internal/mech/transport"
)

const (
	// PullBytes is the most that pulls keep in flight: 1.3 Gbit/s over a round
	// trip of 250 ms. Routine repair gets half of it, so handoffs go on.
	PullBytes = 40 << 20
	maxPulls  = 192
	// Each source is a goroutine and a connection. Peers past an account's share are left out.
	maxSources = 1024
	// tick is how often late pulls and paused peers are looked at.
	tick = 50 * time.Millisecond
	// The tick grows to this while nothing moves. A lot that its
	// sender left behind stays reserved for half an hour.
	slowestTick = 10 * time.Second
)

// Config is what [New] needs.
type Config struct {
	Client *transport.Client
	Pool   *buffer.Pool // the store's
	// Locate returns where a peer may be called, so that nobody can point the
	// relay at an address of their choice. It reports false for a stranger.
	Locate func(context.Context, network.Peer) (network.Peer, bool)
	// Refused is told of a peer's refusal that claims a release.
	Refused func(delivery.ID, error)
	Log     *slog.Logger
}

// A Swarm is safe for concurrent use.
type Swarm struct {
	Config
	kick chan struct{}

	mu      sync.Mutex
	jobs    []*job // the most urgent first, then the oldest
	byLot   map[*lotstore.Lot]*job
	sources map[sourceKey]*source
	links   map[identity.ID]*link
	pulls   map[*pull]struct{}
	routine int           // bytes of the pulls for routine repair
	pushing int           // bytes of the pieces being pushed
	pushed  chan struct{} // closed when a push ends; nil while nobody waits
	pushes  int

	// What the jobs' accounts hold. Pieces that peers push are not counted.
	pullBytes, pullSlots, sourceSlots *share.Split

	tasks   []func(context.Context)     // wait for Run
	launch  func(func(context.Context)) // set while Run runs
	stopped bool
}

// A charge says whose work something is, and how pressing.
type charge struct {
	account  share.Account
	priority wire.Priority
}

func (c charge) fits(resource *share.Split, cost int) bool {
	return resource.Fits(c.account, c.priority.Repairs(), int64(cost))
}

func (c charge) add(resource *share.Split, cost int) {
	resource.Add(c.account, c.priority.Repairs(), int64(cost))
}

// A job is a lot that is being filled.
type job struct {
	lot        *lotstore.Lot
	id         delivery.ID
	rows       int
	pieceBytes int
	charge
	sources  []*source
	pulling  delivery.RowSet
	supplied time.Time // when a usable peer last had a row that it lacks
	held     int       // rows, at the last step
	moved    time.Time // when it was last ordered, being pulled, or gained a row
}

// New returns a swarm with nothing to fill.
func New(config Config) *Swarm {
	return &Swarm{
		Config: config, kick: make(chan struct{}, 1), byLot: map[*lotstore.Lot]*job{},
		sources: map[sourceKey]*source{}, links: map[identity.ID]*link{}, pulls: map[*pull]struct{}{},
		pullBytes: share.NewSplit(PullBytes), pullSlots: share.NewSplit(maxPulls), sourceSlots: share.NewSplit(maxSources),
	}
}

// Fill pulls a lot's missing pieces from peers, in place of any earlier ones,
// until the lot is signed for or dropped. Its sender is charged.
func (s *Swarm) Fill(lot *lotstore.Lot, peers []network.Peer, priority wire.Priority) {
	s.mu.Lock()
	defer s.mu.Unlock()
	j := s.extend(lot, peers, charge{share.Sender(lot.Admitted().Sender), priority})
	s.leave(j, func(src *source) bool {
		return !slices.ContainsFunc(peers, func(p network.Peer) bool { return p.ID == src.peer.ID })
	})
}

// Extend is [Swarm.Fill], but keeps the lot's earlier peers too, and charges by.
func (s *Swarm) Extend(lot *lotstore.Lot, peers []network.Peer, by share.Account, priority wire.Priority) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.extend(lot, peers, charge{by, priority})
}

func (s *Swarm) extend(lot *lotstore.Lot, peers []network.Peer, c charge) *job {
	j := s.byLot[lot]
	if j == nil {
		a := lot.Admitted()
		j = &job{lot: lot, id: a.ID, rows: a.Geometry.LotRows(lot.Index()), pieceBytes: a.Geometry.SealedBytes(), charge: charge{priority: -1}}
		s.byLot[lot] = j
	}
	if c.priority > j.priority {
		if j.priority >= 0 {
			s.jobs = slices.DeleteFunc(s.jobs, func(other *job) bool { return other == j })
		}
		j.charge = c
		at := len(s.jobs)
		for at > 0 && s.jobs[at-1].priority < c.priority {
			at--
		}
		s.jobs = slices.Insert(s.jobs, at, j)
	}
	j.supplied, j.moved = time.Now(), time.Now()
	for _, peer := range peers {
		s.join(j, peer)
	}
	s.wake()
	return j
}

// Priority returns the highest priority that a filling lot was given.
func (s *Swarm) Priority(lot *lotstore.Lot) wire.Priority {
	s.mu.Lock()
	defer s.mu.Unlock()
	if j := s.byLot[lot]; j != nil {
		return j.priority
	}
	return wire.Handoff
}

// Starved returns for how long no usable peer has had a piece that lot lacks.
func (s *Swarm) Starved(lot *lotstore.Lot) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if j := s.byLot[lot]; j != nil {
		return time.Since(j.supplied)
	}
	return 0
}

func (s *Swarm) wake() {
	select {
	case s.kick <- struct{}{}:
	default:
	}
}

// start runs task in a goroutine that Run waits for. The lock is held.
func (s *Swarm) start(task func(context.Context)) {
	if s.launch == nil {
		s.tasks = append(s.tasks, task)
	} else if !s.stopped {
		s.launch(task)
	}
}

// Run polls and pulls until ctx ends.
func (s *Swarm) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	s.mu.Lock()
	s.launch = func(task func(context.Context)) { workers.Go(func() { task(ctx) }) }
	for _, task := range s.tasks {
		s.launch(task)
	}
	s.tasks = nil
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.stopped = true
	}()
	timer := time.NewTimer(tick)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-s.kick:
		case <-timer.C:
		}
		if pause, more := s.step(ctx); more {
			timer.Reset(pause)
		}
	}
}

// step starts what can be started, and says when to look again if work is left.
func (s *Swarm) step(ctx context.Context) (pause time.Duration, more bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	s.cancelLate(now)
	pause = slowestTick
	s.jobs = slices.DeleteFunc(s.jobs, func(j *job) bool {
		progress := j.lot.Progress()
		if !progress.Filling {
			delete(s.byLot, j.lot)
			s.leave(j, func(*source) bool { return true })
			return true
		}
		for p := s.next(j, progress, now); p != nil; p = s.next(j, progress, now) {
			pullCtx, cancel := context.WithCancel(ctx)
			p.cancel = cancel
			s.start(func(context.Context) { s.run(pullCtx, p) })
		}
		if progress.Rows.Len() != j.held || j.pulling.Len() > 0 {
			j.held, j.moved = progress.Rows.Len(), now
		}
		pause = min(pause, max(now.Sub(j.moved)/8, tick))
		return false
	})
	if len(s.pulls) > 0 {
		return tick, true
	}
	return pause, len(s.jobs) > 0
}
