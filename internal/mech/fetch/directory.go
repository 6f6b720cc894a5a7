package fetch

import (
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/wire"
)

const (
	// maxHolders bounds what lying keepers can add to one lot.
	maxHolders = 64
	// A relay that failed rests, for twice as long each time.
	firstRest, longestRest = 250 * time.Millisecond, 8 * time.Second
	// A relay's record of being slow fades over this many of its own piece
	// times, so trying it again takes a small share of the flows.
	forgiveAfter = 16
	// A declared uplink counts from 100 Mbit/s to 1 Gbit/s. It is only the relay's word.
	plainUplink, mostWeight = 12.5e6, 10
)

// A relay is what the fetcher has seen of one holder. The directory's lock guards it.
type relay struct {
	peer      network.Peer
	weight    float64       // how many pieces it takes for each that a slow relay does
	active    []time.Time   // when its running attempts began
	pace      time.Duration // its recent time for a piece; 0 if unknown
	paceAt    time.Time
	idle      atomic.Int32 // connections to it that are likely open and unused; not guarded
	failures  int          // in a row
	restEnd   time.Time
	trouble   error     // why it rests
	busySince time.Time // its first "busy" since it last gave a piece
	gaveAt    time.Time // when that was
	shunned   bool      // it has sent wrong bytes
	audited   time.Time
}

func (r *relay) takeIdle() {
	if r.idle.Load() > 0 { // only the window takes, under its lock
		r.idle.Add(-1)
	}
}

// A directory knows each lot's holders, and chooses among them.
type directory struct {
	uplink func(identity.ID) int64 // may be nil

	mu     sync.Mutex
	relays map[identity.ID]*relay
	lots   [][]*relay
	former map[int][]*relay // by lot, those that said they no longer have it
}

func newDirectory(lots int, uplink func(identity.ID) int64) *directory {
	return &directory{uplink: uplink, relays: map[identity.ID]*relay{}, lots: make([][]*relay, lots), former: map[int][]*relay{}}
}

func (d *directory) add(found Holders) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for lot := range d.lots {
		for _, peer := range found.Of(lot) {
			r := d.relays[peer.ID]
			if r == nil {
				r = &relay{weight: d.weigh(peer.ID)}
				d.relays[peer.ID] = r
			}
			if r.peer != peer {
				r.peer, r.failures, r.restEnd = peer, 0, time.Time{}
			}
			d.lots[lot] = with(d.lots[lot], r)
		}
	}
}

// weigh returns a relay's weight. While the user's own link is the limit, all
// holders seem alike, and a crowd that went by that would swamp the slow ones.
func (d *directory) weigh(id identity.ID) float64 {
	if d.uplink == nil {
		return 1
	}
	return min(max(float64(d.uplink(id))/plainUplink, 1), mostWeight)
}

// with adds r to a list of holders. A full list drops its oldest.
func with(holders []*relay, r *relay) []*relay {
	if slices.Contains(holders, r) {
		return holders
	}
	return append(holders[max(0, len(holders)+1-maxHolders):], r)
}

// A choice is the result of [directory.pick].
type choice struct {
	relay *relay // nil if there is none to ask now
	peer  network.Peer
	busy  bool // a holder said that it will have time soon
}

// pick starts an attempt on the holder of p that should finish it first, leaving
// out those in asked. It notes in p why other holders were passed over.
func (d *directory) pick(p *piece, asked []*relay, normal norms, now time.Time) (c choice) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, r := range d.former[p.Lot] {
		if !slices.Contains(d.lots[p.Lot], r) {
			p.note(r, r.peer, errGone, now)
		}
	}
	least := math.Inf(1)
	for _, r := range d.lots[p.Lot] {
		switch {
		case slices.Contains(asked, r) || p.gaveUpOn(r):
		case now.Before(r.restEnd):
			p.note(r, r.peer, r.trouble, now)
			c.busy = c.busy || wire.Busy.Has(r.trouble) && now.Sub(r.busySince) < stallTime
		default:
			if cost := r.cost(normal, now); cost < least {
				least, c.relay, c.peer = cost, r, r.peer
			}
		}
	}
	if c.relay != nil {
		c.relay.active = append(c.relay.active, now)
	}
	return c
}

