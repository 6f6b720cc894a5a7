package sender

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
)

// An Outcome keeps what editors know of their changes, since a deputy who is removed can't read the record
// again. A nil Outcome keeps nothing.
type Outcome struct {
	mu       sync.Mutex
	traces   map[delivery.ID]trace
	versions []delivery.ID // see [wire.LastEdit]
	removed  bool
}

// A trace is what a deputy has seen of one delivery, and done to it.
type trace struct {
	read    *record.Set
	seen    *record.Record
	unseen  []digest.Hash // her statements since then
	changed bool
}

func (o *Outcome) trace(id delivery.ID) trace {
	if o == nil {
		return trace{}
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.traces[id]
}

func (o *Outcome) edit(id delivery.ID, change func(*trace)) {
	if o == nil {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.traces == nil {
		o.traces = map[delivery.ID]trace{}
	}
	t := o.traces[id]
	change(&t)
	o.traces[id] = t
}

// Changed reports whether a change to a delivery is on record.
func (o *Outcome) Changed(id delivery.ID) bool { return o.trace(id).changed }

// After returns the record as a deputy last saw it, or nil if it lacks a change of hers.
func (o *Outcome) After(id delivery.ID) *record.Record {
	if t := o.trace(id); t.unseen == nil {
		return t.seen
	}
	return nil
}

func (o *Outcome) noteChange(id delivery.ID, statements []signed.Message) {
	o.edit(id, func(t *trace) {
		t.changed = true
		for _, m := range statements {
			t.unseen = append(t.unseen, m.Hash())
		}
	})
}

// removal reports whether the user has been removed as a deputy since her change, and which versions were live then.
func (o *Outcome) removal() (versions []delivery.ID, removed bool) {
	if o == nil {
		return nil, false
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.versions, o.removed
}

// settleTimeout bounds a deputy's wait for the end of her removal. That command may have died.
const settleTimeout = time.Minute

// afterRead passes on the result of a read. If it shows that a deputy has been removed since her change, afterRead
// asks what has become of the change, and returns the record that she last saw, with the change.
func (e Editor) afterRead(ctx context.Context, id delivery.ID, known *record.Record, unread error) (*record.Record, error) {
	t := e.Outcome.trace(id)
	if unread == nil && known.Sender != e.Home.ID() {
		e.Outcome.edit(id, func(t *trace) { t.read, t.seen, t.unseen = e.Records.LastSet(id), known, nil })
	}
	if !fault.NotFound.Has(unread) || !t.changed || t.read == nil || t.read.Len() == 0 {
		return known, unread
	} else if _, removed := e.Outcome.removal(); removed && t.unseen == nil {
		return t.seen, nil
	}
	var last wire.LastEdit
	began := time.Now()
	mayBeUndone := errors.New("may yet overrule it")
	err := e.Progress.Retry(ctx, func() (err error) {
		if known, last, err = e.Records.LastEdit(ctx, t.read, t.unseen); err != nil || !last.Unsettled || last.Undone || t.unseen == nil || known.Cancelled {
			return err
		} else if time.Since(began) < settleTimeout {
			return fault.Later.Errorf("the sender is removing you as a deputy, and may overrule your change")
		}
		return mayBeUndone
	})
	switch {
	case errors.Is(err, mayBeUndone):
		return nil, fault.WithHint(fmt.Errorf("your change to delivery %s is on record, but you are no longer a deputy of its sender, whose unfinished `baton deputy remove` %w", id.Short(), err),
			"ask the sender to look at `baton status`")
	case fault.Later.Has(err):
		return nil, fmt.Errorf("your change to delivery %s is on record: %w", id.Short(), err)
	case err != nil: // the record nodes are too old to say, or she is withdrawn
		return nil, unread
	case last.Undone:
		return nil, fmt.Errorf("your change to delivery %s is not in effect: you are no longer a deputy of its sender, who has overruled it", id.Short())
	}
	e.Outcome.edit(id, func(t *trace) {
		t.seen, t.unseen = known, nil
		e.Outcome.versions, e.Outcome.removed = last.Versions, true
	})
	return known, nil
}
