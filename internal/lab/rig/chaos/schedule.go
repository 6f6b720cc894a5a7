package chaos

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"baton/internal/lab/rig/history"
	"baton/internal/system/wait"
)

// Faults on single nodes run in lanes, each one fault at a time. Any number of
// record nodes may be out at once, but seldom enough that work gets done.
const relayLanes, recordLanes = 3, 1

// A blow is one fault under way.
type blow struct {
	history.Fault
	*lab
	random *rand.Rand
	target *machine
	length time.Duration
}

// strike runs the schedule, and returns when every fault that ends has ended.
func (l *lab) strike(ctx context.Context, random *rand.Rand) {
	until, cancel := context.WithTimeout(ctx, l.Duration)
	defer cancel()
	l.open(ctx, until, random)
	var lanes sync.WaitGroup
	for lane := range relayLanes + recordLanes + 1 {
		random := rand.New(rand.NewPCG(l.Seed, uint64(lane)))
		targets, gap := l.relays, 200*time.Millisecond
		if lane >= relayLanes {
			targets = l.records
		}
		if lane == relayLanes+recordLanes {
			targets, gap = l.machines(), 1500*time.Millisecond
		}
		lanes.Go(func() {
			for wait.Sleep(until, between(random, 0, 2*gap)) == nil {
				l.strikeOne(until, random, targets)
			}
		})
	}
	lanes.Go(func() {
		sleep(until, l.Duration*2/3)
		each(l.relays, (*machine).turn)
	})
	lanes.Go(func() { l.drainOne(ctx, rand.New(rand.NewPCG(l.Seed, 'd'))) })
	lanes.Go(func() { l.leaveOne(ctx, until, rand.New(rand.NewPCG(l.Seed, 'h'))) })
	if l.Replace {
		lanes.Go(func() { l.replaceAll(ctx, rand.New(rand.NewPCG(l.Seed, 'e'))) })
	}
	if l.Gateways {
		lanes.Go(func() { l.strikeGateways(until, rand.New(rand.NewPCG(l.Seed, 'g'))) })
	}
	l.strikeAll(ctx, until, random)
	lanes.Wait()
	if random.IntN(4) == 0 {
		l.ruin()
	}
}

func (l *lab) strikeOne(ctx context.Context, random *rand.Rand, targets []*machine) {
	kind := l.drawKind(random)
	b := &blow{lab: l, random: rand.New(rand.NewPCG(random.Uint64(), 0)), length: between(random, 100*time.Millisecond, 1500*time.Millisecond)}
	if random.IntN(10) == 0 {
		b.length *= 4 // past the time after which a relay is repaired around
	}
	if b.target = b.aim(kind, targets); b.target == nil {
		return
	}
	defer b.target.claimed.Store(false)
	b.Fault = history.Fault{Kind: kind.name, Nodes: []string{b.target.name}, Live: b.target.workload() > 0, Loses: kind.loses}
	start := time.Now()
	kind.do(b, ctx)
	l.history.Add(history.Event{Start: start, Fault: &b.Fault})
	if !b.target.isRelay() { // before it has made up for what it missed
		l.questions.Go(func() { l.load.Question(ctx, b.target.addr) })
	}
}

// aim claims the target of a fault: the more work a node has, the likelier.
func (b *blow) aim(kind kind, targets []*machine) *machine {
	keys := map[*machine]float64{}
	for _, m := range targets {
		keys[m] = b.random.ExpFloat64() / (float64(m.workload()) + 0.01)
	}
	targets = slices.Clone(targets)
	slices.SortFunc(targets, func(x, y *machine) int { return int(1e6 * (keys[x] - keys[y])) })
	for _, m := range targets {
		if kind.suits(m) && m.claimed.CompareAndSwap(false, true) {
			if m.process.Load() != nil && (!kind.loses || b.budget.spend(m)) {
				return m
			}
			m.claimed.Store(false)
		}
	}
	return nil
}

// workload weighs what a node is doing right now.
func (m *machine) workload() (weight int) {
	if !m.isRelay() && m.lab.load.Busy() {
		return 20
	}
	for _, file := range m.lotFiles() {
		if weight++; !file.signed {
			weight += 5
		}
	}
	return weight
}

// A budget keeps the faults within what the promises allow for.
type budget struct {
	mu sync.Mutex
	// losers are the only relays that may lose data, k-1 at most, as any two may share a lot.
	losers     []*machine
	mostLosers int
	// forgetful is the record node that lost data last. Operators restore one at a time.
	forgetful    *machine
	logged       int // the length of its log at that time
	lyingRecords int
	mostUnsound  int
}

// mostUnsound is how many record nodes may lie or lose their disk during one vote; see docs/design/record.md.
const mostUnsound = 2

// spend reports whether m may lose data now.
func (b *budget) spend(m *machine) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if m.isRelay() {
		if !slices.Contains(b.losers, m) && len(b.losers) < b.mostLosers {
			b.losers = append(b.losers, m)
		}
		return slices.Contains(b.losers, m)
	}
	if m.lie != "" || m.absent.Load() || b.lyingRecords >= b.mostUnsound || b.forgetful != nil && (b.logged < 0 || !strings.Contains(b.forgetful.log()[b.logged:], "caught up")) {
		return false
	}
	b.forgetful, b.logged = m, -1
	return true
}

// retire notes that m is no record node any more.
func (b *budget) retire(m *machine) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if m.absent.Store(true); m == b.forgetful {
		b.forgetful = nil
	}
}

// spent notes that m, which is down, has lost its data.
func (b *budget) spent(m *machine) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if m == b.forgetful {
		b.logged = len(m.log())
	}
}

func between(random *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(random.Int64N(int64(most-least)))
}

func sleep(ctx context.Context, d time.Duration) { _ = wait.Sleep(ctx, d) } // a fault ends early with the schedule