// hasOther reports whether [directory.pick] would find a holder.
func (d *directory) hasOther(p *piece, asked []*relay, now time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.ContainsFunc(d.lots[p.Lot], func(r *relay) bool {
		return !slices.Contains(asked, r) && !p.gaveUpOn(r) && !now.Before(r.restEnd)
	})
}

// cost estimates how long r would take over one more piece.
func (r *relay) cost(normal norms, now time.Time) float64 {
	// A shunned relay comes after all others. Its pieces are checked like any,
	// and it may have the only good copy of one.
	const lastResort = 1e6
	pace := float64(normal.piece)
	if r.pace > 0 {
		pace += float64(r.pace-normal.piece) * math.Exp2(-float64(now.Sub(r.paceAt))/float64(forgiveAfter*max(r.pace, normal.piece)))
	}
	if len(r.active) > 0 {
		pace = max(pace, float64(now.Sub(r.active[0])))
	}
	// Pieces take longer than usual only where the relay's link is what is full.
	usual := min(pace, float64(normal.piece))
	cost := (usual/r.weight + pace - usual) * float64(len(r.active)+1)
	if r.idle.Load() == 0 {
		cost += float64(2 * normal.roundTrip)
	}
	if r.shunned {
		cost *= lastResort
	}
	return cost * float64(r.failures+1)
}

// finish ends an attempt that began at began. pace is the time that it took or
// would have taken for a piece, or 0 if it shows none. err is nil for an attempt
// that succeeded or was overtaken.
func (d *directory) finish(r *relay, lot int, began time.Time, pace time.Duration, err error, now time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if i := slices.Index(r.active, began); i >= 0 {
		r.active = slices.Delete(r.active, i, i+1)
	}
	if pace > 0 && r.pace > 0 {
		r.pace, r.paceAt = (r.pace+pace)/2, now
	} else if pace > 0 {
		r.pace, r.paceAt = pace, now
	}
	refusal, _ := errors.AsType[*wire.Refusal](err)
	switch {
	case err == nil:
	case errors.Is(err, errWrongBytes):
		r.shunned = true
	case wire.Unknown.Has(err):
		d.lots[lot] = slices.DeleteFunc(d.lots[lot], func(held *relay) bool { return held == r })
		d.former[lot] = with(d.former[lot], r)
	case wire.Busy.Has(err):
		if r.busySince.IsZero() {
			r.busySince = now
		}
		r.trouble, r.restEnd = err, now.Add(min(max(refusal.RetryAfter, firstRest/8), longestRest))
	case !now.Before(r.restEnd): // attempts that fail together count once
		r.trouble, r.restEnd = err, now.Add(min(firstRest<<min(r.failures, 8), longestRest))
		r.failures++
	}
}

// answered notes that r gave what it was asked for.
func (d *directory) answered(r *relay, withBytes bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if r.failures = 0; withBytes {
		r.busySince, r.gaveAt = time.Time{}, time.Now()
	}
}

// mayAudit reports whether r is due another audit, and whether it is its first.
func (d *directory) mayAudit(r *relay, now time.Time) (due, first bool) {
	const gap = 100 * time.Millisecond
	d.mu.Lock()
	defer d.mu.Unlock()
	due, first = now.Sub(r.audited) >= gap, r.audited.IsZero()
	if due {
		r.audited = now
	}
	return due, first
}

// promising reports whether p has a holder that did not fail when last asked.
func (d *directory) promising(p *piece) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.ContainsFunc(d.lots[p.Lot], func(r *relay) bool { return r.failures == 0 && !p.gaveUpOn(r) })
}

// outlook is [piece.outlook] for p's known holders.
func (d *directory) outlook(p *piece, timers network.Timers) outlook {
	d.mu.Lock()
	defer d.mu.Unlock()
	return p.outlook(d.lots[p.Lot], timers, time.Now())
}
