// Package census asks a delivery's keepers and holders how well it is held. Users and record nodes both judge by it.
package census

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/remote/holder"
	"baton/internal/remote/lookup"
)

const (
	// answerTime, and six round trips, is how long a keeper may take, or a holder's answer stand still.
	answerTime = 2 * time.Second
	// sweepTime bounds the asking of relays that nobody named as holders. Nobody waits for a routine census.
	sweepTime, routineSweepTime = 5 * time.Second, 2 * time.Minute
	// spareTime is how much of a query's 15 s may go to a closer look at the holders.
	spareTime = 4 * time.Second
)

// A Config says who asks about which delivery.
type Config struct {
	Finder    lookup.Finder
	Terms     placement.Terms
	Only      delivery.LotSet // the lots that a report is about; empty means all
	Roster    *roster.Roster
	Settled   bool // see [custody.Evidence.Unsettled]
	RoundTrip time.Duration
	Window    *holder.Window // shared by censuses that run at the same time
	// Routine is for a record node, which asks about every delivery again and again, and is given no pieces.
	Routine bool
	// Checked is that of an earlier routine census of the delivery, if any. Each lookup replaces it.
	Checked lookup.Checked
	// Signers, if not nil, returns the holders at the time of the handoff.
	Signers func(context.Context, *roster.Roster) (lookup.Holders, error)
	// Heard, if not nil, is told of each answer, and whether it signs for data that the relay can't show.
	Heard func(relay identity.ID, lied bool)
}

// A Census audits each relay at most once.
type Census struct {
	Config
	nonce   custody.Nonce
	timeout time.Duration
	calls   sync.WaitGroup
	// vouched has the lots of the holders on which the keepers agree. They audit those, so no proof is asked for.
	vouched map[identity.ID]delivery.LotSet

	mu      sync.Mutex
	asked   map[identity.ID]bool
	named   map[identity.ID]lookup.Holder // by the roll call or the keepers, with the lots of both
	answers map[identity.ID]holder.Answer // of those that have said what they hold
	// cutShort lists the relays that were still being asked when the census ran out of time. Their silence says nothing.
	cutShort []identity.ID
}

// New returns a census that has asked nobody yet.
func New(config Config) *Census {
	return &Census{
		Config: config, nonce: holder.NewNonce(), timeout: answerTime + 6*config.RoundTrip,
		asked: map[identity.ID]bool{}, answers: map[identity.ID]holder.Answer{}, named: map[identity.ID]lookup.Holder{},
	}
}

// Take asks those that the roll call and the keepers name and, if copies are
// short then, the rest of the roster. Named holders that the roster lacks are
// asked last: they count as no copy, but while one answers, its lots are not lost.
func (c *Census) Take(ctx context.Context) {
	named := func(holders lookup.Holders, _ error) { // the rest of the roster makes up for an error
		for _, h := range holders.All() {
			c.name(h)
			if relay, listed := c.Roster.Get(h.ID); listed {
				c.ask(ctx, relay.Peer(), h.Record.Lots)
			}
		}
	}
	c.calls.Go(func() { named(c.askKeepers(ctx)) })
	for id, lots := range c.vouched {
		relay, _ := c.Roster.Get(id)
		c.ask(ctx, relay.Peer(), lots)
	}
	if c.Signers != nil {
		named(c.Signers(ctx, c.Roster))
	}
	c.calls.Wait()
	report := c.Report()
	if report.Verdict == placement.Safe {
		return
	}
	timeout := sweepTime
	if c.Routine {
		timeout = routineSweepTime
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for _, relay := range c.Roster.Relays() {
		c.ask(ctx, relay.Peer(), delivery.LotSet{})
	}
	if report.Verdict == placement.Lost || report.Verdict == custody.Unknown {
		for _, h := range c.named {
			c.ask(ctx, h.Peer, h.Record.Lots)
		}
	}
	c.calls.Wait()
}

func (c *Census) askKeepers(ctx context.Context) (holders lookup.Holders, err error) {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	if !c.Routine {
		return c.Finder.Find(ctx, c.Roster)
	}
	holders, c.Checked, err = c.Finder.FindAgain(ctx, c.Roster, c.Checked)
	return holders, err
}

func (c *Census) name(h lookup.Holder) {
	c.mu.Lock()
	defer c.mu.Unlock()
	h.Record.Lots, h.Refusing = h.Record.Lots.Union(c.named[h.ID].Record.Lots), h.Refusing || c.named[h.ID].Refusing
	c.named[h.ID] = h
}

// ask starts to audit the relay, which is said to hold those lots. One that refuses the question counts as silent, and so as no copy.
func (c *Census) ask(ctx context.Context, relay network.Peer, claimed delivery.LotSet) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.asked[relay.ID] {
		return
	}
	c.asked[relay.ID] = true
	c.calls.Go(func() {
		var answer holder.Answer
		audit := func(ctx context.Context) bool {
			var err error
			answer, err = c.audit(ctx, relay, claimed)
			return err == nil || wire.Unknown.Has(err) // only that says that the relay holds nothing
		}
		fetch := func(ctx context.Context) bool { return c.fetch(ctx, relay, answer) == nil }
		if c.Window.Do(ctx, c.timeout, c.RoundTrip, audit, fetch) {
			c.note(relay.ID, c.afterReading(ctx, relay, answer))
		} else if ctx.Err() != nil {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.cutShort = append(c.cutShort, relay.ID)
		}
	})
}

