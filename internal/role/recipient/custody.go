package recipient

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/record"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/remote/holder"
	"baton/internal/remote/lookup"
	"baton/internal/system/progress"
)

const (
	// answerTime, and six round trips, is how long a keeper may take, or a holder's answer stand still.
	answerTime = 2 * time.Second
	// sweepTime bounds the asking of relays that nobody named as holders.
	sweepTime = 5 * time.Second
)

// A CustodyReport is what the holders said just now.
type CustodyReport struct {
	Lots      int
	Wanted    int      // the copies that the sender asked for
	MinCopies int      // of the lot that has fewest
	Copies    []int    // by lot, as the placement rules credit them
	Holders   []Holder // by id
	Health    placement.Health
	Verdict   placement.Verdict // by [custody.Judge]
	Silent    int               // relays on the roster that are said to hold lots, and gave no answer
	Released  bool              // it has ended, so nobody was asked
	HandedOff bool
}

// A Holder is a relay on the roster that answered with a fresh record.
type Holder struct {
	ID                      identity.ID
	Addr, Volunteer, Region string
	Lots                    int
	Draining                bool // it counts as no copy
}

// Custody asks a delivery's holders what they hold, and spot-checks each. It is
// for the sender and the recipients. Short copies are no error, and a holder
// that does not answer promptly counts as no copy, and as no loss.
func Custody(ctx context.Context, opts Options) (CustodyReport, error) {
	s := newSession(ctx, opts)
	defer s.close()
	c, err := s.newCensus(ctx, holder.NewWindow(opts.Client.Link()))
	if err != nil {
		return CustodyReport{}, err
	}
	if !s.released() {
		s.Progress.Phase("asking the holders", 0)
		c.take(ctx)
	}
	return c.report(), context.Cause(ctx)
}

// newCensus waits for the record and the roster.
func (s *session) newCensus(ctx context.Context, window *holder.Window) (*census, error) {
	rec, err := progress.Await(ctx, s.Progress, func() (*record.Record, error) { return s.read(ctx) })
	if err != nil {
		return nil, err
	}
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
	return &census{
		session: s, relays: relays, nonce: holder.NewNonce(), timeout: answerTime + 6*s.RoundTrip,
		window: window, asked: map[identity.ID]bool{}, answers: map[identity.ID]holder.Answer{},
		named: map[identity.ID]lookup.Holder{}, heard: map[identity.ID]bool{}, remnants: custody.Remnants{},
	}, nil
}

// A census asks each relay at most once.
type census struct {
	*session
	relays  *roster.Roster
	nonce   custody.Nonce
	timeout time.Duration
	window  *holder.Window
	calls   sync.WaitGroup
	// vouched has the lots of the holders on which the keepers agree. They audit those, so no proof is asked for.
	vouched map[identity.ID]delivery.LotSet

	mu       sync.Mutex
	asked    map[identity.ID]bool
	named    map[identity.ID]lookup.Holder // by the roll call or the keepers, with the lots of both
	heard    map[identity.ID]bool          // those that have said what they hold
	answers  map[identity.ID]holder.Answer // of those that hold something
	remnants custody.Remnants
}

// take asks those that the roll call and the keepers name and, if copies are
// short then, the rest of the roster. Named holders that the roster lacks are
// asked last: they count as no copy, but while one answers, its lots are not lost.
func (c *census) take(ctx context.Context) {
	named := func(holders lookup.Holders, _ error) { // the rest of the roster makes up for an error
		for _, h := range holders.All() {
			c.name(h)
			if relay, listed := c.relays.Get(h.ID); listed {
				c.ask(ctx, relay.Peer(), h.Record.Lots)
			}
		}
	}
	c.calls.Go(func() { named(c.finder.askKeepers(ctx, c.relays, c.timeout)) })
	for id, lots := range c.vouched {
		relay, _ := c.relays.Get(id)
		c.ask(ctx, relay.Peer(), lots)
	}
	named(c.finder.signers(ctx, c.relays))
	c.calls.Wait()
	report := c.report()
	if report.Verdict == placement.Safe {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, sweepTime)
	defer cancel()
	for _, relay := range c.relays.Relays() {
		c.ask(ctx, relay.Peer(), delivery.LotSet{})
	}
	if report.Verdict == placement.Lost || report.Verdict == custody.Unknown {
		for _, h := range c.named {
			c.ask(ctx, h.Peer, h.Record.Lots)
		}
	}
	c.calls.Wait()
}

