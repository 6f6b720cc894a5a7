package sender

import (
	"sync/atomic"

	"baton/internal/core/record"
)

// An Outcome keeps what editors know of their last change, since a deputy who is removed can't read the record
// again. A nil Outcome keeps nothing.
type Outcome struct {
	changed atomic.Bool
	after   atomic.Pointer[record.Record]
}

// Changed reports whether a change is on record.
func (o *Outcome) Changed() bool { return o.changed.Load() }

// After returns the record by which the change was found to be wholly in effect, or nil.
func (o *Outcome) After() *record.Record { return o.after.Load() }

func (o *Outcome) noteChange() {
	if o != nil {
		o.changed.Store(true)
		o.after.Store(nil)
	}
}

func (o *Outcome) confirm(after *record.Record) {
	if o != nil {
		o.after.Store(after)
	}
}