// afterReading asks a holder with a slow disk again until it has checked its rows or the spare time is over, and returns its last answer.
func (c *Census) afterReading(ctx context.Context, relay network.Peer, answer holder.Answer) holder.Answer {
	for answer.Unread && len(answer.Failed) == 0 && c.Window.Age() < spareTime && ctx.Err() == nil {
		c.Window.Do(ctx, c.timeout, c.RoundTrip, func(ctx context.Context) bool {
			next, err := c.audit(ctx, relay, answer.Lots)
			if err == nil {
				answer = next
			} else if ctx.Err() == nil { // it is not merely slow
				answer.Unread = false
			}
			return err == nil
		})
	}
	return answer
}

// audit returns an answer that names all the lots which were audited, or none. A holder withdraws a lot in which
// the audit finds damage, and must then prove several others, or it could go on withdrawing until it is asked for
// one that it has. A holder for which the keepers vouch need prove nothing, as long as it has just the vouched
// lots.
func (c *Census) audit(ctx context.Context, relay network.Peer, claimed delivery.LotSet) (holder.Answer, error) {
	vouched := c.vouched[relay.ID]
	if vouched.Len() > 0 {
		claimed = delivery.LotSet{}
	}
	for spots := 1; ; {
		var lots []int
		for _, at := range rand.Perm(claimed.Len())[:min(spots, claimed.Len())] {
			lots = append(lots, claimed.At(at))
		}
		answer, err := holder.Auditor(c.Finder).Ask(ctx, relay, c.nonce, lots...)
		withdrawn := slices.ContainsFunc(lots, func(lot int) bool { return !answer.Lots.Has(lot) })
		if err != nil || answer.Lots.Len() == 0 || len(answer.Failed) > 0 || len(lots) == 0 && answer.Lots.Equal(vouched) || len(lots) > 0 && !withdrawn {
			return answer, err
		}
		if withdrawn {
			spots, answer.Lots = wire.MaxSpots, answer.Lots.Intersect(claimed)
		}
		claimed = answer.Lots
	}
}

// fetch fails unless the relay gives some of its bytes as it would in a download. One that is vouched for has done so for the keepers.
func (c *Census) fetch(ctx context.Context, relay network.Peer, answer holder.Answer) error {
	if c.Routine || c.vouched[relay.ID].Len() > 0 && c.Window.Age() > spareTime {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 2*c.timeout) // it takes a connection of its own, and a turn on the relay's uplink
	defer cancel()
	return holder.Auditor(c.Finder).Fetch(ctx, relay, answer)
}

func (c *Census) note(id identity.ID, answer holder.Answer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	lied := len(answer.Failed) > 0
	if lied {
		answer = holder.Answer{}
	}
	if c.answers[id] = answer; c.Heard != nil {
		c.Heard(id, lied)
	}
}
