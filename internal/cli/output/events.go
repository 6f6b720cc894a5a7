package output

import (
	"context"
	"sync"
	"time"

	"baton/internal/system/progress"
	"baton/internal/system/wait"
)

type progressEvent struct {
	Delivery string `json:"delivery"`
	Phase    string `json:"phase"`
	Done     int64  `json:"done_bytes"`
	Total    int64  `json:"total_bytes"`
	Waiting  string `json:"waiting,omitempty"`
}

// Events writes, with --json, what tracker says to standard output until stop is called: the
// delivery once it is known, and from then on the progress, as sparsely as a log has it.
func (p Printer) Events(tracker *progress.Tracker) (stop func()) {
	if !p.JSON {
		return func() {}
	}
	ctx, cancel := context.WithCancel(context.Background())
	var writer sync.WaitGroup
	writer.Go(func() {
		var log progressLog
		for more := true; more; {
			more = wait.Sleep(ctx, refreshEvery) == nil
			state := tracker.Snapshot()
			event := progressEvent{state.Delivery, state.Phase, state.Done, state.Total, state.Waiting}
			// A closed output shows when the result is written.
			if log.learns(state) {
				_ = p.writeJSON("offer", struct {
					Delivery string `json:"delivery"`
				}{state.Delivery})
			}
			if more && state.Delivery != "" && log.due(state, time.Now()) {
				_ = p.writeJSON("progress", event)
			}
		}
	})
	return func() {
		cancel()
		writer.Wait()
	}
}
