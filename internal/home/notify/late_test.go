package notify

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/system/progress"
)

func TestAHookThatHangsIsReportedAndThenPassed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		var log []string
		note := func(line string) {
			mu.Lock()
			defer mu.Unlock()
			log = append(log, line)
		}
		expectAfter := func(pause time.Duration, want ...string) {
			t.Helper()
			time.Sleep(pause)
			synctest.Wait()
			mu.Lock()
			defer mu.Unlock()
			if !slices.Equal(log, want) {
				t.Errorf("got %q, want %q", log, want)
			}
			log = nil
		}
		repaired := make(chan struct{})
		o, err := openIn(t, t.TempDir(), progress.New(func(string) {}),
			func(_ *Outbox, s Setback) { note(fmt.Sprint(s.Message.ID, " failed: ", s.Failed)) },
			fake{"command", func(m Message) error {
				if m.ID == "a" {
					<-repaired
				}
				note(m.ID + " taken")
				return nil
			}})
		if err != nil {
			t.Fatal(err)
		}
		defer o.Close()
		for _, m := range []Message{{ID: "a"}, {ID: "b"}, {ID: "c", About: "command"}} {
			o.Post(m)
		}
		expectAfter(lateAfter, "a failed: false")
		expectAfter(passAfter, "a failed: true", "b taken")
		expectAfter(3 * repeatAfter)
		close(repaired)
		expectAfter(3*repeatAfter, "a taken")
	})
}

func TestEventsForAHookThatIsGoneAreToldOf(t *testing.T) {
	dir, warnings := t.TempDir(), make(chan string, 9)
	open := func(hooks ...Hook) *Outbox {
		o, err := openIn(t, dir, progress.New(func(text string) { warnings <- text }), nil, hooks...)
		if err != nil {
			t.Fatal(err)
		}
		return o
	}
	o := open(fake{"command", func(Message) error { return errRetryable }})
	o.Post(Message{ID: "a"})
	if err := o.Drain(t.Context()); err != nil {
		t.Fatal(err)
	}
	o.Close()
	<-warnings
	open().Close()
	if len(warnings) != 1 || !strings.Contains(<-warnings, "has no command") {
		t.Error("a run without the command says nothing of its event")
	}
}
