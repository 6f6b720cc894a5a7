package follow

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/system/wait"
)

// ErrTwin is what [Follower.Run] returns once an older process has authenticated with the relay's own key.
var ErrTwin = errors.New("a copy of this relay is already running")

// twinLoop calls the address that the roster lists for this relay's id, if the entry is from another boot. After a
// restart or a move, that reaches nothing, or this process. Only an answer under the relay's own key counts, so no
// record node can make the relay stop.
func (f *Follower) twinLoop(ctx context.Context) {
	met := map[roster.Boot]int{}
	for tries := 0; ctx.Err() == nil; {
		changed := f.Changed()
		entry, listed := f.Roster().Get(f.config.Node.Key.ID())
		if !listed || entry.Boot == f.config.Boot || !f.Fresh() {
			tries, _ = 0, wait.Until(ctx, changed)
			continue
		}
		call, cancel := context.WithTimeout(ctx, locateTimeout)
		byAge := met[entry.Boot] < meetingsByAge
		if other, err := transport.Do(call, f.config.Client, entry.Peer(), wire.Twin, f.process(byAge)); err == nil {
			met[other.Boot]++
			f.meet(f.process(byAge), other, " at "+entry.Addr)
		}
		cancel()
		tries++
		_ = wait.Sleep(ctx, backoff(tries, f.pace()))
	}
}

func (f *Follower) serveTwin(_ context.Context, from identity.ID, other wire.Process) (wire.Process, error) {
	if from != f.config.Node.Key.ID() {
		return wire.Process{}, wire.Forbidden.Refuse("only the relay's own key may ask")
	}
	own := f.process(true)
	f.meet(own, other, " elsewhere")
	return own, nil
}

func (f *Follower) process(withAge bool) wire.Process {
	own := wire.Process{Boot: f.config.Boot, Started: f.config.Started.UnixMilli()}
	if withAge {
		own.Age = max(time.Since(f.config.Started).Milliseconds(), 1)
	}
	return own
}

// If two processes began within a call's delay, each finds itself the older. After so many calls, they go by dates.
const meetingsByAge = 3

// compareStarts orders two processes by how long they have run, since their clocks may disagree. If one does not say
// that, it goes by their dates, which are the same in every call.
func compareStarts(a, b wire.Process) int {
	if a.Age != 0 && b.Age != 0 {
		return cmp.Compare(b.Age, a.Age)
	}
	return cmp.Or(cmp.Compare(a.Started, b.Started), bytes.Compare(a.Boot[:], b.Boot[:]))
}

// meet stops the later of two processes that run the same relay. own is measured after other, so a delay
// never stops the earlier one.
func (f *Follower) meet(own, other wire.Process, where string) {
	if other.Boot == own.Boot || compareStarts(own, other) <= 0 {
		return
	}
	since := time.UnixMilli(other.Started).Format(time.DateTime)
	err := fault.WithHint(fmt.Errorf("%w%s, since %s: it has the same key, so this one stops, and deletes nothing", ErrTwin, where, since),
		"to move the relay here, stop the other first; a second relay needs an invite and a folder of its own")
	select {
	case f.twin <- err:
	default:
	}
}
