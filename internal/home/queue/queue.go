// Package queue orders the unattended transfers of a home, and shares one speed limit among them. Its members are the
// watches, the autosends and the page, in whichever processes they run. Each says what it would like to transfer, and
// learns what may run now. There is no leader, so no member's end or silence holds up another.
package queue

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/core/pace"
	"baton/internal/system/disk"
	"baton/internal/system/progress"
	"baton/internal/system/wait"
)

const (
	// lookEvery is how often a member with entries reads the board.
	lookEvery = time.Second
	// dataBytes between two looks are more than a transfer's usual control traffic.
	dataBytes = 32 << 10
)

// ErrPaused is the cause with which a member ends a transfer that has lost its turn.
var ErrPaused = errors.New("it is paused for a transfer that goes first")

// An Entry is a transfer that a member would like to run.
type Entry struct {
	Key      string `json:"key"` // distinct within the member
	Sending  bool   `json:"sending,omitempty"`
	Urgent   bool   `json:"urgent,omitempty"`
	Delivery string `json:"delivery,omitempty"`
	Title    string `json:"title,omitempty"`
	From     string `json:"from,omitempty"`
	Bytes    int64  `json:"bytes,omitempty"`
}

// A Member is one program's part in the queue. It is safe for concurrent use.
type Member struct {
	board   Board
	name    string
	warn    func(string)
	changed wait.Signal

	mu      sync.Mutex
	own     notice
	meters  map[string]*meter // by the entries' keys
	serial  int
	posted  string // the notice as it was last written, without its time
	unlock  func() // nil until the first notice
	refused bool   // the last write failed
	timer   *time.Timer
	left    bool
}

// A meter joins a ticket with the line of its transfer.
type meter struct {
	share, moved atomic.Int64
	tracker      atomic.Pointer[progress.Tracker]
	seen, done   int64 // moved, and the tracker's bytes, at the last look
}

// heldUp reports whether the transfer waits out some trouble, and has finished no byte since the last look.
func (g *meter) heldUp() bool {
	tracker := g.tracker.Load()
	if tracker == nil {
		return false
	}
	now, before := tracker.Snapshot(), g.done
	g.done = now.Done
	return now.Waiting != "" && now.Done == before
}

// Join returns a member that shows as who. Its limit applies to the whole queue until it leaves.
func (b Board) Join(who string, limit pace.Limit, warn func(string)) *Member {
	m := &Member{board: b, name: rand.Text(), warn: warn, changed: wait.NewSignal(), own: notice{Who: who, Limit: limit}}
	m.Plan(0, nil)
	return m
}

// Leave ends the membership.
func (m *Member) Leave() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.left = true; m.timer != nil {
		m.timer.Stop()
	}
	if m.unlock != nil {
		m.unlock()
		m.board.remove(m.name)
	}
}

// Changed gets a signal when [Member.Plan] would give another answer.
func (m *Member) Changed() <-chan struct{} { return m.changed }

// Plan takes all that the member runs or would like to run, in the order that it prefers, and how many it can run at
// once. It returns the keys that may run now. The member ends the others with [ErrPaused], and resumes them in their turn.
func (m *Member) Plan(slots int, entries []Entry) (turns map[string]bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now, earlier, meters := time.Now().Round(0), map[string]ticket{}, map[string]*meter{}
	for _, t := range m.own.Tickets {
		earlier[t.Key] = t
	}
	var tickets []ticket
	var ranks []time.Time
	for _, e := range entries {
		t, has := earlier[e.Key]
		if meters[e.Key] = m.meters[e.Key]; !has {
			m.serial++
			t, meters[e.Key] = ticket{ID: fmt.Sprint(m.name, "-", m.serial), Entered: now}, new(meter)
		}
		t.Entry = e
		tickets, ranks = append(tickets, t), append(ranks, t.Entered)
	}
	slices.SortFunc(ranks, time.Time.Compare)
	for i := range tickets {
		tickets[i].Rank = ranks[i]
	}
	m.own.Slots, m.own.Tickets, m.meters = slots, tickets, meters
	m.decide()
	return m.turns()
}

func (m *Member) turns() map[string]bool {
	turns := map[string]bool{}
	for _, t := range m.own.Tickets {
		if t.Running {
			turns[t.Key] = true
		}
	}
	return turns
}

