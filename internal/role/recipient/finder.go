package recipient

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/custody"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/mech/fetch"
	"baton/internal/mech/follow"
	"baton/internal/mech/lookup"
)

// keeperTimeout is short because the roll call and the roster stand in for keepers.
const keeperTimeout = 5 * time.Second

// A finder is the network as the fetcher sees it.
type finder struct {
	fetch.Remote
	session  *session
	lookup   lookup.Finder
	roster   *future[*roster.Roster]
	rollCall *future[custody.RollCall]
	searched bool
	known    atomic.Pointer[roster.Roster] // set before any holder is found

	warnOfClock sync.Once
}

func newFinder(s *session) *finder {
	f := &finder{session: s}
	f.refreshRoster()
	return f
}

// refreshRoster falls back on the cached roster, which comes with the error.
func (f *finder) refreshRoster() {
	h, ask := f.session.Home, f.session.Roster
	if ask == nil || f.roster != nil {
		ask = func(ctx context.Context) (follow.Survey, error) {
			return follow.Ask(ctx, h.Network, f.session.Client, h.RosterFile())
		}
	}
	f.roster = start(f.session.tasks, func(ctx context.Context) (*roster.Roster, error) {
		survey, err := ask(ctx)
		if err != nil {
			return follow.Cached(h.Network, h.RosterFile()), err
		}
		if warning := follow.ClockWarning(survey.ClockOffset); warning != "" {
			f.warnOfClock.Do(func() { f.session.Progress.Warn(warning) })
		}
		return survey.Roster, nil
	})
}

// aim points f at a delivery, and starts fetching its roll call.
func (f *finder) aim(rec *record.Record, ticket identity.Signature) {
	s := f.session
	f.Remote = fetch.Remote{Client: s.Client, Ticket: ticket}
	f.lookup = lookup.Finder{Client: s.Client, Network: s.Home.Network, Delivery: rec.Admitted, Ticket: ticket}
	f.rollCall = start(s.tasks, func(ctx context.Context) (custody.RollCall, error) {
		if rec.Certificate == nil || len(rec.Release) > 0 {
			return custody.RollCall{}, nil
		}
		encoded, err := s.attachment(ctx, rec.Certificate.Receipts)
		if err != nil {
			return custody.RollCall{}, err
		}
		return codec.Decode[custody.RollCall](encoded)
	})
}

// Find implements [fetch.Relays]. The keepers know best, but the roll call comes
// over connections that are open already, so both are asked at once.
func (f *finder) Find(ctx context.Context, wide bool, found func(fetch.Holders)) error {
	if f.searched {
		f.refreshRoster()
	}
	f.searched = true
	relays, rosterErr := f.roster.wait(ctx)
	if relays == nil {
		return rosterErr
	}
	f.known.Store(relays)
	var asking sync.WaitGroup
	var keepersErr, allErr error
	ask := func(err *error, source func() (lookup.Holders, error)) {
		asking.Go(func() {
			var holders lookup.Holders
			if holders, *err = source(); *err == nil {
				found(holders)
			}
		})
	}
	ask(&keepersErr, func() (lookup.Holders, error) { return f.askKeepers(ctx, relays, keeperTimeout) })
	if wide {
		ask(&allErr, func() (lookup.Holders, error) { return f.lookup.AskAll(ctx, relays) })
	}
	signers, rollCallErr := f.signers(ctx, relays)
	if wide {
		found(signers)
	} else if rollCallErr == nil {
		found(listed{signers, relays})
	}
	asking.Wait()
	if wire.Released.Has(keepersErr) || wire.Released.Has(allErr) {
		return fetch.ErrReleased
	}
	return errors.Join(rosterErr, rollCallErr)
}

func (f *finder) uplink(id identity.ID) int64 {
	relay, _ := f.known.Load().Get(id)
	return relay.Uplink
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
	call, err := f.rollCall.wait(ctx)
	return f.lookup.FromRollCall(relays, call), err
}

// listed leaves out the holders that the roster lacks. Days after the handoff,
// most of them are gone for good.
type listed struct {
	holders lookup.Holders
	relays  *roster.Roster
}

func (l listed) Of(lot int) []network.Peer {
	return slices.DeleteFunc(l.holders.Of(lot), func(p network.Peer) bool {
		_, up := l.relays.Get(p.ID)
		return !up
	})
}
