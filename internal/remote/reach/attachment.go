package reach

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/share"
	"baton/internal/core/wire"
	"baton/internal/system/wait"
)

const (
	// trialTimeout bounds the relay's call to itself: four round trips over a long distance, with losses.
	trialTimeout = 8 * time.Second
	// maxAnswers bounds the callbacks that are being dialled at once for one middle relay.
	maxAnswers = 128
	// leastPollGap keeps a middle relay from making the polls spin.
	leastPollGap = 2 * time.Millisecond
)

// An attachment is an outbound-only relay's connection to one middle relay.
type attachment struct {
	*Service
	middle roster.Relay
	began  time.Time
	retire time.Time // when another middle relay should take its place
	among  int       // how many relays the roster had when it was drawn
	stop   context.CancelFunc
	proven atomic.Bool // a call has come through it
	over   atomic.Bool

	mu      sync.Mutex
	answers *share.Pool // by the callers' volunteers
}

// run keeps the attachment until it fails, and returns why.
func (a *attachment) run(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	client := transport.NewClient(a.node.Key, a.line)
	defer client.Close()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel(nil)
	startTrials := sync.OnceFunc(func() { tasks.Go(func() { cancel(a.keepTrying(ctx)) }) })
	for attached := false; ; {
		request := wire.AttachRequest{Member: &a.node.Relay.Member}
		if attached {
			request = wire.AttachRequest{Hold: a.follower.Pace().CheckIn}
		}
		poll, done := context.WithTimeout(ctx, request.Hold+pollSlack)
		callbacks, err := transport.Do(poll, client, a.middle.Peer(), wire.Attach, request)
		done()
		if err != nil && !attached || ctx.Err() != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		if attached = err == nil; !attached { // the middle relay gets one more chance: this machine's address may have changed
			client.Close()
		}
		startTrials()
		for _, callback := range callbacks {
			if payer, answer := a.answerTo(callback); a.charge(payer, 1) {
				tasks.Go(func() { answer(ctx); a.charge(payer, -1) })
			}
		}
		_ = wait.Sleep(ctx, leastPollGap)
	}
}

// keepTrying makes the relay call itself through the middle relay now and then, since a lying middle relay may answer
// every poll and pass on no call. It returns once that test has failed.
func (a *attachment) keepTrying(ctx context.Context) error {
	self := network.Peer{ID: a.node.Key.ID(), Addr: network.Via(a.middle.Reach().Main)}
	client := transport.NewClient(a.node.Key, a.line)
	for failed := false; ; {
		trial, done := context.WithTimeout(ctx, trialTimeout)
		_, err := transport.Do(trial, client, self, wire.DialBack, wire.None{})
		done()
		client.Close()
		if err != nil && (failed || !a.proven.Load()) {
			return fmt.Errorf("no call comes through it: %w", err)
		}
		if failed = err != nil; !failed && !a.proven.Swap(true) {
			a.news.Raise()
		}
		pause := a.trialPause()
		if failed {
			pause = time.Second
		}
		if err := wait.Sleep(ctx, pause); err != nil {
			return err
		}
	}
}

// trialPause returns the pause between two checks of what a relay can do through its middle relays.
func (s *Service) trialPause() time.Duration { return max(s.node.Network.Timers.Grace, pollSlack) }

// answerTo returns what a callback request asks for, and who pays. Callers that have no permit and are not on the
// roster share one account.
func (a *attachment) answerTo(callback wire.CallbackRequest) (payer share.Account, answer func(context.Context)) {
	if grant, punches := a.punches.Granted(callback); punches {
		return grant.Payer, func(ctx context.Context) {
			if err := a.punches.Answer(ctx, a.middle.Reach().Main, callback, grant); err != nil {
				a.log.Debug("a punch failed", "middle", a.middle.ID.Short(), "err", err)
			}
		}
	}
	caller, _ := a.follower.Roster().Get(callback.Caller)
	return share.Volunteer(caller.Volunteer), func(ctx context.Context) { a.callBack(ctx, callback) }
}

func (a *attachment) charge(caller share.Account, cost int64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if cost > 0 && !a.answers.Fits(caller, cost) {
		return false
	}
	a.answers.Add(caller, cost)
	return true
}

// callBack calls only the middle relay and relays on the roster, at the addresses
// that the record nodes have checked.
func (a *attachment) callBack(ctx context.Context, callback wire.CallbackRequest) {
	caller := a.middle
	if callback.Caller != caller.ID {
		a.follower.Knows(ctx, callback.Caller)
		caller, _ = a.follower.Roster().Get(callback.Caller)
	}
	if addr := caller.Reach().Main; addr != "" {
		_ = a.Rendezvous.Answer(ctx, addr, callback) // the caller tries another way
	}
}
