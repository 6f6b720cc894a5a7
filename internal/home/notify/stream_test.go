package notify

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"baton/internal/home/eventlog"
	"baton/internal/lab/kit/treetest"
	"baton/internal/system/progress"
)

// A site has outboxes of one owner, with the hooks "first" and "second".
type site struct {
	t   *testing.T
	dir string
	log eventlog.Log
}

func newSite(t *testing.T) site { return site{t, t.TempDir(), eventlog.Log{Dir: t.TempDir()}} }

func (s site) write(name, text string, age time.Duration) {
	path := filepath.Join(s.dir, name)
	treetest.Must(s.t, os.MkdirAll(filepath.Dir(path), 0o700))
	treetest.Must(s.t, os.WriteFile(path, []byte(text), 0o600))
	treetest.Must(s.t, os.Chtimes(path, time.Time{}, time.Now().Add(-age)))
}

type outcome struct{ first, second, history, warned string }

// run posts ids of the subject "d" in the outbox "own". The first hook fails on one id.
func (s site) run(failOn string, want outcome, ids ...string) {
	s.t.Helper()
	var mu sync.Mutex
	var got outcome
	note := func(to *string, text string) {
		mu.Lock()
		defer mu.Unlock()
		*to = strings.TrimSpace(*to + " " + text)
	}
	s.write("own/"+ownerName, "owner", 0)
	o, err := OpenAsHeir(s.t.Context(), s.log, filepath.Join(s.dir, "own"), "a test", "owner", progress.New(func(text string) { note(&got.warned, text) }), nil,
		fake{"first", func(m Message) error {
			if note(&got.first, m.ID); m.ID == failOn {
				return errRetryable
			}
			return nil
		}},
		fake{"second", func(m Message) error { note(&got.second, m.ID); return nil }})
	treetest.Must(s.t, err)
	for _, id := range ids {
		o.Post(Message{ID: id})
	}
	treetest.Must(s.t, o.Drain(s.t.Context()))
	o.Close()
	if got.history = strings.Join(o.History("d"), " "); want.warned != "" && strings.Contains(got.warned, want.warned) {
		got.warned = want.warned
	}
	if got != want {
		s.t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestACursorKeepsTheEventThatItsHookFailedOnAndThoseAfterIt(t *testing.T) {
	s, all := newSite(t), "d.z d.a d.m"
	s.run("d.a", outcome{all, all, all, "failed on"}, "d.z", "d.a", "d.m")
	s.run("", outcome{first: "d.a d.m", history: all}, "d.a")
	s.run("", outcome{history: all})
}

func TestDamageNeverSilencesAHook(t *testing.T) {
	s := newSite(t)
	const both = "d.a d.c"
	s.run("", outcome{both, both, both, ""}, "d.a", "d.c")
	s.write("own/first.cursor.1", "{", 0)
	s.run("d.a", outcome{both, "", both, "earlier events again"})
	treetest.Must(t, os.Remove(s.log.Path()))
	s.run("", outcome{"d.b", "d.b", "d.b", "lacks 1 events"}, "d.b")
	s.run("", outcome{history: "d.b"})
}

func TestEventsAreToldWhileTheLogCannotBeWritten(t *testing.T) {
	s := newSite(t)
	obstacle := filepath.Join(s.log.Dir, "lock")
	treetest.Must(t, os.Mkdir(obstacle, 0o700))
	s.run("", outcome{"d.a", "d.a", "d.a", "not kept for the next run"}, "d.a")
	treetest.Must(t, os.Remove(obstacle))
	s.run("", outcome{"d.a", "d.a", "d.a", ""}, "d.a")
	s.run("", outcome{history: "d.a"}, "d.a")
}

// The earlier version was killed while it posted d.m, which only one hook has and the ledger lacks.
// The migration is then killed too, before it removes the old files.
func TestAPostThatAKillCutShortIsFinished(t *testing.T) {
	s, all := newSite(t), "d.z d.a d.m"
	for _, told := range []string{all, ""} {
		for _, kind := range []string{"first", "second"} {
			s.write("own/1/"+kind+"/0000000000000000001", `{"ID":"d.z","Place":1}`, 0)
			s.write("own/1/"+kind+"/0000000000000000002", `{"ID":"d.a","Place":2}`, 0)
		}
		s.write("own/1/first/0000000000000000003", `{"ID":"d.m","Place":3}`, 0)
		s.write("own/1/posted/d.z", "1", 0)
		s.write("own/1/posted/d.a", "2", time.Hour)
		s.run("", outcome{told, told, all, ""})
	}
}

func TestOldEventsOfAnotherFolderAreMigratedInTheirOrder(t *testing.T) {
	for age, want := range map[time.Duration]string{time.Hour: "e.a e.b d.c", -time.Hour: "d.c e.a e.b"} {
		s := newSite(t)
		s.write("other/"+ownerName, "owner", 0)
		s.write("other/1/first/-000000000000000002", `{"ID":"e.a"}`, age)
		s.write("other/1/first/-000000000000000001", `{"ID":"e.b"}`, age)
		s.write("own/1/first/0000000000000000001", `{"ID":"d.c","Place":1}`, 0)
		s.write("own/1/posted/d.c", "1", 0)
		s.run("", outcome{first: want, history: "d.c"})
		s.run("", outcome{history: "d.c"})
	}
}
