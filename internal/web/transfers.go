package web

import (
	"context"
	"encoding/json"
	"errors"
	"runtime/debug"
	"slices"
	"sync"

	"baton"
	"baton/internal/core/fault"
	"baton/internal/mech/disk"
	"baton/internal/mech/home"
	"baton/internal/mech/progress"
	"baton/internal/mech/transport"
)

const (
	// MaxRunning is how many transfers run at once; the others wait in order.
	// Each holds up to 240 MiB of buffers.
	MaxRunning = 3
	// maxTransfers bounds the list. The oldest finished one makes room.
	maxTransfers = 200
	// maxWarnings bounds what is kept of one transfer's warnings.
	maxWarnings = 120
)

type state string

const (
	queued  state = "queued"
	running state = "running"
	stopped state = "stopped"
	failed  state = "failed"
	done    state = "done"
	// A send whose delivery was cancelled can't be resumed.
	cancelled state = "cancelled"
)

func (s state) final() bool { return s == done || s == cancelled }

// A transfer is a job and where it stands.
type transfer struct {
	transferView
	Job job `json:"job"`

	tracker *progress.Tracker  // while it runs
	cancel  context.CancelFunc // while it runs
}

// transfers is the queue of a home's sends and receives. It outlives the page
// in the browser and, on disk, the program.
type transfers struct {
	file  transferFile
	slots int
	work  func(context.Context, job) (outcome, error)

	saving  sync.Mutex // taken before mu
	mu      sync.Mutex
	list    []*transfer // oldest first
	last    int         // the highest number given out
	version int
	changed chan struct{} // closed, and replaced, with each new version
}

func openTransfers(client *baton.Client) (*transfers, error) {
	file, list, err := openTransferFile(&home.Home{Dir: client.Identity().Home})
	if err != nil {
		return nil, err
	}
	ts := &transfers{file: file, slots: MaxRunning, list: list, version: 1, changed: make(chan struct{})}
	ts.work = func(ctx context.Context, j job) (outcome, error) { return j.run(ctx, client) }
	if transport.MaxFlows() < fewFlows {
		ts.slots = 1
	}
	for _, t := range list {
		ts.last = max(ts.last, t.Number)
		if t.State == queued || t.State == running {
			t.State = stopped
		}
	}
	return ts, nil
}

// fewFlows shows a limit on open files that one transfer may use up alone.
const fewFlows = 512

func (ts *transfers) close() { ts.file.unlock() }

