package web

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"strconv"
	"sync"

	"baton"
	"baton/internal/connect/transport"
	"baton/internal/core/fault"
	"baton/internal/core/pace"
	"baton/internal/home"
	"baton/internal/home/queue"
	"baton/internal/system/disk"
	"baton/internal/system/wait"
)

const (
	// MaxRunning is how many transfers run at once; the others wait in order.
	// Each holds up to 240 MiB of buffers, or 1 GiB above 2 Gbit/s.
	MaxRunning = 3
	// maxTransfers bounds the list. The oldest finished transfer is dropped to make room.
	maxTransfers = 200
	// maxWarnings bounds what is kept of one transfer's warnings.
	maxWarnings = 120
)

// transfers is the list of the page's sends and receives, which run when the home's queue says so. It outlives the
// page in the browser and, on disk, the program.
type transfers struct {
	user  *seat
	file  transferFile
	slots int
	work  func(context.Context, job) (outcome, error)
	hold  func(context.Context, baton.DeliveryID) // runs for each receive while it waits for a slot
	read  func(context.Context, string) (baton.Status, error)

	saving  sync.Mutex // taken before mu
	mu      sync.Mutex
	list    []*transfer // oldest first
	last    int         // the highest number given out
	version int
	changed chan struct{} // closed, and replaced, with each new version
}

func openTransfers(user *seat) (*transfers, error) {
	file, list, err := openTransferFile(&home.Home{Dir: user.dir})
	if err != nil {
		return nil, err
	}
	ts := &transfers{user: user, file: file, slots: MaxRunning, list: list, version: 1, changed: make(chan struct{})}
	ts.work = func(ctx context.Context, j job) (outcome, error) { return j.run(ctx, user.client()) }
	ts.hold = func(ctx context.Context, id baton.DeliveryID) { user.client().Hold(ctx, id) }
	ts.read = func(ctx context.Context, id string) (baton.Status, error) { return user.client().Status(ctx, id) }
	if transport.MaxFlows() < fewFlows {
		ts.slots = 1
	}
	for _, t := range list {
		ts.last = max(ts.last, t.Number)
		if t.State.active() {
			t.State = stopped
		}
		if send := t.Job.Send; send != nil && send.Called == nil {
			send.recallContacts(t.To)
		}
		if t.Problem != nil && t.Problem.Remedy == overwrite && t.InTheWay == nil { // an earlier version of baton did not save what the files held
			t.Problem.Hint, t.Problem.Remedy = "Resume, and choose what becomes of them.", ""
		}
	}
	ts.findLeftovers()
	return ts, nil
}

// fewFlows is the number of flows under which the limit on open files is so low that one transfer may use it up.
const fewFlows = 512

func (ts *transfers) close() { ts.file.unlock() }

// run starts and pauses transfers as their turns come and go. Once ctx ends, it returns when all have stopped.
func (ts *transfers) run(ctx context.Context) {
	member := queue.Of(&home.Home{Dir: ts.user.dir}).Join("page", pace.Limit{}, func(string) {}) // saving the list warns of such a home
	defer member.Leave()
	var workers sync.WaitGroup
	defer workers.Wait()
	held := wait.Crew[baton.DeliveryID]{Work: ts.hold}
	defer held.Set(ctx)
	for ctx.Err() == nil {
		ts.mu.Lock()
		entries, changed := ts.entries(), ts.changed
		ts.mu.Unlock()
		turns := member.Plan(ts.slots, entries)
		paced := map[string]context.Context{}
		for key := range turns {
			paced[key] = member.Pace(ctx, key) //nolint:fatcontext // each is made from ctx
		}
		ts.mu.Lock()
		if changed == ts.changed { // or else the plan is made again
			ts.takeTurns(paced, &workers)
		}
		waiting := ts.queuedReceives()
		ts.mu.Unlock()
		held.Set(ctx, waiting...)
		select {
		case <-changed:
		case <-member.Changed():
		case <-ctx.Done():
		}
	}
}

func (t *transfer) key() string { return strconv.Itoa(t.Number) }

// entries returns what runs or could run, the oldest row first.
func (ts *transfers) entries() (all []queue.Entry) {
	for _, t := range ts.list {
		if t.State == running || t.State == queued && !slices.ContainsFunc(ts.list, t.waitsFor) {
			all = append(all, queue.Entry{Key: t.key(), Sending: t.Sending, Urgent: t.Job.urgent(), Delivery: t.Delivery, Title: t.Heading})
		}
	}
	return all
}

