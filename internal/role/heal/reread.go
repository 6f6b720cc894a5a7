package heal

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/connect/transport"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/engine/tuning"
	"baton/internal/system/progress"
	"baton/internal/system/wait"
)

const (
	// rereadsAtOnce bounds the calls, and not the readings, which go on between them.
	rereadsAtOnce = 32
	// A holder gets as long for its reading as this many bytes a second need, so that no liar holds a healing up.
	leastReadRate = 4 << 20
	// mostSilence is how long a holder's reading is awaited without an answer. The healer's own line may be down.
	mostSilence = 2 * time.Minute
)

// A reading is a holder's check of all that it has of a delivery.
type reading struct {
	*stock
	holder network.Peer
	due    time.Time
	heard  time.Time
	over   bool
	done   bool // and not just given up
}

// reread has every holder check all its lots, and returns once they have. A census only samples, so it misses damage
// that no download has met yet. It warns of holders that are too old for the call, too slow or silent.
func reread(ctx context.Context, stocks []*stock, shown *progress.Tracker) error {
	var readings []*reading
	for _, s := range stocks {
		for _, h := range s.report.Evidence.Shown {
			bytes := int64(h.Lots.Len()) * s.Terms.Geometry.LotBytes(0)
			readings = append(readings, &reading{stock: s, holder: h.Relay.Peer(), heard: time.Now(), due: time.Now().Add(tuning.Stall + time.Duration(bytes/leastReadRate)*time.Second)})
		}
	}
	all := slices.Clone(readings)
	for pauses := (wait.Backoff{First: wire.RereadStands / 100, Longest: wire.RereadStands / 5}); ; {
		var asking errgroup.Group
		asking.SetLimit(rereadsAtOnce)
		for _, r := range readings {
			asking.Go(func() error { r.ask(ctx); return nil })
		}
		_ = asking.Wait() // none fails
		shown.Advance(0)  // each reading has its own deadline
		if readings = slices.DeleteFunc(readings, func(r *reading) bool { return r.over }); len(readings) == 0 {
			if unread := slices.DeleteFunc(all, func(r *reading) bool { return r.done }); len(unread) > 0 && ctx.Err() == nil {
				shown.Warn(fmt.Sprintf("not all holders have checked what they have (%d did not), so damage there may have gone unseen", len(unread)))
			}
			return context.Cause(ctx)
		} else if err := wait.Sleep(ctx, pauses.Next()); err != nil {
			return err
		}
	}
}

func (r *reading) ask(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, wire.RereadStands/2)
	defer cancel()
	reply, err := transport.Do(ctx, r.Finder.Client, r.holder, wire.Reread, wire.CustodyRequest{Delivery: r.Terms.Delivery, Ticket: r.Finder.Ticket})
	if err != nil && (fault.Later.Has(err) || ctx.Err() != nil) {
		r.over = time.Since(r.heard) > mostSilence
		return
	}
	r.heard, r.done = time.Now(), err == nil && reply.Left <= 0
	r.over = err != nil || r.done || r.heard.After(r.due)
}
