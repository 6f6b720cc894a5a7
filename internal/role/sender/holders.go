package sender

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"baton/internal/core/admission"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/geometry"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/remote/follow"
)

// checkHolders refuses, with no wait, a package that the allowed relays could not keep if they were
// empty, unless one of them has lately left and may be back soon.
func (s *send) checkHolders(ctx context.Context, g geometry.Geometry) error {
	if s.Holders.IsZero() {
		return nil
	}
	relays, err := s.freshRoster(ctx)
	if err != nil {
		return err
	}
	err = admission.CheckWorthWaiting(admission.Offer{Geometry: g, Copies: s.Copies, Holders: s.Holders}, relays, placement.MeanLife)
	if err != nil && !s.allowedMayBeAway(ctx) {
		return err
	}
	unknown := s.Holders.Sorted()
	for _, relay := range relays.Relays() {
		unknown.Regions = slices.DeleteFunc(unknown.Regions, func(name string) bool { return name == relay.Region })
		unknown.Volunteers = slices.DeleteFunc(unknown.Volunteers, func(name string) bool { return name == relay.Volunteer })
	}
	if !unknown.IsZero() {
		s.Progress.Warn(fmt.Sprintf("no relay that is up matches %q; if that is misspelt, `baton widen` adds the right name", slices.Concat(unknown.Regions, unknown.Volunteers)))
	}
	return nil
}

// allowedMayBeAway reports whether the roster may lack a relay that the send allows.
func (s *send) allowedMayBeAway(ctx context.Context) bool {
	absences, known := follow.AskAbsences(ctx, s.Home.Network, s.Client)
	return !known || slices.ContainsFunc(absences.Latest, func(left wire.Absence) bool {
		return s.Holders.Allows(&roster.Relay{Addr: left.Addr, Region: left.Region, Volunteer: left.Volunteer})
	})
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
	return err == nil && holders.Widened(now).Key() != holders.Key() // or the next roster asks again
}

// Widen allows more regions or volunteers to hold a delivery, for good.
func (e Editor) Widen(ctx context.Context, id delivery.ID, more roster.Filter) error {
	known, err := e.live(ctx, id)
	if err != nil {
		return err
	}
	if len(more.Regions) > 0 && len(known.Holders.Regions) == 0 || len(more.Volunteers) > 0 && len(known.Holders.Volunteers) == 0 {
		return fault.Usage.Errorf("delivery %s is not restricted in that way: it may be held on any %s", id.Short(), known.Holders)
	}
	wider := known.Holders.Widened(more)
	if err := wider.Check(); err != nil || wider.Key() == known.Holders.Key() {
		return err
	}
	return e.propose(ctx, id, []signed.Message{sign(e, statement.Amendment{Delivery: id, Seq: known.NextSeq, Holders: more})}, nil)
}