func (c *census) name(h lookup.Holder) {
	c.mu.Lock()
	defer c.mu.Unlock()
	h.Record.Lots = h.Record.Lots.Union(c.named[h.ID].Record.Lots)
	c.named[h.ID] = h
}

// ask starts to audit the relay, which is said to hold those lots.
func (c *census) ask(ctx context.Context, relay network.Peer, claimed delivery.LotSet) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.asked[relay.ID] {
		return
	}
	c.asked[relay.ID] = true
	c.calls.Go(func() {
		c.window.Do(ctx, c.timeout, c.RoundTrip, func(ctx context.Context) bool {
			answer, err := c.audit(ctx, relay, claimed)
			if err != nil && !wire.Unknown.Has(err) { // it may pass, and so does not say that the relay holds nothing
				return false
			}
			c.note(relay.ID, answer)
			return true
		})
	})
}

// audit returns an answer that names the lot which was audited, or none. A holder withdraws
// a lot in which the audit finds damage, and must then prove another. One that is vouched for need not, while it has just those lots.
func (c *census) audit(ctx context.Context, relay network.Peer, claimed delivery.LotSet) (holder.Answer, error) {
	vouched := c.vouched[relay.ID]
	if vouched.Len() > 0 {
		claimed = delivery.LotSet{}
	}
	for {
		var lots []int
		if claimed.Len() > 0 {
			lots = append(lots, claimed.At(rand.N(claimed.Len())))
		}
		answer, err := holder.Auditor(c.finder.lookup).Ask(ctx, relay, c.nonce, lots...)
		if err != nil || answer.Lots.Len() == 0 || len(lots) == 0 && answer.Lots.Equal(vouched) || slices.ContainsFunc(lots, answer.Lots.Has) {
			return answer, err
		}
		claimed = answer.Lots
	}
}

func (c *census) note(id identity.ID, answer holder.Answer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.Progress.Advance(0)
	c.heard[id] = true
	if len(answer.Failed) > 0 {
		c.Progress.Warn(fmt.Sprintf("relay %s signs for data that it can't show, and is not counted", id.Short()))
		return
	}
	if c.remnants.Add(answer.Remnants); answer.Lots.Len() > 0 {
		c.answers[id] = answer
	}
}

// report judges the answers so far.
func (c *census) report() CustodyReport {
	evidence, silent := custody.Evidence{Unsure: map[identity.ID]delivery.LotSet{}, Remnants: c.remnants, Unsettled: !c.finder.settled.Load()}, 0
	for _, relay := range c.relays.Relays() {
		if answer, holds := c.answers[relay.ID]; holds {
			evidence.Shown = append(evidence.Shown, answer.Holding(relay))
		} else if lots, vouched := c.vouched[relay.ID]; vouched && !c.asked[relay.ID] {
			evidence.Shown = append(evidence.Shown, placement.Holding{Relay: relay, Lots: lots, Placed: lots})
		} else if !c.heard[relay.ID] {
			said := c.named[relay.ID].Record.Lots
			evidence.Unsure[relay.ID], silent = said, silent+min(said.Len(), 1)
		}
	}
	for id, answer := range c.answers {
		if _, listed := c.relays.Get(id); !listed {
			evidence.Unsure[id] = answer.Lots
		}
	}
	report := c.reportOf(evidence)
	report.Silent = silent
	return report
}

func (c *census) reportOf(evidence custody.Evidence) CustodyReport {
	g, wanted := c.geometry, c.record.Admitted.Copies
	report := CustodyReport{Lots: g.Lots(), Wanted: wanted, Released: c.released(), HandedOff: c.record.Certificate != nil}
	for _, h := range evidence.Shown {
		relay := h.Relay
		report.Holders = append(report.Holders, Holder{relay.ID, relay.Addr, relay.Volunteer, relay.Region, h.Lots.Len(), relay.Draining})
	}
	finding := custody.Judge(placement.NewCounter(c.record.Placement(), c.relays), evidence)
	for _, n := range finding.Counts {
		report.Copies = append(report.Copies, n.Copies)
	}
	report.MinCopies, report.Health, report.Verdict = slices.Min(report.Copies), finding.Health, finding.Verdict
	return report
}
