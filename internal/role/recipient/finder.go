package recipient

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/engine/download"
	"baton/internal/engine/machine"
	"baton/internal/engine/tuning"
	"baton/internal/remote/follow"
	"baton/internal/remote/lookup"
)

// keeperTimeout is short because the roll call and the roster can stand in for silent keepers.
const keeperTimeout = 5 * time.Second

// dateSlack is how long before the handoff's date a holder may have left: its receipt is older than that date.
const dateSlack = tuning.ReceiptLife

var errReleased = fault.NotFound.Errorf("the delivery has ended, and the relays have deleted it")

// A finder looks for a delivery's holders. It runs one search at a time.
type finder struct {
	session  *session
	lookup   lookup.Finder
	roster   *future[*roster.Roster]
	askedAt  time.Time                        // when the roster was last asked for
	rollCall func() *future[custody.RollCall] // starts to fetch the roll call

	warnOfClock sync.Once
	searched    atomic.Pointer[roster.Roster] // the roster of the latest search
	settled     atomic.Bool                   // see [follow.Survey.Settled]
}

func newFinder(s *session) *finder {
	f := &finder{session: s}
	f.refreshRoster()
	return f
}

// copyFor returns a finder for another session, which begins with f's roster.
func (f *finder) copyFor(s *session) *finder {
	return &finder{session: s, roster: f.roster, askedAt: f.askedAt}
}

// refreshRoster starts to fetch the roster. If that fails, it uses the cached roster, which comes with the error.
func (f *finder) refreshRoster() {
	h, ask := f.session.Home, f.session.Roster
	if ask == nil || f.roster != nil {
		ask = func(ctx context.Context) (follow.Survey, error) {
			return follow.Ask(ctx, h.Network, f.session.Client, h.RosterFile())
		}
	}
	f.askedAt = time.Now()
	f.roster = start(f.session.tasks, func(ctx context.Context) (*roster.Roster, error) {
		survey, err := ask(ctx)
		if err != nil {
			return follow.Cached(h.Network, h.RosterFile()), err
		}
		f.settled.Store(survey.Settled)
		f.session.clock.Set(survey.Time)
		if warning := follow.ClockWarning(survey.ClockOffset); warning != "" {
			f.warnOfClock.Do(func() { f.session.Progress.Warn(warning) })
		}
		return survey.Roster, nil
	})
}

// aim points f at a delivery. Its calls keep no connection, since connections to all the relays that it asks could
// fill a router's table.
func (f *finder) aim(rec *record.Record, ticket identity.Signature) {
	s := f.session
	f.lookup = lookup.Finder{Client: s.relays.Within(rec.Holders, rec.Admitted.Offer).Fleeting(), Network: s.Home.Network, Delivery: rec.Admitted, Ticket: ticket}
	read := func(ctx context.Context) (custody.RollCall, error) {
		if rec.Certificate == nil || len(rec.Release) > 0 {
			return custody.RollCall{}, nil
		}
		encoded, err := s.attachment(ctx, rec.Certificate.Receipts)
		if err != nil {
			return custody.RollCall{}, err
		}
		return codec.Decode[custody.RollCall](encoded)
	}
	f.rollCall = sync.OnceValue(func() *future[custody.RollCall] { return start(s.tasks, read) })
}

