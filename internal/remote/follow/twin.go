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
	"baton/internal/core/wire"
	"baton/internal/system/wait"
)

// ErrTwin is what [Follower.Run] returns once an older process has authenticated with the relay's own key.
var ErrTwin = errors.New("a copy of this relay is already running")

// twinLoop calls the address that the roster lists for this relay's id, if the entry is from another boot. After a
// restart or a move, that reaches nothing, or this process. Only an answer under the relay's own key counts, so no
// record node can make the relay stop.
func (f *Follower) twinLoop(ctx context.Context) {
	for tries := 0; ctx.Err() == nil; {
		changed := f.Changed()
		entry, listed := f.Roster().Get(f.config.Node.Key.ID())
		if !listed || entry.Boot == f.config.Boot || !f.Fresh() {
			tries, _ = 0, wait.Until(ctx, changed)
			continue
		}
		call, cancel := context.WithTimeout(ctx, locateTimeout)
		if other, err := transport.Do(call, f.config.Client, entry.Peer(), wire.Twin, f.process()); err == nil {
			f.meet(other, " at "+entry.Addr)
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
	f.meet(other, " elsewhere")
	return f.process(), nil
}

func (f *Follower) process() wire.Process {
	return wire.Process{Boot: f.config.Boot, Started: f.config.Started.UnixMilli()}
}

// meet stops the later of two processes that run the same relay. Both compare the same two start times, so exactly
// one stops, whatever their clocks say.
func (f *Follower) meet(other wire.Process, where string) {
	own := f.process()
	if other.Boot == own.Boot || cmp.Or(cmp.Compare(own.Started, other.Started), bytes.Compare(own.Boot[:], other.Boot[:])) < 0 {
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
