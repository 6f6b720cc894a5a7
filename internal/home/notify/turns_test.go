package notify

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"baton/internal/home/eventlog"
	"baton/internal/lab/kit/treetest"
	"baton/internal/system/progress"
)

type aimed struct {
	fake
	at string
}

func (a aimed) target() string { return a.at }

// A listener is a hook that fails at random, and what it is owed.
type listener struct {
	aimed
	known       bool
	owed, taken []string
}

// A rota is an outbox at which runs with different hooks take turns.
type rota struct {
	t      *testing.T
	dir    string
	random *rand.Rand
	all    []*listener
	posted int
	mended bool // no hook fails any more
}

func (r *rota) listener(kind string) *listener {
	l, luck := &listener{}, rand.New(rand.NewPCG(r.random.Uint64(), 0))
	l.aimed = aimed{fake{kind, func(m Message) error {
		if !r.mended && !slices.Contains(l.taken, m.ID) && luck.IntN(4) == 0 {
			return errRetryable
		}
		l.taken = append(l.taken, m.ID)
		return nil
	}}, fmt.Sprint(len(r.all))}
	r.all = append(r.all, l)
	return l
}

func (r *rota) run(events int, present ...*listener) {
	var hooks []Hook
	for _, l := range present {
		hooks, l.known = append(hooks, l.aimed), true
	}
	o, err := openIn(r.t, r.dir, progress.New(func(string) {}), nil, hooks...)
	treetest.Must(r.t, err)
	defer o.Close()
	for range events {
		r.posted++
		id := fmt.Sprint(r.random.IntN(2), ".event", r.posted)
		for _, l := range r.all {
			if l.known {
				l.owed = append(l.owed, id)
			}
		}
		o.Post(Message{ID: id})
	}
	treetest.Must(r.t, o.Drain(r.t.Context()))
}

// Each hook takes all that was posted since its first run, and its last message about each subject is the latest.
func TestEveryHookHearsAllAndEndsWithTheLatest(t *testing.T) {
	for seed := range uint64(12) {
		synctest.Test(t, func(t *testing.T) {
			r := &rota{t: t, dir: t.TempDir(), random: rand.New(rand.NewPCG(seed, 0))}
			ingest, other, web := r.listener("command"), r.listener("command"), r.listener("webhook")
			crews := [][]*listener{nil, {ingest}, {other}, {web}, {ingest, web}, {other, web}}
			for range 8 {
				r.run(r.random.IntN(4), crews[r.random.IntN(len(crews))]...)
			}
			r.mended = true
			for i, l := range r.all {
				r.run(0, l)
				missed := slices.ContainsFunc(l.owed, func(id string) bool { return !slices.Contains(l.taken, id) })
				for subject, latest := range lastOfEach(l.owed) {
					if missed || lastOfEach(l.taken)[subject] != latest {
						t.Fatalf("seed %d: hook %d is owed %v, and has taken %v", seed, i, l.owed, l.taken)
					}
				}
			}
		})
	}
}

func lastOfEach(ids []string) map[string]string {
	last := map[string]string{}
	for _, id := range ids {
		last[subjectOf(id)] = id
	}
	return last
}

// turn runs a hook at an outbox, as a watch does whose owner is that hook, and returns what the hook is told.
func turn(t *testing.T, home, outbox, owner, target string, posts ...string) (told []string) {
	hook := aimed{fake{"command", func(m Message) error { told = append(told, m.ID); return nil }}, target}
	hooks := []Hook{hook}
	if target == "" { // as in the releases whose cursors named no target
		hooks = []Hook{hook.fake}
	}
	dir := filepath.Join(home, "watch", outbox)
	treetest.Must(t, os.MkdirAll(dir, 0o700))
	o, err := OpenAsHeir(t.Context(), eventlog.Log{Dir: home}, dir, "a test", owner, progress.New(func(string) {}), nil, hooks...)
	treetest.Must(t, err)
	defer o.Close()
	for _, id := range posts {
		o.Post(Message{ID: id})
	}
	treetest.Must(t, o.Drain(t.Context()))
	return told
}

func TestADisplacedHookMissesNothing(t *testing.T) {
	type run struct{ outbox, owner, target, posts, want string }
	for name, runs := range map[string][]run{
		"after an upgrade":           {{"in", "ingest", "", "a", "a"}, {"in", "try", "try", "b", "b"}, {"in", "ingest", "ingest", "", "b"}, {"in", "new", "new", "", ""}},
		"replaced after its upgrade": {{"in", "ingest", "", "a", "a"}, {"in", "ingest", "ingest", "b", "b"}, {"in", "new", "new", "", ""}},
		"in a new folder": {
			{"week1", "ingest", "ingest", "a", "a"}, {"week1", "try", "try", "b", "b"},
			{"week2", "ingest", "ingest", "", "b"}, {"week3", "ingest", "ingest", "", ""}, {"week1", "ingest", "ingest", "", ""},
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			home := t.TempDir()
			for i, r := range runs {
				if told := turn(t, home, r.outbox, r.owner, r.target, strings.Fields(r.posts)...); strings.Join(told, " ") != r.want {
					t.Errorf("%s: run %d is told %q, want %q", name, i, told, r.want)
				}
			}
		})
	}
}
