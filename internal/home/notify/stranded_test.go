package notify

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"baton/internal/core/fault"
	"baton/internal/home/eventlog"
	"baton/internal/lab/kit/treetest"
	"baton/internal/system/progress"
)

func TestInheritedEventsTakeTheirPlaceByAge(t *testing.T) {
	for _, heir := range []string{"older", "newer"} {
		all, log := t.TempDir(), eventlog.Log{Dir: t.TempDir()}
		open := func(name string, tell func(Message) error) *Outbox {
			dir := filepath.Join(all, name)
			err := os.MkdirAll(dir, 0o700)
			o, opening := OpenAsHeir(t.Context(), log, dir, "a test", "owner", progress.New(func(string) {}), nil, fake{"command", tell})
			if err = errors.Join(err, opening); err != nil {
				t.Fatal(err)
			}
			return o
		}
		away := func(Message) error { return fault.Later.Errorf("away") }
		older, newer := open("older", away), open("newer", away)
		older.Post(Message{ID: "a"})
		older.Post(Message{ID: "b"})
		newer.Post(Message{ID: "c"})
		older.Close()
		newer.Close()
		open(heir, away).Close()
		var told []string
		o := open(heir, func(m Message) error { told = append(told, m.ID); return nil })
		o.Post(Message{ID: "d"})
		err := o.Drain(t.Context())
		if o.Close(); err != nil || !slices.Equal(told, []string{"a", "b", "c", "d"}) {
			t.Errorf("the %s outbox tells %v, %v", heir, told, err)
		}
	}
}

// playRuns returns what the hook named "hook" hears. A run is its folder, its hook, which is also its owner, and the
// events that it posts.
func playRuns(t *testing.T, runs string) (told []string) {
	t.Helper()
	all, log := t.TempDir(), eventlog.Log{Dir: t.TempDir()}
	hooks := map[string][]Hook{
		"hook":  {aimed{fake{"command", func(m Message) error { told = append(told, m.ID); return nil }}, "hook"}},
		"other": {aimed{fake{"command", func(Message) error { return nil }}, "other"}},
	}
	for run := range strings.SplitSeq(runs, ",") {
		words := strings.Fields(run)
		dir := filepath.Join(all, words[0])
		treetest.Must(t, os.MkdirAll(dir, 0o700))
		o, err := OpenAsHeir(t.Context(), log, dir, "a test", words[1], progress.New(func(string) {}), nil, hooks[words[1]]...)
		treetest.Must(t, err)
		for _, id := range words[2:] {
			o.Post(Message{ID: id, Body: []byte("{}")})
		}
		treetest.Must(t, o.Drain(t.Context()))
		o.Close()
	}
	return told
}

func TestAMovedHookHearsOfATryInItsNewFolder(t *testing.T) {
	for runs, want := range map[string]string{
		"old hook a, new none b c, new hook d, new hook":          "a b c d",
		"old hook, new other a, new none b, new hook c, new hook": "a b c",
		"old hook, new none a, old hook a, new none b, new hook":  "a a b",
		"old hook, new none a, old hook b, new hook":              "b a",
		"old hook, new hook a, new other b, new hook, new hook":   "a b",
		"old hook, old other, new none a, new hook b":             "a b",
		"old other, new none a, new hook b":                       "b",
		"new none a, old hook, new hook b":                        "a b",
		"old none, new none a, old hook, new hook b":              "a b",
	} {
		if got := strings.Join(playRuns(t, runs), " "); got != want {
			t.Errorf("after %q the hook has heard %q, want %q", runs, got, want)
		}
	}
}

func TestAHookHearsAllOfEachFolderThatItMovesTo(t *testing.T) {
	for seed := range uint64(40) {
		random, folders := rand.New(rand.NewPCG(seed, 3)), []string{"first", "second", "third"}
		runs, posted := []string{"first hook"}, []string{}
		for n := range 8 {
			posted = append(posted, fmt.Sprint("event", n))
			runs = append(runs, fmt.Sprint(folders[random.IntN(3)], " ", []string{"hook", "other", "none"}[random.IntN(3)], " ", posted[n]))
		}
		story := strings.Join(append(runs, "third hook", "second hook", "first hook"), ", ")
		if told := slices.Compact(slices.Sorted(slices.Values(playRuns(t, story)))); !slices.Equal(told, posted) {
			t.Errorf("after %q the hook has heard only %v", story, told)
		}
	}
}