// run starts queued transfers as slots come free. Once ctx ends, it returns
// when all have stopped.
func (ts *transfers) run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for ctx.Err() == nil {
		ts.mu.Lock()
		for t := ts.next(); t != nil; t = ts.next() {
			workers.Go(ts.start(ctx, t))
		}
		changed := ts.changed
		ts.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (ts *transfers) next() (first *transfer) {
	free := ts.slots
	for _, t := range slices.Backward(ts.list) {
		if t.State == running {
			free--
		}
		if t.State == queued {
			first = t
		}
	}
	if free <= 0 {
		return nil
	}
	return first
}

// start marks t as running, and returns its work.
func (ts *transfers) start(ctx context.Context, t *transfer) func() {
	ctx, t.cancel = context.WithCancel(ctx)
	t.State, t.Problem, t.Warnings = running, nil, nil
	t.tracker = progress.New(func(message string) { ts.warn(t, message) })
	ts.announce()
	j, tracker := t.Job, t.tracker
	j.begun = t.Delivery
	return func() {
		result, err := ts.work(progress.With(ctx, tracker), j)
		_ = ts.update(func() (*transfer, error) {
			t.finish(result, err, ctx.Err() != nil)
			ts.absorb(t)
			return t, nil
		})
		debug.FreeOSMemory() // the page may now idle for days
	}
}

func (t *transfer) finish(result outcome, err error, cut bool) {
	t.transferView = t.view()
	t.cancel()
	t.tracker, t.cancel, t.Waiting = nil, nil, ""
	switch {
	case err == nil:
		t.State, t.Outcome, t.Job = done, &result, job{}
	case errors.Is(err, baton.ErrCancelled):
		t.State, t.Job = cancelled, job{}
	case cut:
		t.State = stopped
	default:
		t.State, t.Problem = failed, problemOf(err)
	}
}

// add queues a job. It takes the row of an unfinished one that does the same work.
func (ts *transfers) add(j job, heading string) (added transferView, err error) {
	err = ts.update(func() (*transfer, error) {
		t, err := ts.entry(j, heading)
		if err == nil {
			t.resume()
			added = t.view()
		}
		return t, err
	})
	return added, err
}

func (ts *transfers) entry(j job, heading string) (*transfer, error) {
	if i := slices.IndexFunc(ts.list, func(t *transfer) bool { return sameWork(t.Job, j) }); i >= 0 {
		t := ts.list[i]
		if t.Job = j; t.Sending && t.State != running {
			t.Delivery = "" // the user asks anew, whatever became of it
		}
		return t, nil
	}
	if len(ts.list) >= maxTransfers {
		oldest := slices.IndexFunc(ts.list, func(t *transfer) bool { return t.State.final() })
		if oldest < 0 {
			return nil, fault.Later.Errorf("%d transfers are unfinished, which is the most that the list holds", maxTransfers)
		}
		ts.list = slices.Delete(ts.list, oldest, oldest+1)
	}
	ts.last++
	t := &transfer{Job: j, transferView: transferView{Number: ts.last, Sending: j.Send != nil, Heading: heading, Place: placeOf(string(j.Path)).Text, State: queued}}
	if j.Receive != nil {
		t.Delivery = j.Receive.Delivery.String()
	}
	ts.list = append(ts.list, t)
	return t, nil
}

func (t *transfer) resume() {
	if t.State == stopped || t.State == failed {
		t.State = queued
	}
}

// steer stops, resumes or removes a transfer.
func (ts *transfers) steer(number int, action string) error {
	return ts.update(func() (*transfer, error) {
		i := slices.IndexFunc(ts.list, func(t *transfer) bool { return t.Number == number })
		if i < 0 {
			return nil, fault.NotFound.Errorf("that transfer is no longer in the list")
		}
		t := ts.list[i]
		switch {
		case action == "stop" && t.State == running:
			t.cancel()
		case action == "stop" && t.State == queued:
			t.State = stopped
		case action == "resume":
			t.resume()
		case action == "remove" && t.State != running:
			ts.list = slices.Delete(ts.list, i, i+1)
		default:
			return nil, fault.Usage.Errorf("a transfer that is %s does not allow that", t.State)
		}
		return t, nil
	})
}

// update applies edit to one transfer, and returns when the list is synced. The
// work and the page don't wait for the disk: they learn of the change at once.
func (ts *transfers) update(edit func() (*transfer, error)) error {
	ts.mu.Lock()
	t, err := edit()
	ts.announce()
	ts.mu.Unlock()
	if err != nil {
		return err
	}
	if err := ts.save(); err != nil {
		ts.warn(t, "the list of transfers is not saved: "+err.Error())
	}
	return nil
}

func (ts *transfers) save() error {
	ts.saving.Lock()
	defer ts.saving.Unlock()
	ts.mu.Lock()
	data, err := json.Marshal(ts.list)
	ts.mu.Unlock()
	if err != nil {
		return err
	}
	return disk.WriteFile(ts.file.path, data, 0o600)
}

func (ts *transfers) warn(t *transfer, message string) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if len(t.Warnings) < maxWarnings {
		t.Warnings = append(t.Warnings, message)
		ts.announce()
	}
}

func (ts *transfers) announce() {
	ts.version++
	close(ts.changed)
	ts.changed = make(chan struct{})
}
