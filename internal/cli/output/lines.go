package output

// This file writes the lines that --progress-json adds to standard output.

import (
	"context"
	"sync"
	"time"

	"baton/internal/system/progress"
	"baton/internal/system/wait"
)

// lineEvery is the least time between two lines of progress, unless the phase has changed.
const lineEvery = time.Second

type startedLine struct {
	Delivery string `json:"delivery"`
}

type progressLine struct {
	Delivery string `json:"delivery,omitempty"`
	Phase    string `json:"phase"`
	Done     int64  `json:"done_bytes"`
	Total    int64  `json:"total_bytes"`
	Waiting  string `json:"waiting,omitempty"`
	InLine   int    `json:"in_line,omitempty"`
}

type errorLine struct {
	Error string `json:"error"`
	Hint  string `json:"hint,omitempty"`
	Code  int    `json:"code"`
}

// Failure reports why a command ends with an exit code. program begins each line for people.
func (p Printer) Failure(program, message, hint string, code int) {
	if p.Notef("%s: %s", program, message); hint != "" {
		p.Notef("%s: hint: %s", program, hint)
	}
	if p.Progress {
		_ = p.writeJSON("error", errorLine{message, hint, code}) // the exit code says it too
	}
}

// writeProgress writes what tracker shows until stop is called, and a last time then.
func (p Printer) writeProgress(tracker *progress.Tracker) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var writer sync.WaitGroup
	writer.Go(func() {
		var last progressLine
		var written time.Time
		for more := true; more; {
			more = wait.Sleep(ctx, refreshEvery) == nil
			s := tracker.Snapshot()
			now := progressLine{s.Delivery, s.Phase, s.Done, s.Total, s.Waiting, s.Turn.Place}
			if now == last || more && now.Delivery == last.Delivery && now.Phase == last.Phase && time.Since(written) < lineEvery {
				continue
			} else if now.Delivery != last.Delivery && now.Delivery != "" {
				_ = p.writeJSON("started", startedLine{now.Delivery}) // the result's write reports a reader who has left
			}
			_ = p.writeJSON("progress", now) // likewise
			last, written = now, time.Now()
		}
	})
	return func() {
		cancel()
		writer.Wait()
	}
}
