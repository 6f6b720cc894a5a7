package sender

import (
	"context"
	"slices"
	"sync"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// An Outcome keeps what a deputy has read and written, since she can't read a record again once she is removed. Her
// removal undoes no write. A nil Outcome keeps nothing.
type Outcome struct {
	mu     sync.Mutex
	traces map[delivery.ID]*trace
}

// A trace is what a deputy has seen of one delivery, and done to it.
type trace struct {
	read    *record.Set
	written []record.Entry
	removed bool // a read after her write was refused
}

// edit calls change with a delivery's trace, and returns a copy of the result.
func (o *Outcome) edit(id delivery.ID, change func(*trace)) trace {
	if o == nil {
		return trace{}
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.traces == nil {
		o.traces = map[delivery.ID]*trace{}
	}
	if o.traces[id] == nil {
		o.traces[id] = &trace{}
	}
	change(o.traces[id])
	return *o.traces[id]
}

// Changed reports whether a change to a delivery is on record.
func (o *Outcome) Changed(id delivery.ID) bool { return o.edit(id, func(*trace) {}).written != nil }

func (o *Outcome) removed(id delivery.ID) bool { return o.edit(id, func(*trace) {}).removed }

// LastSeen returns the record as a deputy last read it, with her changes. It is nil if she has made none.
func (e Editor) LastSeen(ctx context.Context, id delivery.ID) *record.Record {
	t := e.Outcome.edit(id, func(*trace) {})
	if t.written == nil || t.read == nil {
		return nil
	}
	set, err := t.read.Add(t.written...)
	if err != nil {
		return nil
	}
	known := set.Record()
	if set != t.read && !known.ExpiresAt.IsZero() && slices.ContainsFunc(t.written, setsExpiry) { // she lacks its timestamps
		known.ExpiresAt = e.now(ctx).Add(known.Expires)
	}
	return known
}

func setsExpiry(e record.Entry) bool {
	amendment, err := signed.Decode[statement.Amendment](e.Statement)
	return err == nil && amendment.Expires != nil
}

// afterRead passes on the result of a read, or [Editor.LastSeen] if a deputy has been removed since her change.
func (e Editor) afterRead(ctx context.Context, id delivery.ID, known *record.Record, unread error) (*record.Record, error) {
	if unread == nil && known.Sender != e.Home.ID() {
		e.Outcome.edit(id, func(t *trace) { t.read = e.Records.LastSet(id) })
	} else if fault.NotFound.Has(unread) {
		if seen := e.LastSeen(ctx, id); seen != nil {
			e.Outcome.edit(id, func(t *trace) { t.removed = true })
			return seen, nil
		}
	}
	return known, unread
}

// seenAsDeputy returns the series that a deputy can read before her edit, and nil for anyone else.
func (e Editor) seenAsDeputy(ctx context.Context, known *record.Record) (Series, error) {
	if !known.Appointed(e.Home.ID()) {
		return nil, nil
	}
	return e.Series(ctx, known)
}
