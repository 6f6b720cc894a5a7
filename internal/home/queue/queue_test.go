package queue

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/core/pace"
	"baton/internal/home"
	"baton/internal/lab/kit/treetest"
	"baton/internal/system/progress"
)

// A program is a member with its entries. A key that begins with "!" is urgent, and one that ends in "^" is a send.
type program struct {
	*testing.T
	*Member
	slots int
	keys  []string
}

func onABoard(t *testing.T, play func(t *testing.T, b Board, join func(slots int, limit pace.Limit) *program)) {
	b := Of(&home.Home{Dir: t.TempDir()})
	synctest.Test(t, func(t *testing.T) {
		play(t, b, func(slots int, limit pace.Limit) *program {
			p := &program{T: t, Member: b.Join("test", limit, func(warning string) { t.Error(warning) }), slots: slots}
			t.Cleanup(p.Leave)
			return p
		})
	})
}

func (p *program) plan() map[string]bool {
	var entries []Entry
	for _, key := range p.keys {
		entries = append(entries, Entry{Key: key, Urgent: strings.HasPrefix(key, "!"), Sending: strings.HasSuffix(key, "^")})
	}
	return p.Plan(p.slots, entries)
}

func (p *program) wants(keys string) {
	p.keys = strings.Fields(keys)
	p.plan()
	time.Sleep(2*lookEvery + time.Millisecond)
}

func (p *program) runs(want string) {
	p.Helper()
	if got := strings.Join(slices.Sorted(maps.Keys(p.plan())), " "); got != want {
		p.Fatalf("%q run, want %q", got, want)
	}
}

func (p *program) share(key string, moved int64) int64 {
	return Share(p.Pace(p.Context(), key), nil)(moved)
}

func TestWhatIsPutFirstRunsAloneInItsDirection(t *testing.T) {
	onABoard(t, func(t *testing.T, b Board, join func(int, pace.Limit) *program) {
		watch, page := join(1, pace.Limit{}), join(3, pace.Limit{})
		watch.wants("master")
		watch.wants("older master")
		page.wants("a b^")
		watch.runs("master")
		page.runs("a b^")

		watch.wants("!fix older master")
		watch.runs("!fix")
		if len(page.Changed()) == 0 {
			t.Error("the page is not told")
		}
		page.runs("b^")

		lines := b.List().Lines
		treetest.Must(t, b.PutFirst(lines[slices.IndexFunc(lines, func(l Line) bool { return l.Key == "a" })].ID))
		page.runs("a b^")
		watch.runs("")
		page.wants("b^")
		watch.runs("!fix")
		watch.wants("master older")
		watch.runs("master")
		if b.PutFirst(lines[0].ID) == nil {
			t.Error("what has left is put first")
		}
	})
}

func TestNoMemberHoldsUpAnotherForLong(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(*program)
		takes time.Duration
	}{
		"killed":  {func(p *program) { p.timer.Stop(); p.unlock() }, 0},
		"stopped": {func(p *program) { p.timer.Stop() }, silentAfter},
		"stuck":   {func(*program) {}, stuckAfter},
	} {
		t.Run(name, func(t *testing.T) {
			onABoard(t, func(_ *testing.T, _ Board, join func(int, pace.Limit) *program) {
				faulty, other := join(1, pace.Limit{}), join(1, pace.Limit{})
				faulty.wants("!fix")
				other.wants("master")
				other.runs("")
				faulty.mu.Lock()
				c.fault(faulty)
				faulty.mu.Unlock()
				time.Sleep(c.takes)
				other.runs("master")
			})
		})
	}
}

func TestOnlyProgressKeepsTheOthersPausedWhileATransferIsHeldUp(t *testing.T) {
	for bytes, want := range map[int64]string{0: "master", 1: ""} {
		onABoard(t, func(t *testing.T, _ Board, join func(int, pace.Limit) *program) {
			page, watch, tracker := join(3, pace.Limit{}), join(1, pace.Limit{}), progress.New(nil)
			page.wants("!fix")
			watch.wants("master")
			line := Share(page.Pace(t.Context(), "!fix"), tracker)
			for second := range int64(stuckAfter / time.Second) {
				tracker.Advance(bytes)
				tracker.Wait("no holder answers")
				line(second * dataBytes)
				time.Sleep(time.Second)
			}
			watch.runs(want)
		})
	}
}

func TestTheStrictestLimitIsSharedByThoseThatMove(t *testing.T) {
	onABoard(t, func(t *testing.T, b Board, join func(int, pace.Limit) *program) {
		want := func(got, want int64) {
			t.Helper()
			if got != want {
				t.Fatalf("the share is %d, want %d", got, want)
			}
		}
		page := join(3, pace.Limit{})
		page.wants("a up^")
		want(page.share("a", 0), 0)
		treetest.Must(t, b.SetLimit(pace.Limit{Rate: 900}))
		watch := join(1, pace.Limit{Rate: 600})
		watch.wants("b")
		want(page.share("a", 0), 300)
		want(page.share("up^", 0), 600)
		for second := range int64(10) {
			page.share("a", 300*second)
			time.Sleep(time.Second)
		}
		want(page.share("a", 0), 600)
		want(watch.share("b", 0), 300)
		watch.Leave()
		page.wants("a")
		want(page.share("a", 0), 900)
	})
}

func TestRunPausesAndResumes(t *testing.T) {
	onABoard(t, func(t *testing.T, _ Board, join func(int, pace.Limit) *program) {
		slow, other := join(1, pace.Limit{}), join(1, pace.Limit{})
		var story []string
		go func() {
			time.Sleep(10 * time.Second)
			other.wants("!fix")
			other.wants("")
		}()
		err := slow.Member.Run(t.Context(), Entry{Key: "master"}, func(context.Context) { story = append(story, "waits") }, func(ctx context.Context) error {
			story = append(story, "runs")
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-time.After(time.Minute):
				return os.ErrClosed
			}
		})
		if got := strings.Join(story, " "); got != "runs waits runs" || !errors.Is(err, os.ErrClosed) {
			t.Errorf("it %s, and ends with %v", got, err)
		}
	})
}

func TestAHomeThatCantBeWrittenStopsNoTransfer(t *testing.T) {
	warnings := 0
	m := Of(&home.Home{Dir: filepath.Join(treetest.Write(t, t.TempDir(), treetest.Files{"file": ""}), "file")}).Join("test", pace.Limit{Rate: 5}, func(string) { warnings++ })
	defer m.Leave()
	if !m.Plan(1, []Entry{{Key: "a"}})["a"] || Share(m.Pace(t.Context(), "a"), nil)(0) != 5 || warnings != 1 {
		t.Errorf("it does not run within its limit, or there are %d warnings", warnings)
	}
}
