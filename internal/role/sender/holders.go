package sender

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"baton/internal/core/admission"
	"baton/internal/core/fault"
	"baton/internal/core/geometry"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/engine/tuning"
	"baton/internal/remote/follow"
	"baton/internal/system/wait"
)

// checkHolders refuses, with no wait, a package that the allowed relays could not keep if they were
// empty, unless one of them has lately left and may be back soon.
func (s *send) checkHolders(ctx context.Context, g geometry.Geometry) error {
	if s.Holders.IsZero() {
		return nil
	}
	relays, err := s.checkWorthWaiting(ctx, admission.Offer{Geometry: g, Copies: s.Copies, Holders: s.Holders})
	if err != nil {
		return err
	}
	if unknown := Unmatched(s.Holders, relays); len(unknown) > 0 {
		s.Progress.Warn(fmt.Sprintf("no relay that is up matches %q; if that is misspelt, `baton widen` adds the right name", unknown))
	}
	return nil
}

// Unmatched returns the regions and volunteers in holders that none of relays has.
func Unmatched(holders roster.Filter, relays *roster.Roster) []string {
	unknown := holders.Sorted()
	for _, relay := range relays.Relays() {
		unknown.Regions = slices.DeleteFunc(unknown.Regions, func(name string) bool { return name == relay.Region })
		unknown.Volunteers = slices.DeleteFunc(unknown.Volunteers, func(name string) bool { return name == relay.Volunteer })
	}
	return slices.Concat(unknown.Regions, unknown.Volunteers)
}

// checkWorthWaiting returns a fresh roster, or an error if no amount of waiting would get a restricted offer admitted.
func (s *send) checkWorthWaiting(ctx context.Context, offer admission.Offer) (*roster.Roster, error) {
	relays, err := s.freshRoster(ctx)
	if err != nil || admission.CheckWorthWaiting(offer, relays, placement.MeanLife) == nil {
		return relays, err
	}
	absences, known := follow.AskAbsencesWithin(ctx, s.Home.Network, s.Client, offer.Holders)
	if !known || slices.ContainsFunc(absences.Latest, func(left wire.Absence) bool { return left.Within(offer.Holders) }) {
		return relays, nil
	}
	if relays, err = s.freshRoster(ctx); err != nil { // one may have come back between the two questions
		return nil, err
	}
	return relays, admission.CheckWorthWaiting(offer, relays, placement.MeanLife)
}

// checkRelays returns why relays are too few for an offer, however empty they are.
func checkRelays(offer admission.Offer, relays *roster.Roster) error {
	err := placement.Feasible(offer.Geometry, offer.Copies, relays)
	if err == nil && !offer.Holders.IsZero() {
		err = admission.CheckWorthWaiting(offer, relays, placement.MeanLife)
	}
	return err
}

// explainRefusal marks a refusal of admission as a lack of relays, if that is its cause. The record nodes give the
// cause only as text.
func (r *run) explainRefusal(ctx context.Context, refusal error) error {
	terms := r.attempt.terms()
	relays, err := r.fetchRoster(ctx)
	if err == nil && fault.LacksRelays(checkRelays(admission.Offer{Geometry: terms.Geometry, Copies: terms.Copies, Holders: terms.Holders}, relays.Taking(terms.Format))) {
		return fault.ForLackOfRelays(refusal)
	}
	return refusal
}

// whileWorthWaiting returns a context that ends if relays which the attempt needs drain for good before it is
// on record. From then on `widen` can help it.
func (s *send) whileWorthWaiting(ctx context.Context) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	id, terms := s.attempt.id(), s.attempt.terms()
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for !terms.Holders.IsZero() && wait.Sleep(ctx, tuning.Standstill) == nil {
			if known, err := s.readOf(ctx, id); known != nil || err != nil {
				return
			}
			if _, err := s.checkWorthWaiting(ctx, admission.Offer{Geometry: terms.Geometry, Copies: terms.Copies, Holders: terms.Holders}); err != nil {
				cancel(err)
			}
		}
	})
	return ctx, func() {
		cancel(nil)
		watcher.Wait()
	}
}

// errWidened ends a run of the upload's machine, so that the next can use more relays.
var errWidened = errors.New("more relays may hold the delivery now")

// holders returns the relays that the run may use.
func (r *run) holders() roster.Filter {
	if r.known != nil {
		return r.known.Holders
	}
	return r.attempt.terms().Holders
}

// widened reports whether the user has allowed more relays since the run began.
func (r *run) widened(ctx context.Context) bool {
	holders := r.holders()
	if holders.IsZero() || !r.confirmed.Load() {
		return false
	}
	now, err := r.records.Holders(ctx, r.admitted)
	return err == nil && holders.Widened(now).Key() != holders.Key() // after an error, the next FetchRoster job asks again
}
