package relay

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/wire"
	"baton/internal/storage/lotstore"
	"baton/internal/system/wait"
)

// rereadPause is how many times as long as a reading took it stands for, so that no delivery's readers get more than
// about a tenth of the disk's time.
const rereadPause = 10

// rereads are the readings that healers have asked for, since an audit misses most damage. One lot is read at a time.
type rereads struct {
	asked wait.Signal

	mu sync.Mutex
	of map[delivery.ID]*reread
}

type reread struct {
	unread []*lotstore.Lot
	took   time.Duration
	until  time.Time // once all is read, no other reading begins before this
}

func newRereads() *rereads { return &rereads{asked: wait.NewSignal(), of: map[delivery.ID]*reread{}} }

func (r *relay) serveReread(ctx context.Context, from identity.ID, request wire.CustodyRequest) (wire.RereadReply, error) {
	stored, a, err := r.lotsOf(request.Delivery)
	if err != nil {
		return wire.RereadReply{}, r.refusal(err)
	}
	if _, isUser, err := r.admitAsker(ctx, a, from, request); err != nil {
		return wire.RereadReply{}, r.refusal(err)
	} else if !isUser { // a node could ask that of every delivery
		return wire.RereadReply{}, r.refusal(wire.Forbidden.Refuse("only a delivery's users have it read again"))
	}
	return wire.RereadReply{Left: r.rereads.begin(a.ID, stored.Signed(), time.Now())}, nil
}

// begin has lots read, unless their delivery is being read or just was, and returns the bytes that are left.
func (rs *rereads) begin(id delivery.ID, lots []*lotstore.Lot, now time.Time) (left int64) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	maps.DeleteFunc(rs.of, func(_ delivery.ID, r *reread) bool { return len(r.unread) == 0 && now.After(r.until) })
	if rs.of[id] == nil {
		rs.of[id] = &reread{unread: lots}
		rs.asked.Raise()
	}
	for _, lot := range rs.of[id].unread {
		left += lot.Bytes()
	}
	return left
}

// next returns the reading that has had least time so far, or nil.
func (rs *rereads) next() *reread {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	open := slices.DeleteFunc(slices.Collect(maps.Values(rs.of)), func(r *reread) bool { return len(r.unread) == 0 })
	if len(open) == 0 {
		return nil
	}
	return slices.MinFunc(open, func(a, b *reread) int { return cmp.Compare(a.took, b.took) })
}

// reread does the readings until ctx ends.
func (r *relay) reread(ctx context.Context) error {
	for ctx.Err() == nil {
		reading, began := r.rereads.next(), time.Now()
		if reading == nil {
			select {
			case <-r.rereads.asked:
			case <-ctx.Done():
			}
			continue
		}
		r.scrubTurn(ctx, reading.unread[:1], began, catchUpBytes) // only this goroutine changes a reading
		r.rereads.mu.Lock()
		reading.unread, reading.took = reading.unread[1:], reading.took+time.Since(began)
		reading.until = time.Now().Add(max(rereadPause*reading.took, wire.RereadStands))
		r.rereads.mu.Unlock()
	}
	return nil
}
