package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/allowance"
	"baton/internal/core/identity"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/system/wait"
)

// judgeInterval is how often a relay with a limit or hours checks whether it may go on working.
const judgeInterval = time.Second

// A resting relay that holds nothing and is told to drain works for visitTime, since only
// the network can say whether its port is needed. It tries again once in Timers.Announce.
const visitTime = 30 * time.Second

var errShiftOver = errors.New("the shift is over")

// shifts is the state that a relay keeps across all its shifts and rests.
type shifts struct {
	Config
	meter   *meter
	ration  *allowance.Ration // nil without a monthly limit
	line    *transport.Line
	started time.Time
	// left is why the last shift was given up. Having handed its lots on, the relay has less
	// to pay for, and still stays away until left.Until.
	left allowance.Status
	last Status // the status at the end of that shift
	// mount is where the lots' disk was mounted in the latest shift.
	mount string

	drainUnsaved atomic.Bool
}

// Run serves, within the volunteer's limit and hours, until ctx ends, and then returns
// nil. Every shift has a new boot id, so only what the relay signs from then on counts.
func Run(ctx context.Context, config Config) error {
	if err := (&shifts{Config: config}).checkStore(); err != nil {
		return err
	}
	forgetDrained(config.Node)
	m, err := openMeter(config.Node)
	if err != nil {
		return err
	}
	defer func() {
		if err := m.close(); err != nil {
			config.Log.Warn("the last of the traffic is not counted", "err", err)
		}
	}()
	if m.terms != (allowance.Terms{}) {
		_ = m.learnTime(ctx) // or else it goes by this machine's clock for now
	}
	ctx, cancel := context.WithCancel(ctx)
	var keeping sync.WaitGroup
	defer keeping.Wait()
	defer cancel()
	keeping.Go(func() { m.keepTime(ctx) })
	s := &shifts{Config: config, meter: m, line: m.line(m.terms.Ceiling()), started: time.Now()}
	if m.terms.MonthlyLimit > 0 {
		s.loadRation()
		keeping.Go(func() { s.keepRation(ctx) })
	}
	for err = s.takeSeat(ctx); err == nil && ctx.Err() == nil; {
		// The first shift may end before it uses the network, and only show what the relay holds.
		if err = s.work(ctx); err == nil && ctx.Err() == nil {
			if s.whyAway() != "" {
				err = s.rest(ctx)
			}
		}
	}
	return err
}

func (s *shifts) work(ctx context.Context) error {
	r, err := open(s)
	if err != nil {
		return err
	}
	err = r.serve(ctx)
	s.last, s.left = r.status(), *r.allowanceStatus.Load()
	_ = s.meter.settle() // a crash at rest must not lose what the shift carried; a failure shows in trouble
	if errors.Is(err, errShiftOver) {
		return nil
	}
	return err
}

// judge applies what the volunteer's limit and hours now ask. A relay that has begun to leave goes on leaving.
// If it began for its hours, the limit can still become its reason, and it then keeps the rest for handing on.
func (r *relay) judge() error {
	if r.meter.visiting() && r.drain.ordered.Load() {
		return nil
	}
	was := r.allowanceStatus.Load()
	allowanceStatus, now := r.meter.judge(r.store.Usage().Bytes, r.follower.Roster())
	switch {
	case was.State == allowance.Leaving && !was.Lasts(now):
		return errShiftOver
	case was.State == allowance.Leaving && allowanceStatus.State != allowance.Resting && (was.ForLimit || !allowanceStatus.ForLimit):
		return nil
	}
	r.allowanceStatus.Store(&allowanceStatus)
	r.reach.SetSpare(allowanceStatus.Intake)
	switch allowanceStatus.State {
	case allowance.Resting:
		return errShiftOver
	case allowance.Leaving:
		r.log.Info("handing its lots on", "why", r.explain(allowanceStatus))
		r.beginDrain()
		r.follower.CheckInNow()
	}
	return nil
}

// beyondReserve returns what users may still take. A fast line would spend the reserve before the next [relay.judge].
// They may have the reserve too once the relay has found that it can't hand on.
func (r *relay) beyondReserve() int64 {
	if r.meter.terms.MonthlyLimit == 0 || r.drain.stuck.Load() {
		return math.MaxInt64
	}
	return r.meter.reserveAt.Load() - r.meter.cost.Load()
}

func (r *relay) keepTerms(ctx context.Context) (err error) {
	for r.meter.terms != (allowance.Terms{}) && err == nil && wait.Sleep(ctx, judgeInterval) == nil {
		err = r.judge()
	}
	return err
}

