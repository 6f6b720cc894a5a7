package relay

import (
	"context"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/core/repair"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/engine/hold"
	"baton/internal/remote/holder"
	"baton/internal/storage/lotstore"
	"baton/internal/system/wait"
)

const (
	// In one round a relay judges at most so many of its copies, for all pleas together.
	mostJudged = 256
	// A stripe's holders are asked so many at a time, and their answers are relied on for so long.
	censusAsks, censusLife = 32, time.Minute
)

// A trade is a plea, and the copies that the relay has withdrawn to make room for its lot.
type trade struct {
	plea
	aside []*lotstore.Lot
}

// makeWay gives up copies beyond their lots' second for lots that have one or none, once a shortage of room
// stays; see [placement.Counter.MakesWay]. As in [relay.trim], a copy is off the record for a round first.
// Time is counted in rounds, so a computer that has slept has seen no shortage meanwhile.
func (r *relay) makeWay(ctx context.Context) error {
	var trades []trade
	var shortage repair.ShortageWatch
	for policy := repair.NewPolicy(r.net.Timers); wait.Sleep(ctx, policy.Audit) == nil; {
		shortage.Observe(policy, r.follower.Roster(), r.follower.Fresh(), policy.Audit)
		for _, t := range trades {
			r.settle(ctx, policy, t)
		}
		trades = nil
		if pleas := r.pleas.take(); shortage.Stays(policy) {
			trades = r.offerTrades(ctx, pleas)
		}
	}
	return nil
}

// seesShortage reports whether the record nodes answer, and say that the network is short of room.
func (r *relay) seesShortage() bool { return r.follower.Fresh() && r.follower.Roster().ShortOfRoom() }

// lacksOnlyRoom reports whether the relay could take so many bytes if it deleted as many.
func (r *relay) lacksOnlyRoom(bytes int64) bool {
	return r.store.Trouble() == nil && r.overCapacity() == 0 && r.allowanceStatus.Load().Intake >= bytes
}

func makesWay(c *placement.Counter) placement.Rule { return c.MakesWay }

// offerTrades withdraws enough copies for each plea that is borne out, as far as it finds them.
func (r *relay) offerTrades(ctx context.Context, pleas []plea) (trades []trade) {
	next, stop := iter.Pull(r.thirdCopies(ctx))
	defer stop()
	free := r.free()
	for _, p := range pleas {
		t, bytes := trade{plea: p}, p.bytes()
		if !r.lacksOnlyRoom(bytes) || !r.needs(ctx, &t.plea) {
			continue
		}
		for free < bytes {
			lot, found := next()
			if !found {
				takeBack(t.aside)
				return trades
			} else if lot.SetAside() {
				t.aside, free = append(t.aside, lot), free+lot.Bytes()
			}
		}
		trades, free = append(trades, t), free-bytes
	}
	return trades
}

func takeBack(lots []*lotstore.Lot) {
	for _, lot := range lots {
		lot.TakeBack()
	}
}

// thirdCopies yields the relay's copies that seem free to make way, going by the keepers for the rest of their stripes.
func (r *relay) thirdCopies(ctx context.Context) iter.Seq[*lotstore.Lot] {
	return func(yield func(*lotstore.Lot) bool) {
		ids, judged := r.store.Deliveries(), 0
		rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
		for _, id := range ids {
			if _, a, err := r.lotsOf(id); err != nil || a.Copies <= placement.LeastCopies {
				continue
			}
			lots := r.crowdedLots(ctx, id, placement.LeastCopies)
			rand.Shuffle(len(lots), func(i, j int) { lots[i], lots[j] = lots[j], lots[i] })
			for _, lot := range lots[:min(len(lots), mostJudged-judged)] {
				if judged++; r.betterHolders(ctx, lot, makesWay) != nil && r.outlasts(ctx, lot, r.takeKeepersWord) && !yield(lot) {
					return
				}
			}
			if judged++; judged >= mostJudged {
				return
			}
		}
	}
}

// settle deletes a trade's copies and orders its lot, if all of it still holds and the order will be taken. Otherwise it
// takes all the copies back. Reading the other copies takes long, so the rest is checked after that.
func (r *relay) settle(ctx context.Context, policy repair.Policy, t trade) {
	defer takeBack(t.aside)
	isDue := func() bool { return r.seesShortage() && r.lacksOnlyRoom(t.bytes()) && r.needs(ctx, &t.plea) }
	var freed int64
	read := make([][]placement.Witness, len(t.aside))
	for i, lot := range t.aside {
		if !isDue() {
			return
		} else if read[i] = r.readBetterCopies(ctx, policy, lot); read[i] == nil {
			return
		}
		freed += lot.Bytes()
	}
	began := time.Now()
	if !isDue() {
		return
	}
	for i, lot := range t.aside {
		if !r.mayGo(ctx, lot, read[i]) {
			return
		}
	}
	order := hold.Order{From: t.from, Delivery: t.delivery, Lots: []wire.RepairOrder{t.order}, IfFreed: freed}
	if answer, err := r.postOrder(ctx, order); freed == 0 || err != nil || answer.Refusal != nil || !r.seesShortage() || wait.Since(began) >= censusLife {
		return // with nothing to free, that was the order itself
	}
	for _, lot := range t.aside {
		if lot.DropSurplus() {
			r.metrics.yieldedBytes.Add(float64(lot.Bytes()))
			r.log.Info("a copy beyond its lot's second made way", "delivery", lot.Admitted().ID.Short(), "lot", lot.Index(), "for", t.delivery.ID.Short(), "its lot", t.order.Lot)
		}
	}
	order.IfFreed = 0
	if _, err := r.postOrder(ctx, order); err != nil {
		r.log.Debug("could not order the lot for which room was made", "err", err)
	}
}

