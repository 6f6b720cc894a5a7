package recipient

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/core/record"
	"baton/internal/core/roster"
	"baton/internal/remote/census"
	"baton/internal/remote/follow"
	"baton/internal/remote/holder"
	"baton/internal/system/progress"
)

// A CustodyReport is what the holders said just now.
type CustodyReport struct {
	census.Report
	Released  bool // it has ended, so nobody was asked
	HandedOff bool
	// SilentSince is set for a loss, if relays that may hold it have left the roster. It is when the last of them left.
	SilentSince time.Time
}

// Custody asks a delivery's holders what they hold, and spot-checks each. It is
// for the sender and the recipients. Short copies are no error, and a holder
// that does not answer promptly counts as no copy, and as no loss.
func Custody(ctx context.Context, opts Options) (CustodyReport, error) {
	return takeCensus(ctx, opts, holder.NewWindow(opts.Client.Line()), func(c *census.Census) census.Report {
		opts.Progress.Phase("asking the holders", 0)
		c.Take(ctx)
		return c.Report()
	})
}

// Verdict says how well a delivery that was handed off is held, by [census.Census.Sample]. Concurrent calls share
// a window.
func Verdict(ctx context.Context, opts Options, window *holder.Window) (CustodyReport, error) {
	return takeCensus(ctx, opts, window, func(c *census.Census) census.Report { return c.Sample(ctx) })
}

// Glance is like [Verdict], by [census.Census.Glance], for one delivery in a list. While its keepers don't answer,
// its verdict is unknown.
func Glance(ctx context.Context, opts Options, window *holder.Window) (CustodyReport, error) {
	return takeCensus(ctx, opts, window, func(c *census.Census) census.Report {
		c.Patient = true
		if report, ok := c.Glance(ctx); ok {
			return report
		}
		return c.Sample(ctx)
	})
}

func takeCensus(ctx context.Context, opts Options, window *holder.Window, take func(*census.Census) census.Report) (CustodyReport, error) {
	s := newSession(ctx, opts)
	defer s.close()
	c, err := s.newCensus(ctx, window)
	if err != nil {
		return CustodyReport{}, err
	}
	var lent *census.Census
	if s.record.Borrows() && !s.released() {
		// The record nodes delete the description of the lender when they release the patch.
		if lent, err = s.lendersCensus(ctx, c); err != nil && (!fault.NotFound.Has(err) || !s.releasedSince(ctx)) {
			return CustodyReport{}, err
		}
	}
	if s.released() {
		take = (*census.Census).Report
	}
	var report census.Report
	if lent != nil {
		var own sync.WaitGroup
		own.Go(func() { report = take(c) })
		borrowed := take(lent)
		own.Wait()
		report = report.Plus(borrowed)
	} else {
		report = take(c)
	}
	held, err := CustodyReport{Report: report, Released: s.released(), HandedOff: s.record.Certificate != nil}, context.Cause(ctx)
	if report.Verdict == placement.Lost && held.HandedOff && !held.Released {
		held.SilentSince = s.lastDeparture(ctx)
	}
	return held, err
}

// lastDeparture returns when a relay that may hold lots last left the roster, or zero if none is known to be away.
// Repair may have given lots to any relay, so the first holders' departures would overstate the silence.
func (s *session) lastDeparture(ctx context.Context) time.Time {
	const patience = 2 * time.Second // a silent record node must not hold up the verdict for long
	ctx, cancel := context.WithTimeout(ctx, patience+s.RoundTrip+s.queueTime())
	defer cancel()
	away, _ := follow.AskAbsencesWithin(ctx, s.Home.Network, s.Client, s.record.Holders)
	for _, left := range slices.Backward(away.Latest) {
		if at := time.UnixMilli(left.At); left.Within(s.record.Holders) && !at.Before(s.record.HandedOff.Add(-dateSlack)) {
			return at
		}
	}
	return time.Time{}
}

// releasedSince reads the record again, and reports whether the delivery is released by now.
func (s *session) releasedSince(ctx context.Context) bool {
	if rec, err := progress.Await(ctx, s.Progress, func() (*record.Record, error) { return s.read(ctx) }); err == nil {
		s.record = rec
	}
	return s.released()
}

// newCensus waits for the record and the roster.
func (s *session) newCensus(ctx context.Context, window *holder.Window) (*census.Census, error) {
	rec, err := progress.Await(ctx, s.Progress, func() (*record.Record, error) { return s.read(ctx) })
	if err != nil {
		return nil, err
	}
	s.looks = true
	me, _ := s.line(rec)
	s.record, s.geometry = rec, rec.Admitted.Geometry
	if s.Home.Key.ID() != rec.Sender {
		if err := s.actAs(ctx, me); err != nil {
			return nil, err
		}
	}
	s.finder.aim(rec, s.me.Ticket)
	relays, err := progress.Await(ctx, s.Progress, func() (*roster.Roster, error) {
		if s.released() { // no relay is asked, and a guest is no longer shown the roster
			return roster.New(nil), nil
		}
		relays, err := s.finder.roster.wait(ctx)
		if err != nil {
			s.finder.refreshRoster()
		}
		return relays, err
	})
	if err != nil {
		return nil, err
	}
	return census.New(census.Config{
		Finder: s.finder.lookup, Terms: rec.Placement(), Roster: relays, Settled: s.finder.settled.Load(),
		RoundTrip: s.RoundTrip + s.queueTime(), Window: window, Signers: s.finder.signers, Heard: s.heardHolder,
	}), nil
}

// queueTime returns how long a call may wait behind the handshakes of the others, under a limit on what the user sends.
func (s *session) queueTime() time.Duration {
	const queuedBytes = 64 << 10
	limit := float64(s.Client.Line().UpLimit())
	if limit == 0 {
		return 0
	}
	return time.Duration(queuedBytes / limit * float64(time.Second))
}

func (s *session) heardHolder(relay identity.ID, lied bool) {
	if s.Progress.Advance(0); lied {
		s.Progress.Warn(fmt.Sprintf("relay %s signs for data that it can't show, and is not counted", relay.Short()))
	}
}
