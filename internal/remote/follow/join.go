package follow

import (
	"context"
	"errors"

	"baton/internal/core/wire"
	"baton/internal/remote/quorum"
	"baton/internal/system/wait"
)

// joinLoop spends the relay's invite whenever an honest record node says that the relay has not joined. The relay
// therefore keeps no local note of its join, which could be lost or wrong.
func (f *Follower) joinLoop(ctx context.Context) {
	node := f.config.Node
	records := quorum.New(node.Network, node.Key, f.config.Client)
	for f.join.Await(ctx) {
		for failures := 0; ctx.Err() == nil && f.unknown(); failures++ {
			err := records.JoinAsRelay(ctx, node.Relay.Member)
			if f.noteJoin(err); err == nil {
				break
			}
			pace := f.pace()
			if errors.Is(err, quorum.ErrRefused) {
				pace.Push = pace.CheckIn / 2 // a person has to fix this
			}
			_ = wait.Sleep(ctx, backoff(failures, pace))
		}
	}
}

// unknown reports whether more nodes than may lie say that the relay has not joined.
func (f *Follower) unknown() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	nodes := 0
	for _, l := range f.connections {
		if wire.Unknown.Has(l.checkInErr) {
			nodes++
		}
	}
	return nodes > f.views.net.Faulty
}

func (f *Follower) noteJoin(err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if errors.Is(err, quorum.ErrRefused) && !errors.Is(f.joinErr, quorum.ErrRefused) {
		f.config.Log.Warn("the record nodes refuse this relay's invite", "err", err)
	}
	f.joinErr = err
	for _, l := range f.connections {
		if err == nil && wire.Unknown.Has(l.checkInErr) {
			l.checkInErr = errNotYet
		}
	}
}
