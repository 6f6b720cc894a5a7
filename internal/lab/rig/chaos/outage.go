package chaos

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"baton/internal/lab/cluster"
	"baton/internal/lab/rig/history"
)

// An outage is a power cut on many nodes at once.
type outage struct {
	name string
	// after is the command at whose success it strikes, or "" for any moment.
	after           string
	relays, records bool
}

var outages = []outage{
	{"power cut on all relays at a handoff", history.Send, true, false},
	{"power cut on all record nodes at a completion", history.Receive, false, true},
	{"power cut on the whole network at a handoff", history.Send, true, true},
	{"power cut on the whole network at a completion", history.Receive, true, true},
	{"power cut on the whole network", "", true, true},
}

// An ambush stops nodes the moment that a command succeeds.
type ambush struct {
	verb    string
	targets []*machine
	sprung  chan struct{}
}

func (l *lab) spring(verb string) {
	if a := l.ambush.Load(); a != nil && a.verb == verb && l.ambush.CompareAndSwap(a, nil) {
		for _, m := range a.targets {
			m.signal(cluster.Pause)
		}
		close(a.sprung)
	}
}

// open cuts the relays' power at the first handoff, before any other fault. In a
// quiet network the cut follows the signatures most closely, and no sync of
// something else has saved what a relay forgot to.
func (l *lab) open(ctx, until context.Context, random *rand.Rand) {
	if targets := slices.Clone(l.relays); l.lieInWait(until, history.Send, targets) {
		l.cutAll(ctx, random, outages[0], targets)
	}
}

// strikeAll runs one outage of the record nodes and one of all nodes.
// They may come after the other faults, which on a slow machine let little succeed.
func (l *lab) strikeAll(ctx, until context.Context, random *rand.Rand) {
	planned := []outage{outages[1], outages[2+random.IntN(3)]}
	leaseExtension, cancel := context.WithTimeout(ctx, 2*l.Duration)
	defer cancel()
	go func() {
		defer cancel()
		for <-until.Done(); leaseExtension.Err() == nil && l.load.Busy(); {
			sleep(leaseExtension, 100*time.Millisecond)
		}
	}()
	for _, i := range random.Perm(len(planned)) {
		o := planned[i]
		var targets []*machine
		if o.records {
			targets = append(targets, l.records...)
		}
		if o.relays {
			targets = append(targets, l.relays...)
		}
		sleep(until, between(random, l.Duration/8, l.Duration/3))
		if l.lieInWait(leaseExtension, o.after, targets) {
			l.cutAll(ctx, random, o, targets)
		}
	}
}

// lieInWait reports whether it has stopped the targets before ctx ended.
func (l *lab) lieInWait(ctx context.Context, verb string, targets []*machine) bool {
	a := &ambush{verb, targets, make(chan struct{})}
	l.ambush.Store(a)
	if ctx.Err() == nil {
		l.spring("")
	}
	select {
	case <-a.sprung:
	case <-ctx.Done():
		if l.ambush.CompareAndSwap(a, nil) {
			return false
		}
		<-a.sprung
	}
	return true
}

func (l *lab) cutAll(ctx context.Context, random *rand.Rand, o outage, targets []*machine) {
	start := time.Now()
	fault := history.Fault{Kind: o.name, Live: l.load.Busy()}
	if l.downloads == nil {
		fault.Detail = "only a kill"
	}
	for _, m := range targets {
		fault.Nodes = append(fault.Nodes, m.name)
	}
	each(targets, (*machine).cutPower)
	if o.relays {
		l.takeCensus()
	}
	random.Shuffle(len(targets), func(i, j int) { targets[i], targets[j] = targets[j], targets[i] })
	if first := slices.IndexFunc(targets, func(m *machine) bool { return !m.isRelay() }); first >= 0 && l.startFirstOnOldDisk(targets[first]) {
		alone := targets[first]
		l.questions.Go(func() { l.load.Question(ctx, alone.addr) })
		sleep(ctx, between(random, 100*time.Millisecond, 700*time.Millisecond))
		targets = slices.Delete(targets, first, first+1)
	}
	for _, m := range targets {
		sleep(ctx, between(random, 0, 60*time.Millisecond))
		m.release()
		if !m.isRelay() && random.IntN(3) == 0 {
			l.questions.Go(func() { l.load.Question(ctx, m.addr) })
		}
	}
	l.history.Add(history.Event{Start: start, Fault: &fault})
}

func (l *lab) startFirstOnOldDisk(m *machine) bool {
	if !l.budget.spend(m) {
		return false
	}
	m.locked(m.goBack)
	l.budget.spent(m)
	m.release()
	l.history.Add(history.Event{Fault: &history.Fault{Kind: "first up, on an old disk", Nodes: []string{m.name}, Live: l.load.Busy(), Loses: true}})
	return true
}

// ruin goes past the promises: it damages every copy of a delivery that someone has yet to fetch.
func (l *lab) ruin() {
	delivery := l.load.Unfetched()
	if delivery == "" {
		return
	}
	start := time.Now()
	each(l.relays, (*machine).hold)
	l.spoil(delivery)
	each(l.relays, (*machine).release)
	fault := history.Fault{Kind: "every copy damaged", Ruins: delivery, Live: true}
	for _, m := range l.relays {
		if m.gone.Load() {
			fault.Gone = append(fault.Gone, m.addr)
		}
	}
	if len(fault.Gone) > 0 {
		l.load.Strand(delivery)
	}
	l.history.Add(history.Event{Start: start, Fault: &fault})
}

// rot damages every copy of a delivery under relays that run on and notice nothing, so that only an audit can tell.
func (l *lab) rot(delivery string) {
	start := time.Now()
	each(l.relays, func(m *machine) { m.setPaused(true) })
	l.spoil(delivery)
	each(l.relays, func(m *machine) { m.setPaused(false) })
	l.history.Add(history.Event{Start: start, Fault: &history.Fault{Kind: "every copy rots", Ruins: delivery}})
}

func (l *lab) spoil(delivery string) {
	each(l.relays, func(m *machine) { m.locked(func() error { return m.damage(delivery, spoilEveryPiece) }) })
}
