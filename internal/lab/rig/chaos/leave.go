package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"baton/internal/lab/rig/history"
)

// A leaving is a way in which a volunteer's own terms take a relay off work.
type leaving struct {
	name string
	// begin returns what undoes it, which needs the relay down and its machine locked.
	begin func(*machine, context.Context) (undo func() error)
}

var (
	draining = leaving{"drain", (*machine).drain}
	// byTerms can't end by themselves within a run.
	byTerms = []leaving{
		{"hours about to end", func(m *machine, ctx context.Context) func() error { return m.setHours(ctx, 5*time.Minute) }},
		{"hours over", func(m *machine, ctx context.Context) func() error { return m.setHours(ctx, -time.Hour) }},
		{"monthly limit nearly used up", (*machine).nearLimit},
	}
)

// leave has m leave, until back is called.
func (m *machine) leave(ctx context.Context, how leaving) (back func()) {
	start, live := time.Now(), m.workload() > 0
	undo := how.begin(m, ctx)
	return func() {
		m.restartAfter(undo)
		m.lab.history.Add(history.Event{Start: start, Fault: &history.Fault{Kind: how.name, Nodes: []string{m.name}, Live: live, Leaving: true}})
	}
}

func (m *machine) restartAfter(change func() error) {
	m.hold()
	defer m.release()
	m.locked(change)
}

// drain tells the running relay to drain, as its volunteer does.
func (m *machine) drain(ctx context.Context) (undo func() error) {
	m.drained.Store(new(make(chan struct{})))
	order := m.lab.users[0].Start(ctx, "relay", "drain", "--dir", m.dir)
	return func() error {
		order.Kill()
		m.drained.Store(nil)
		return run(ctx, "", m.lab.Baton, "relay", "drain", "--cancel", "--dir", m.dir)
	}
}

func (m *machine) set(ctx context.Context, flag, value string) error {
	return run(ctx, "", m.lab.Baton, "relay", "set", "--dir", m.dir, flag, value)
}

// setHours gives the relay six hours a day, which end that long from now.
func (m *machine) setHours(ctx context.Context, left time.Duration) (undo func() error) {
	end := time.Now().Add(left)
	m.restartAfter(func() error { // without its tally the hours are not new to it, so it gets no grace to hand its lots on
		return errors.Join(m.set(ctx, "--hours", end.Add(-6*time.Hour).Format("15:04-")+end.Format("15:04")), os.RemoveAll(filepath.Join(m.dir, "traffic.json")))
	})
	return func() error { return m.set(ctx, "--hours", "all") }
}

// nearLimit leaves the relay a few megabytes of this month's traffic, by the tally that docs/design/formats.md describes.
func (m *machine) nearLimit(ctx context.Context) (undo func() error) {
	const limit, spent = 1_000_000_000, 985_000_000
	m.restartAfter(func() error {
		tally := fmt.Appendf(nil, `{"undated":%d}`, spent)
		return errors.Join(m.set(ctx, "--monthly-limit", fmt.Sprint(limit)), os.WriteFile(filepath.Join(m.dir, "traffic.json"), tally, 0o600))
	})
	return func() error { return m.set(ctx, "--monthly-limit", "0") }
}

// leaveOne has the hours or the monthly limit of a relay run out amid the faults, until they are over.
func (l *lab) leaveOne(ctx, until context.Context, random *rand.Rand) {
	m := l.relays[leastAllowed+1] // the one before it drains
	sleep(until, between(random, l.Duration/4, l.Duration*3/4))
	defer m.leave(ctx, byTerms[random.IntN(len(byTerms))])()
	<-until.Done()
}