// readBetterCopies reads the whole of a withdrawn copy's lot from two better holders, and returns them, or else nil.
func (r *relay) readBetterCopies(ctx context.Context, policy repair.Policy, lot *lotstore.Lot) []placement.Witness {
	a, read := lot.Admitted(), r.betterHolders(ctx, lot, makesWay)
	head, err := lot.Head()
	if err != nil {
		return nil
	}
	for _, w := range read {
		call, cancel := context.WithTimeout(ctx, policy.FetchTimeout(a.Geometry))
		err := holder.Auditor{Client: r.peers, Network: r.net, Delivery: a}.ReadLot(call, w.Relay.Peer(), lot.Index(), head.Pieces)
		if cancel(); err != nil {
			r.log.Debug("a copy stays, since another can't be read", "delivery", a.ID.Short(), "err", err)
			return nil
		}
	}
	return read
}

// mayGo reports whether a withdrawn copy may be deleted, since the holders that were read still have the lot, and its
// stripe can spare it.
func (r *relay) mayGo(ctx context.Context, lot *lotstore.Lot, read []placement.Witness) bool {
	wasNotRead := func(w placement.Witness) bool {
		return !slices.ContainsFunc(read, func(other placement.Witness) bool { return other.Relay.ID == w.Relay.ID })
	}
	byThoseRead := func(c *placement.Counter) placement.Rule {
		return func(lot int, own placement.Witness, others []placement.Witness) []placement.Witness {
			return c.MakesWay(lot, own, slices.DeleteFunc(others, wasNotRead))
		}
	}
	return r.outlasts(ctx, lot, r.askHolder) && r.betterHolders(ctx, lot, byThoseRead) != nil
}

// A hearing finds out what a relay that the keepers name holds of a stripe.
type hearing func(ctx context.Context, a *statement.Admitted, named placement.Holding) placement.Holding

func (*relay) takeKeepersWord(_ context.Context, _ *statement.Admitted, named placement.Holding) placement.Holding {
	return named
}

func (r *relay) askHolder(ctx context.Context, a *statement.Admitted, named placement.Holding) placement.Holding {
	return r.ask(ctx, a, named.Relay.Peer(), askTimeout, named.Lots.At(rand.N(named.Lots.Len()))).kept().Holding
}

// outlasts reports whether a lot's stripe survives the loss of any k-1 volunteers without the relay's copy of that lot.
func (r *relay) outlasts(ctx context.Context, lot *lotstore.Lot, hear hearing) bool {
	a, relays := lot.Admitted(), r.follower.Roster()
	stripe := a.Geometry.Stripe(lot.Index())
	found, named := r.findStripe(ctx, a, stripe), map[identity.ID][]int{}
	for column, peers := range byColumn(a, stripe, found) {
		for _, w := range r.others(peers) {
			named[w.Relay.ID] = append(named[w.Relay.ID], a.Geometry.Lot(stripe, column))
		}
	}
	holdings := make([]placement.Holding, 0, len(named)+1)
	for id, lots := range named {
		listed, _ := relays.Get(id)
		holdings = append(holdings, placement.Holding{Relay: listed, Lots: delivery.Lots(lots...), Placed: delivery.Lots(lots...)})
	}
	var asking errgroup.Group
	asking.SetLimit(censusAsks)
	for i := range holdings {
		asking.Go(func() error {
			holdings[i] = hear(ctx, a, holdings[i])
			return nil
		})
	}
	_ = asking.Wait() // nothing fails
	self, listed := relays.Get(r.node.Key.ID())
	stored, _, err := r.lotsOf(a.ID)
	if !listed || err != nil {
		return false
	}
	record, err := stored.Record()
	own := placement.Holding{Relay: self, Lots: record.Lots.Without(r.shedLots(a.ID)).Without(delivery.Lots(lot.Index())), Placed: r.placement(a.ID).Lots}
	return err == nil && placement.NewCounter(r.terms(a), relays).Outlasts(stripe, append(holdings, own))
}