// look runs each second while the member has entries.
func (m *Member) look() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.timer = nil
	for i := range m.own.Tickets {
		t := &m.own.Tickets[i]
		gauge := m.meters[t.Key]
		moved, least := gauge.moved.Load(), pace.Least(dataBytes, gauge.share.Load()/4)
		if heldUp := gauge.heldUp(); moved-gauge.seen >= least {
			if t.Moved = time.Now().Round(0); !heldUp {
				t.Advanced = t.Moved
			}
		}
		gauge.seen = moved
	}
	before := m.turns()
	if m.decide(); !maps.Equal(before, m.turns()) {
		m.changed.Raise()
	}
}

func (m *Member) decide() {
	now := time.Now().Round(0)
	if m.left {
		return
	} else if len(m.own.Tickets) == 0 {
		m.post(now)
		return
	}
	v := m.board.read(m.name, now)
	v.members = append(v.members, &m.own)
	all, rate, runs := arrange(v.members, v.promoted, now), v.rate(now), map[string]bool{}
	for _, p := range all {
		if p.member == &m.own && p.runs {
			runs[p.Key] = true
			m.meters[p.Key].share.Store(shareOf(p, all, rate, now))
		}
	}
	for i := range m.own.Tickets {
		t := &m.own.Tickets[i]
		if runs[t.Key] && !t.Running {
			t.Moved, t.Advanced = now, now
		}
		t.Running = runs[t.Key]
	}
	if m.post(now); m.timer == nil {
		m.timer = time.AfterFunc(lookEvery, m.look)
	}
}

// post writes the notice if that has changed or is getting old. A member that has never had anything to say writes nothing.
func (m *Member) post(now time.Time) {
	news := fmt.Sprint(m.own.Slots, m.own.Tickets)
	idle := len(m.own.Tickets) == 0
	if idle && m.unlock == nil && m.own.Limit.IsZero() || news == m.posted && (idle || now.Sub(m.own.Written).Abs() < beatEvery) {
		return
	}
	m.own.Written = now
	err := m.write()
	if err != nil && !m.refused {
		m.warn("the transfers go on, but this home's other programs can't see them in its queue: " + err.Error())
	}
	if m.refused, m.posted = err != nil, news; m.refused {
		m.posted = ""
	}
}

func (m *Member) write() (err error) {
	if m.unlock == nil {
		if err := os.MkdirAll(m.board.dir, 0o700); err != nil {
			return err
		} else if m.unlock, err = disk.Lock(m.board.lockOf(m.name), m.own.Who); err != nil {
			return err
		}
	}
	data, err := json.Marshal(m.own)
	draft := m.board.path(m.name + ".draft")
	if err == nil {
		err = os.WriteFile(draft, data, 0o600)
	}
	if err != nil {
		return err
	}
	return disk.Rename(draft, m.board.path(m.name+noticeSuffix))
}

type meterKey struct{}

// Pace returns a context for the transfer of the entry with this key, for [Share].
func (m *Member) Pace(ctx context.Context, key string) context.Context {
	m.mu.Lock()
	defer m.mu.Unlock()
	return context.WithValue(ctx, meterKey{}, m.meters[key])
}

// Share returns nil unless ctx is that of a queued transfer. The function takes the bytes that the transfer's line has
// moved, and returns the rate that it may use now, or 0 for any. It never blocks. tracker is the transfer's.
func Share(ctx context.Context, tracker *progress.Tracker) func(moved int64) int64 {
	gauge, _ := ctx.Value(meterKey{}).(*meter)
	if gauge == nil {
		return nil
	}
	gauge.tracker.Store(tracker)
	return func(moved int64) int64 {
		gauge.moved.Store(moved)
		return gauge.share.Load()
	}
}

// Run is for a member with one entry at a time. It calls work in the entry's turn, and again if the entry has lost
// that before work was done. paused runs whenever the entry waits, until its context ends.
func (m *Member) Run(ctx context.Context, e Entry, paused func(context.Context), work func(context.Context) error) error {
	defer m.Plan(1, nil)
	for {
		hasTurn := m.Plan(1, []Entry{e})[e.Key]
		spell, end := context.WithCancelCause(m.Pace(ctx, e.Key))
		var watcher sync.WaitGroup
		watcher.Go(func() {
			for m.changed.Await(spell) {
				if m.Plan(1, []Entry{e})[e.Key] != hasTurn {
					end(ErrPaused)
				}
			}
		})
		var err error
		if hasTurn {
			err = work(spell)
		} else {
			paused(spell)
			<-spell.Done()
			err = context.Cause(spell)
		}
		end(nil)
		if watcher.Wait(); err == nil || !errors.Is(context.Cause(spell), ErrPaused) {
			return err
		}
	}
}
