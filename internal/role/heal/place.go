package heal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
	"baton/internal/engine/tuning"
	"baton/internal/remote/holder"
	"baton/internal/role/recipient"
)

const (
	// lotsAtOnce go up side by side, and at most lotsToARelay of them to one relay, whose memory for pieces is small.
	lotsAtOnce, lotsToARelay = 32, 2
	// Under a limit on the user's line, each lot gets at least this many bytes a second. Relays give up on slower ones.
	leastLotRate = 256 << 10
	// copiesAtOnce bounds the connections on which the sender follows the further copies.
	copiesAtOnce = 32
	// triesARound is how many relays a round offers a lot to.
	triesARound = 4
	// A relay is too slow once it has had this many times as long as the slowest lot that has arrived, and lacks half.
	slowFactor = 4
)

var errSlow = errors.New("it is far slower than the others")

// placing is what a healing remembers about relays and lots from round to round. It is safe for concurrent use.
type placing struct {
	recipient.Options
	copying   sync.WaitGroup // the further copies that relays make of the lots that have gone up
	copySlots chan struct{}

	mu      sync.Mutex
	lots    map[frame.Lot]*trail
	named   map[placed]delivery.LotSet // the lots of the latest placement for each relay
	failed  map[identity.ID]time.Time  // when a relay last failed to take a lot
	won     map[claim]int              // the lots that each has got by its own word
	copies  int                        // that are under way
	slowest time.Duration              // of the lots that have arrived
	bytes   int64                      // that relays have taken, counting each row of a lot once
	arrived int                        // the lots that a relay has signed for
}

type placed struct {
	delivery delivery.ID
	relay    identity.ID
}

// A claim is a volunteer's word that it has begun lots of a stripe.
type claim struct {
	delivery  delivery.ID
	stripe    int
	volunteer string
}

// A trail is the history of one missing lot.
type trail struct {
	tried   []string // the volunteers that have had their chance; one that signed and yet shows nothing is among them
	stalls  int
	rows    int // the most that a relay has had
	arrived bool
}

func newPlacing(opts recipient.Options) *placing {
	return &placing{
		Options: opts, copySlots: make(chan struct{}, copiesAtOnce),
		lots: map[frame.Lot]*trail{}, named: map[placed]delivery.LotSet{}, failed: map[identity.ID]time.Time{}, won: map[claim]int{},
	}
}

// locked returns what get reads of p.
func locked[T any](p *placing, get func() T) T {
	p.mu.Lock()
	defer p.mu.Unlock()
	return get()
}

func (p *placing) uploaded() int   { return locked(p, func() int { return p.arrived }) }
func (p *placing) sent() int64     { return locked(p, func() int64 { return p.bytes }) }
func (p *placing) isCopying() bool { return locked(p, func() bool { return p.copies > 0 }) }

// begunBytes returns how much of the tasks' lots is counted as sent already.
func (p *placing) begunBytes(tasks []task) (bytes int64) {
	for _, t := range tasks {
		for _, index := range t.lots {
			bytes += int64(locked(p, func() int { return p.trailOf(t.stock, index).rows })) * int64(t.maker.geometry.SealedBytes())
		}
	}
	return bytes
}

// trailOf needs the lock.
func (p *placing) trailOf(s *stock, index int) *trail {
	name := frame.Lot{Delivery: s.Terms.Delivery, Index: index}
	if p.lots[name] == nil {
		p.lots[name] = &trail{}
	}
	return p.lots[name]
}

// uploads are the lots that one round gives to relays.
type uploads struct {
	*placing
	outer   context.Context // of the whole healing, since the further copies outlast the round
	ctx     context.Context
	cancel  context.CancelCauseFunc
	running sync.WaitGroup
	slots   chan struct{}
	started int

	// These need placing's lock.
	placers    map[*stock]*placement.Placer
	relaySlots map[identity.ID]chan struct{}
	trouble    error // why a lot has found no holder
}

func (p *placing) begin(ctx context.Context) *uploads {
	atOnce := lotsAtOnce
	if limit := p.Client.Line().UpLimit(); limit > 0 {
		atOnce = min(atOnce, 1+int(limit/leastLotRate))
	}
	u := &uploads{placing: p, outer: ctx, slots: make(chan struct{}, atOnce), placers: map[*stock]*placement.Placer{}, relaySlots: map[identity.ID]chan struct{}{}}
	u.ctx, u.cancel = context.WithCancelCause(ctx)
	return u
}

