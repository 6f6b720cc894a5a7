package heal

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/wire"
	"baton/internal/engine/tuning"
	"baton/internal/system/progress"
	"baton/internal/system/wait"
)

const (
	// rereadsAtOnce bounds the calls, and not the readings, which go on between them.
	rereadsAtOnce = 32
	// A holder gets as long for its reading as this many bytes a second need, so that no liar holds up the others' lots.
	leastReadRate = 4 << 20
	// mostSilence is how long a holder's reading is awaited without an answer. The healer's own line may be down.
	mostSilence = 2 * time.Minute
)

// A reading is a holder's check of all that it has of a delivery. A census only samples, so it misses damage that no
// download has met yet.
type reading struct {
	left     int64 // the fewest bytes that the holder has said are unread
	asked    bool
	finished bool // or refused, so that asking again is of no use
	refused  bool
}

// readings are those that a healing has asked for.
type readings map[readingOf]*reading

type readingOf struct {
	delivery delivery.ID
	holder   identity.ID
}

// A poll is one wait for a reading.
type poll struct {
	*reading
	*stock
	holder     network.Peer
	due, heard time.Time
	gains      bool // it is the first for its reading, or the holder has read further
	over       bool
}

func (rs readings) finished() (n int) {
	for _, r := range rs {
		if r.finished {
			n++
		}
	}
	return n
}

// needed returns a poll for each holder of a lot of which no holder has finished its reading. At first those are all.
func (rs readings) needed(stocks []*stock) (polls []*poll) {
	for _, s := range stocks {
		of := func(h placement.Holding) *reading {
			key := readingOf{s.Terms.Delivery, h.Relay.ID}
			if rs[key] == nil {
				rs[key] = &reading{left: math.MaxInt64}
			}
			return rs[key]
		}
		var read delivery.LotSet
		for _, h := range s.report.Evidence.Shown {
			if of(h).finished {
				read = read.Union(h.Lots)
			}
		}
		for _, h := range s.report.Evidence.Shown {
			if unread := h.Lots.Without(read); unread.Len() > 0 && (s.Only.Len() == 0 || unread.Intersect(s.Only).Len() > 0) {
				bytes := int64(h.Lots.Len()) * s.Terms.Geometry.LotBytes(0)
				due := time.Now().Add(tuning.Stall + time.Duration(bytes/leastReadRate)*time.Second)
				polls = append(polls, &poll{reading: of(h), stock: s, holder: h.Relay.Peer(), heard: time.Now(), due: due, gains: !of(h).asked})
			}
		}
	}
	return polls
}

// await waits for the [readings.needed], but not for long if a holder is slow or silent. If a lot then has only such
// holders, it returns a reason to go on waiting. It warns of holders that are too old for the call.
func (rs readings) await(ctx context.Context, stocks []*stock, shown *progress.Tracker) error {
	all := rs.needed(stocks)
	for polls, pauses := slices.Clone(all), (wait.Backoff{First: wire.RereadStands / 100, Longest: wire.RereadStands / 5}); ; {
		var asking errgroup.Group
		asking.SetLimit(rereadsAtOnce)
		for _, p := range polls {
			asking.Go(func() error { p.ask(ctx); return nil })
		}
		_ = asking.Wait() // none fails
		if slices.ContainsFunc(polls, func(p *poll) bool { return p.gains }) {
			shown.Advance(0) // each poll has its own deadline
		}
		if polls = slices.DeleteFunc(polls, func(p *poll) bool { return p.over }); len(polls) == 0 {
			break
		} else if err := wait.Sleep(ctx, pauses.Next()); err != nil {
			return err
		}
	}
	if refused := slices.DeleteFunc(all, func(p *poll) bool { return !p.refused }); len(refused) > 0 && ctx.Err() == nil {
		shown.Warn(fmt.Sprintf("not all holders can check what they have (%d did not), so damage there may have gone unseen", len(refused)))
	}
	if len(rs.needed(stocks)) > 0 {
		return fault.Later.Errorf("the only holders of some parts have not finished checking them")
	}
	return nil
}

func (p *poll) ask(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, wire.RereadStands/2)
	defer cancel()
	p.asked = true
	reply, err := transport.Do(ctx, p.Finder.Client, p.holder, wire.Reread, wire.CustodyRequest{Delivery: p.Terms.Delivery, Ticket: p.Finder.Ticket})
	if err != nil && (fault.Later.Has(err) || ctx.Err() != nil) {
		p.over = time.Since(p.heard) > mostSilence
		return
	}
	if reply.Left < p.left {
		p.left, p.gains = reply.Left, true
	}
	p.heard, p.refused, p.finished = time.Now(), err != nil, err != nil || reply.Left <= 0
	p.over = p.finished || p.heard.After(p.due)
}