// takeTurns pauses the transfers that have no context in turns, and starts those that have one.
func (ts *transfers) takeTurns(turns map[string]context.Context, workers *sync.WaitGroup) {
	free := ts.slots
	for _, t := range ts.list {
		if t.State != running {
			continue
		} else if free--; turns[t.key()] == nil {
			t.cut(cmp.Or(t.then, queued))
		}
	}
	for _, t := range ts.list {
		if ctx := turns[t.key()]; ctx != nil && ctx.Err() == nil && free > 0 && t.State == queued && !slices.ContainsFunc(ts.list, t.waitsFor) {
			free--
			workers.Go(ts.start(ctx, t))
		}
	}
}

func (ts *transfers) queuedReceives() (ids []baton.DeliveryID) {
	for _, t := range ts.list {
		if t.State == queued && t.Job.Receive != nil {
			ids = append(ids, t.Job.Receive.Delivery)
		}
	}
	return ids
}

// waitsFor reports whether other is a running send that holds the journal that t would need.
func (t *transfer) waitsFor(other *transfer) bool {
	return other.State == running && t.Job.Send != nil && other.Job.Send != nil && samePathsAndHouses(t.Job, other.Job)
}

// add queues a job, which the page shows as row. It reuses the row of an unfinished transfer that does the same work,
// and ends the idle transfer whose number is replaces.
func (ts *transfers) add(j job, row transferView, replaces int) (added transferView, err error) {
	hidden, _ := ts.locate(j)
	err = ts.update(func() (*transfer, error) {
		old, err := ts.edited(replaces)
		if err != nil {
			return nil, err
		}
		t, err := ts.entry(j, row)
		if err != nil {
			return nil, err
		}
		t.Hidden = hidden
		t.resume()
		ts.takeOver(t)
		if old != nil && old != t {
			ts.end(old, replaced)
		}
		added = t.view()
		return t, nil
	})
	return added, err
}

// edited returns the transfer that a form replaces, if any. That transfer must be neither active nor done, or the
// form would make a second transfer beside it.
func (ts *transfers) edited(number int) (*transfer, error) {
	if number == 0 {
		return nil, nil //nolint:nilnil // the form edits none
	}
	t, err := ts.find(number)
	switch {
	case err != nil:
		return nil, fault.WithHint(err, "It can't be edited any more. Sent and Inbox show how its delivery stands.")
	case t.State.active():
		return nil, fault.WithHint(fault.Usage.Errorf("the transfer that you edit has been resumed"), "Stop it under Transfers, and then send this form.")
	case t.State == done:
		return nil, fault.WithHint(fault.Usage.Errorf("the transfer that you edit has been resumed, and is done as it was"), "Its delivery has a page, where you can change it.")
	}
	return t, nil
}

func (ts *transfers) entry(j job, row transferView) (*transfer, error) {
	if i := slices.IndexFunc(ts.list, func(t *transfer) bool { return !t.State.final() && sameWork(t.Job, j) }); i >= 0 {
		t := ts.list[i]
		if j.Send != nil {
			j.Send = j.Send.after(t)
		}
		if t.change(j); t.Sending && t.State != running {
			t.Job.former, t.Delivery = t.Delivery, "" // this is a new request, whatever became of the earlier delivery
			t.To, t.Named, t.Links, t.Holders = row.To, row.Named, row.Links, row.Holders
		}
		return t, nil
	}
	if len(ts.list) >= maxTransfers {
		oldest := slices.IndexFunc(ts.list, func(t *transfer) bool { return t.State.final() && !t.Leftover })
		if oldest < 0 {
			return nil, fault.Later.Errorf("%d transfers are unfinished, which is the most that the list holds", maxTransfers)
		}
		ts.list = slices.Delete(ts.list, oldest, oldest+1)
	}
	ts.last++
	row.Number, row.State = ts.last, queued
	t := &transfer{Job: j, transferView: row}
	ts.list = append(ts.list, t)
	return t, nil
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
	if message = inPageWords(message); len(t.Warnings) < maxWarnings && !slices.Contains(t.Warnings, message) { // a run may try its send twice
		t.Warnings = append(t.Warnings, message)
		ts.announce()
	}
}

func (ts *transfers) announce() {
	ts.version++
	close(ts.changed)
	ts.changed = make(chan struct{})
}