// take waits for a slot, and returns the function that frees it.
func take(ctx context.Context, slots chan struct{}) (free func(), _ error) {
	select {
	case slots <- struct{}{}:
		return func() { <-slots }, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// start waits until l may go up, and closes it afterwards.
func (u *uploads) start(t task, l *lot) {
	free, err := take(u.ctx, u.slots)
	if err != nil {
		l.close()
		return
	}
	u.started++
	u.running.Go(func() {
		defer free()
		defer l.close()
		if err := u.upload(t.stock, l); err != nil {
			u.mu.Lock()
			defer u.mu.Unlock()
			u.trouble = err
		}
	})
}

// wait returns once all lots have ended. An error of class [fault.Later] says why one has found no holder.
func (u *uploads) wait() error {
	u.running.Wait()
	defer u.cancel(nil)
	return cmp.Or(context.Cause(u.ctx), u.trouble)
}

// upload gives l to one relay. Its errors are of class [fault.Later]: trouble with the files ends the whole round.
func (u *uploads) upload(s *stock, l *lot) (failure error) {
	for range triesARound {
		relay, err := u.pick(s, l.index)
		if err != nil && failure != nil {
			return fmt.Errorf("%w; %w", err, failure)
		} else if err != nil {
			return err
		}
		if err = u.put(s, l, relay); err == nil {
			u.orderCopies(s, l, relay.Peer())
			return nil
		}
		failure = fault.Later.Errorf("relay %s does not take a missing part: %s", relay.ID.Short(), err.Error())
		if u.drop(s, l.index, relay, err); u.ctx.Err() != nil || wire.Conflict.Has(err) || wire.Released.Has(err) { // the next census tells
			break
		}
	}
	return failure
}

// placer needs the lock. Only the sender places a lot freely: anyone else keeps to its window.
func (u *uploads) placer(s *stock) *placement.Placer {
	if u.placers[s] == nil {
		config := placement.ForUpload(s.Terms.Geometry, s.Terms.Copies, 0, s.Roster)
		if !s.senders {
			config = placement.Config{Geometry: s.Terms.Geometry, Copies: s.Terms.Copies, Counter: placement.NewCounter(s.Terms, s.Roster)}
		}
		config.Doubt = func(id identity.ID) (excluded, avoided bool) {
			_, silent := s.report.Evidence.Unsure[id] // one whose lots are all ruined refuses an audit, and takes new lots
			return false, silent || s.IsReported(id) || time.Since(u.failed[id]) < roundTime
		}
		u.placers[s] = s.report.Placer(config, s.Terms, holder.Unguessable())
	}
	return u.placers[s]
}

// pick chooses a relay for a lot. When every volunteer has had its chance, all get another in the next round.
func (u *uploads) pick(s *stock, index int) (relay roster.Relay, err error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	t := u.trailOf(s, index)
	if relay, err = u.choose(s, index, s.begun(index), t.tried); err != nil {
		t.tried = nil
		return relay, err
	}
	t.tried = append(t.tried, relay.Volunteer)
	if u.relaySlots[relay.ID] == nil {
		u.relaySlots[relay.ID] = make(chan struct{}, lotsToARelay)
	}
	return relay, nil
}

// choose prefers a relay that has begun the lot, which has its room and perhaps some rows. Unless the sender has placed
// the lot there, that is only the relay's word. It chooses among the relays that the placer admits, and wins no more
// lots of a stripe than the parity while any other relay can take them. choose needs the lock.
func (u *uploads) choose(s *stock, index int, begun []roster.Relay, tried []string) (roster.Relay, error) {
	g, placer := s.Terms.Geometry, u.placer(s)
	var beyond []roster.Relay
	for _, r := range begun {
		by := claim{s.Terms.Delivery, g.Stripe(index), r.Volunteer}
		switch {
		case slices.Contains(tried, r.Volunteer):
			continue
		case s.senders && s.PlacedOn(r.ID).Has(index):
		case !placer.Admits(index, &r):
			continue
		case u.won[by] >= g.Parity:
			beyond = append(beyond, r)
			continue
		default:
			u.won[by]++
		}
		placer.Note(index, r)
		return r, nil
	}
	relay, err := placer.Pick(index, tried...)
	if err != nil && len(beyond) > 0 {
		placer.Note(index, beyond[0])
		return beyond[0], nil
	}
	return relay, err
}

// checkRoom returns why none of a task's lots would find a holder, so that its stripe is not read in vain.
func (u *uploads) checkRoom(t task) (err error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, index := range t.lots {
		var relay roster.Relay
		if len(t.begun(index)) > 0 {
			return nil
		} else if relay, err = u.placer(t.stock).Pick(index); err == nil {
			u.placer(t.stock).Drop(index, relay.ID)
			return nil
		}
	}
	return err
}

func (u *uploads) drop(s *stock, index int, relay roster.Relay, why error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.placer(s).Drop(index, relay.ID)
	if _, refused := errors.AsType[*wire.Refusal](why); !refused {
		u.trailOf(s, index).stalls++
		u.placer(s).Exclude(relay.ID)
	}
	u.failed[relay.ID] = time.Now()
}

// filling returns what a relay is asked for. The sender's placement names the relay's earlier lots too, since it
// replaces the previous one.
func (p *placing) filling(s *stock, l *lot, relay identity.ID) holder.Filling {
	p.mu.Lock()
	defer p.mu.Unlock()
	const mostDoublings = 4 // the user's own line may be what is slow
	f := holder.Filling{Lot: l.index, Head: l.head, Patience: tuning.Stall << min(p.trailOf(s, l.index).stalls, mostDoublings), Moved: func(int) error { return nil }}
	if on := (placed{s.Terms.Delivery, relay}); s.senders {
		p.named[on] = p.named[on].Union(s.report.ShownBy(relay).Placed).Union(delivery.Lots(l.index))
		f.Placement = custody.Place(p.Home.Key, p.Home.Network.ID, on.delivery, relay, p.named[on])
	}
	return f
}

func (u *uploads) put(s *stock, l *lot, relay roster.Relay) error {
	free, err := take(u.ctx, locked(u.placing, func() chan struct{} { return u.relaySlots[relay.ID] }))
	if err != nil {
		return err
	}
	defer free()
	f, began := u.filling(s, l, relay.ID), time.Now()
	f.Piece = func(_ context.Context, row int, sealed []byte) (signature identity.Signature, err error) {
		if err = l.piece(row, sealed); err != nil {
			u.cancel(err)
		} else if s.senders {
			signature = signed.Sign(u.Home.Key, u.Home.Network.ID, statement.Piece{Delivery: s.Terms.Delivery, Lot: l.index, Row: row, Hash: l.head.Pieces[row]}).Signature
		}
		return signature, err
	}
	f.Moved = func(rows int) error {
		if slowest := u.count(s, l, rows); slowest > 0 && 2*rows < len(l.head.Pieces) && time.Since(began) > f.Patience+slowFactor*slowest {
			return errSlow
		}
		return nil
	}
	if err := s.caller().Fill(u.ctx, relay.Peer(), f); err != nil {
		return err
	}
	u.count(s, l, len(l.head.Pieces))
	u.mu.Lock()
	defer u.mu.Unlock()
	if t := u.trailOf(s, l.index); !t.arrived {
		t.arrived, u.arrived = true, u.arrived+1
	}
	u.slowest = max(u.slowest, time.Since(began))
	return nil
}

// count shows that a relay has so many rows of l, and is taking more. It returns p.slowest.
func (p *placing) count(s *stock, l *lot, rows int) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if t := p.trailOf(s, l.index); rows >= t.rows && !t.arrived {
		gained := int64(rows-t.rows) * int64(l.maker.geometry.SealedBytes())
		t.rows, p.bytes = rows, p.bytes+gained
		p.Progress.Advance(gained)
	}
	return p.slowest
}

// orderCopies has the sender's other holders copy a lot from its first, as after an upload. It tries each once: keepers
// order the copies that are still missing, and those of a lot that someone else has given.
func (u *uploads) orderCopies(s *stock, l *lot, first network.Peer) {
	for n := 1; s.senders && n < s.Terms.Copies; n++ {
		relay, err := u.pick(s, l.index)
		if err != nil {
			return
		}
		u.countCopies(1)
		u.copying.Go(func() {
			defer u.countCopies(-1)
			free, err := take(u.outer, u.copySlots)
			if err != nil {
				return
			}
			defer free()
			f, most := u.filling(s, l, relay.ID), 0
			f.From, f.Moved = []network.Peer{first}, func(rows int) error {
				if rows > most {
					most = rows
					u.Progress.Advance(0)
				}
				return nil
			}
			_ = s.caller().Fill(u.outer, relay.Peer(), f)
		})
	}
}

func (p *placing) countCopies(n int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.copies += n
}