func (s *shifts) explain(allowanceStatus allowance.Status) string {
	why := "its hours are " + s.meter.terms.Hours.String()
	if allowanceStatus.ForLimit {
		why = "its monthly limit is nearly used up"
	}
	return fmt.Sprintf("%s; it looks again at %s", why, allowanceStatus.Until.Local().Format("15:04 on 2 January"))
}

// resting reports whether the relay must stay off the network, and why.
func (s *shifts) resting() (allowance.Status, bool) {
	allowanceStatus, now := s.meter.judge(s.last.Used, roster.New(nil))
	if allowanceStatus.State != allowance.Resting && s.left.State == allowance.Leaving && s.left.Lasts(now) {
		return s.left, true
	}
	return allowanceStatus, allowanceStatus.State == allowance.Resting
}

// whyAway says why no shift can begin, or returns "" if a shift can begin.
func (s *shifts) whyAway() string {
	if allowanceStatus, resting := s.resting(); resting {
		return s.explain(allowanceStatus)
	} else if err := s.Node.AskStore(s.checkStore); err != nil {
		return err.Error()
	}
	return ""
}

// rest answers only the relay's operator, until it may work again.
func (s *shifts) rest(ctx context.Context) error {
	s.Log.Info("resting", "why", s.whyAway())
	listener, err := transport.Listen(ctx, s.Node.Local().Addr)
	if err != nil {
		return fmt.Errorf("listen for the operator: %w", err)
	}
	if s.Ready != nil {
		s.Ready()
	}
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer cancel()
	watching.Go(func() {
		defer cancel()
		for wait.Sleep(ctx, judgeInterval) == nil && s.whyAway() != "" {
			if s.mayVisit() && s.meter.beginVisit(s.Node.Network.Timers.Announce) {
				return
			}
		}
	})
	mux := http.NewServeMux()
	transport.Handle(mux, wire.Status, s.serveRestingStatus)
	transport.Handle(mux, wire.Drain, func(ctx context.Context, from identity.ID, none wire.None) (Status, error) {
		if from == s.Node.Key.ID() {
			s.noteDrain()
		}
		return s.serveRestingStatus(ctx, from, none)
	})
	server := transport.Server{Key: s.Node.Key, Line: new(transport.Line), Handler: mux, Streams: func(*transport.Stream) {}, MaxConns: addressConns, Log: s.Log}
	return server.Serve(ctx, localListener{listener})
}

// mayVisit reports whether a resting relay is told to drain, and has nothing to hand on.
func (s *shifts) mayVisit() bool {
	return s.last.Lots+s.last.Damaged+s.last.Filling == 0 && toldToDrain(s.Node) && s.checkStore() == nil
}

func (s *shifts) serveRestingStatus(_ context.Context, from identity.ID, _ wire.None) (Status, error) {
	if from != s.Node.Key.ID() {
		return Status{}, errNotOperator
	}
	status := Status{ID: s.last.ID, Capacity: s.last.Capacity, Used: s.last.Used, Deliveries: s.last.Deliveries, Lots: s.last.Lots, Damaged: s.last.Damaged, Missing: s.last.Missing}
	if status.Resting, status.Draining = cmp.Or(s.whyAway(), "it is about to work again"), toldToDrain(s.Node); status.Draining {
		status.DrainLeft, status.PortNeeded = status.Lots+status.Damaged, s.last.PortNeeded // it can't ask who else has them
	}
	status.Trouble = s.folderTrouble()
	if err := s.Node.AskStore(s.checkStore); err != nil {
		status.Trouble = err.Error()
	}
	s.addTraffic(&status)
	return status, nil
}

// folderTrouble says what the relay could not write to its folder, if anything.
func (s *shifts) folderTrouble() string {
	if s.drainUnsaved.Load() {
		return drainUnsavedText
	} else if err := s.meter.trouble(); err != nil {
		return err.Error()
	}
	return ""
}

func (s *shifts) addTraffic(status *Status) {
	tally, now := s.meter.read()
	status.Hours = s.meter.terms.Hours.In(now.Local())
	status.SentBytes, status.ReceivedBytes, status.UptimeSeconds = s.line.Sent(), s.line.Received(), int64(time.Since(s.started).Seconds())
	status.MonthBytes, status.MonthlyLimit, status.Carried = tally.Month(), s.meter.terms.MonthlyLimit, tally.Carried
}

// A localListener hangs up on callers from other machines.
type localListener struct{ net.Listener }

func (l localListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil || transport.IsLocal(conn) {
			return conn, err
		}
		_ = conn.Close()
	}
}