// search does a [download.Search]. Holders that the roster lacks are tried only in a search of
// [download.Everyone]: days after the handoff, most of them are gone for good.
func (f *finder) search(ctx context.Context, reach download.Reach, post func(machine.Event)) download.Searched {
	if f.session.released() {
		return download.Searched{Released: errReleased}
	}
	if reach == download.Everyone || time.Since(f.askedAt) > keeperTimeout {
		f.refreshRoster()
	}
	read, h := f.session.SingleNodeRead, f.session.Home
	if reach == download.Signers && read != nil {
		if known := hinted(read.Hints, follow.Cached(h.Network, h.RosterFile())); len(known.Holders) > 0 {
			post(known)
		}
	}
	relays, rosterErr := f.roster.wait(ctx)
	if relays == nil {
		return download.Searched{Partial: true}
	}
	f.searched.Store(relays)
	hints := f.session.Records.Hints(f.session.Delivery)
	if read != nil {
		hints = read.Hints
	}
	if reach == download.Signers && hints != nil {
		if post(hinted(hints, relays)); f.lookup.Delivery.Geometry.Stripes() == 1 {
			return download.Searched{}
		}
	}
	var asking sync.WaitGroup
	var keepersErr, allErr, rollCallErr error
	ask := func(err *error, source func() (lookup.Holders, error)) {
		asking.Go(func() {
			var holders lookup.Holders
			if holders, *err = source(); *err == nil {
				post(found(holders, relays, reach == download.Everyone))
			}
		})
	}
	var listed []download.Holder
	if reach != download.Signers {
		ask(&keepersErr, func() (holders lookup.Holders, err error) {
			holders, err = f.askKeepers(ctx, relays, keeperTimeout)
			listed = found(holders, relays, true).Holders
			return holders, err
		})
	}
	var released, allKnown bool
	var silent, away []network.Peer
	if reach == download.Everyone {
		asking.Go(func() {
			rec := f.latestRecord(ctx)
			released = len(rec.Release) > 0
			away, allKnown = f.awaySince(ctx, rec.HandedOff)
		})
		ask(&allErr, func() (holders lookup.Holders, err error) {
			holders, silent, err = f.lookup.Canvass(ctx, relays)
			return holders, err
		})
	}
	if reach != download.Keepers {
		ask(&rollCallErr, func() (lookup.Holders, error) { return f.signers(ctx, relays) })
	}
	asking.Wait()
	if released || wire.Released.Has(keepersErr) || wire.Released.Has(allErr) {
		return download.Searched{Released: errReleased}
	}
	return download.Searched{Partial: rosterErr != nil || rollCallErr != nil, Unheard: len(silent)+len(away) > 0 || !allKnown, Silent: silent, Away: away, Listed: listed}
}

// complain tells the keepers that a holder refuses this download. It may run beside a search.
func (f *finder) complain(ctx context.Context, holder identity.ID) {
	if relays := f.searched.Load(); relays != nil {
		f.lookup.Complain(ctx, relays, holder)
	}
}

// latestRecord reads the record from a quorum, since relays forget a release when they restart, and a single-node
// read may lack the handoff's date. If the record nodes are silent, it returns the session's record.
func (f *finder) latestRecord(ctx context.Context) *record.Record {
	ctx, cancel := context.WithTimeout(ctx, keeperTimeout)
	defer cancel()
	if rec, err := f.session.Records.Read(ctx, f.session.Delivery); err == nil {
		return rec
	}
	return f.session.record
}

// awaySince returns relays that have left the roster since a time and may return, the latest first, and whether those are all.
func (f *finder) awaySince(ctx context.Context, since time.Time) (away []network.Peer, all bool) {
	absences, ok := follow.AskAbsences(ctx, f.session.Home.Network, f.session.Client)
	for _, left := range slices.Backward(absences.Latest) {
		if left.At >= since.Add(-dateSlack).UnixMilli() {
			away = append(away, network.Peer{ID: left.Relay, Addr: left.Addr})
		}
	}
	return away, ok && absences.Since <= since.UnixMilli()
}

func hinted(hints []wire.Hint, relays *roster.Roster) (event download.Found) {
	lots := map[wire.RelayPrefix]delivery.LotSet{}
	for _, hint := range hints {
		lots[hint.Relay] = lots[hint.Relay].Union(hint.Lots)
	}
	for _, relay := range relays.Relays() {
		if held, ok := lots[wire.RelayPrefix(relay.ID[:])]; ok {
			event.Holders = append(event.Holders, download.Holder{Peer: relay.Peer(), Uplink: float64(relay.Uplink), Lots: held})
		}
	}
	return event
}

func found(holders lookup.Holders, relays *roster.Roster, unlisted bool) (event download.Found) {
	for _, h := range holders.All() {
		if relay, listed := relays.Get(h.ID); listed || unlisted {
			event.Holders = append(event.Holders, download.Holder{Peer: h.Peer, Uplink: float64(relay.Uplink), Lots: h.Sources})
		}
	}
	return event
}

func (f *finder) askKeepers(ctx context.Context, relays *roster.Roster, timeout time.Duration) (lookup.Holders, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return f.lookup.Find(ctx, relays)
}

// signers returns the holders at the time of the handoff.
func (f *finder) signers(ctx context.Context, relays *roster.Roster) (lookup.Holders, error) {
	ctx, cancel := context.WithTimeout(ctx, keeperTimeout)
	defer cancel()
	call, err := f.rollCall().wait(ctx)
	return f.lookup.FromRollCall(relays, call), err
}
