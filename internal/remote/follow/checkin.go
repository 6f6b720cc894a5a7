package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/remote/chain"
	"baton/internal/system/wait"
)

const (
	reportEvery    = time.Second
	leastReportGap = 100 * time.Millisecond
	checkInTimeout = 15 * time.Second // the record node's dial-back is part of it
)

var errNotYet = errors.New("it has not checked in yet")

// CheckInNow makes the follower read the relay's report at once, and send it if it has changed enough to matter. It
// does not block.
func (f *Follower) CheckInNow() { f.report.Raise() }

// SayDrained tells the record nodes at once that the relay has handed all its lots on, and leaves for good.
func (f *Follower) SayDrained() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.drained = true
	f.checkInEverywhere()
}

// reportLoop starts the check-ins: the first, and one for each real change.
func (f *Follower) reportLoop(ctx context.Context) {
	for first := true; ctx.Err() == nil; first = false {
		if f.tell(f.config.Report(), first) {
			f.checkInEverywhere()
			_ = wait.Sleep(ctx, max(leastReportGap, f.pace().Push/2))
		}
		select {
		case <-time.After(max(reportEvery, 2*f.pace().Push)):
		case <-f.report:
		case <-ctx.Done():
		}
	}
}

// tell adopts the report now for the check-ins, if it differs enough from the last report.
func (f *Follower) tell(now Report, first bool) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	told, last := f.told, f.lastRead
	f.lastRead = now
	if !first && !spaceMoved(told, last, now, f.config.Node.Relay.Capacity, len(f.Roster().Relays())) {
		now.Free, now.Withheld = told.Free, told.Withheld
	}
	if !first && now.Free == told.Free && now.Draining == told.Draining &&
		!backlogMoved(told.Backlog, now.Backlog) {
		return false
	}
	f.told = now
	return true
}

// unused returns the part of the relay's capacity that holds no lots.
func (r Report) unused() int64 { return r.Free + r.Withheld }

// spaceMoved reports whether the free space is worth a report. last is the reading before now. Only the relay's own
// lots earn the fine steps of [roster.SpaceMoved], since other programs may change its disk all day.
func spaceMoved(told, last, now Report, capacity int64, relays int) bool {
	resting := now.unused() == last.unused() && now.unused() != told.unused()
	return roster.SpaceMoved(told.Free, now.Free, capacity-now.Withheld, relays, resting) || told.Withheld > 0 && now.Withheld == 0
}

// backlogMoved reports whether a backlog has changed enough to report. Any change in a count of deliveries is enough.
func backlogMoved(told, now wire.Backlog) bool {
	return countMoved(told.Lots, now.Lots) || countMoved(told.Endangered, now.Endangered) || countMoved(told.Lost, now.Lost) ||
		told.EndangeredDeliveries != now.EndangeredDeliveries || told.LostDeliveries != now.LostDeliveries ||
		told.SecondLostDeliveries != now.SecondLostDeliveries || told.Keeping != now.Keeping || told.Behind != now.Behind
}

// countMoved reports a change of more than an eighth.
func countMoved(told, now int) bool { return 8*max(now-told, told-now) > told }

// checkInLoop repeats each check-in that is due until the node takes it.
func (f *Follower) checkInLoop(ctx context.Context, l *connection) {
	for l.due.Await(ctx) {
		for failures := 0; ctx.Err() == nil; failures++ {
			err := f.checkIn(ctx, l)
			if err == nil {
				break
			}
			pace := f.pace()
			if wire.Unknown.Has(err) {
				f.join.Raise()
			} else if refused(err) || wire.Full.Has(err) {
				pace.Push = pace.CheckIn / 2 // a person has to fix this
			}
			select {
			case <-time.After(backoff(failures, pace)):
			case <-l.due: // there is something new to try
			case <-ctx.Done():
			}
		}
	}
}

func (f *Follower) checkIn(ctx context.Context, l *connection) error {
	call, cancel := context.WithTimeout(ctx, checkInTimeout)
	defer cancel()
	reach, err := chain.Do(call, l.spare(), l.net, l.peer, wire.CheckIn, f.checkInRequest())
	if ctx.Err() != nil {
		return ctx.Err()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if refused(err) && !refused(l.checkInErr) && (f.hasFixedAddr() || !wire.Unreachable.Has(err)) {
		f.config.Log.Warn("a record node refuses this relay", "err", err)
	}
	if wire.Unreachable.Has(err) || err == nil && l.checkInErr != nil {
		f.relocate()
	}
	if l.checkInErr = err; err == nil || refused(err) {
		l.reach = reach
		f.judged.Raise()
	}
	return err
}

// refused reports whether a record node has turned the relay down, which is more than temporary trouble.
func refused(err error) bool {
	return wire.Unreachable.Has(err) || wire.Forbidden.Has(err) || wire.Conflict.Has(err)
}

func (f *Follower) checkInRequest() wire.CheckInRequest {
	f.mu.Lock()
	defer f.mu.Unlock()
	settings := f.config.Node.Relay
	return wire.CheckInRequest{
		Member: settings.Member, Addr: f.ownAddr(), Way: f.way, Boot: f.config.Boot,
		Capacity: settings.Capacity - f.told.Withheld, Free: f.told.Free, Withheld: f.told.Withheld,
		Uplink: settings.DeclaredUplink(), Draining: f.told.Draining, Drained: f.drained, Away: f.config.Away,
		Backlog: f.told.Backlog, Time: time.Now().Unix(),
	}
}

// Reachability returns nil if enough record nodes have called this relay back
// where every recipient can, and list it. Otherwise it says why they don't.
func (f *Follower) Reachability() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	var refusal, silence error
	accepted := 0
	for _, l := range f.connections {
		switch {
		case refused(l.checkInErr):
			refusal = l.checkInErr
		case wire.Unknown.Has(l.checkInErr):
			silence = cmp.Or(f.joinErr, l.checkInErr)
		case l.checkInErr != nil || l.watchErr != nil:
			silence = cmp.Or(silence, l.watchErr, l.checkInErr)
		default:
			accepted++
		}
	}
	if accepted <= f.views.net.Faulty {
		return fmt.Errorf("%d of %d record nodes list this relay: %w", accepted, len(f.connections), cmp.Or(refusal, silence))
	}
	if entry, _ := f.Roster().Get(f.config.Node.Key.ID()); entry.OutOfReach {
		return fmt.Errorf("it answers only at %s, and its copies count only if it can be called over %s", entry.Addr, f.views.net.Family())
	}
	return nil
}

// Refused reports whether more record nodes than may lie refuse to list the relay, as after its withdrawal.
func (f *Follower) Refused() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	nodes := 0
	for _, l := range f.connections {
		if wire.Forbidden.Has(l.checkInErr) {
			nodes++
		}
	}
	return nodes > f.views.net.Faulty
}
