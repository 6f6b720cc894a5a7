package notify

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"baton/internal/lab/kit/treetest"
	"baton/internal/system/progress"
)

func TestAPostThatAKillCutShortIsFinished(t *testing.T) {
	dir, told := t.TempDir(), make(chan string, 9)
	open := func(answer error) *Outbox {
		tell := func(m Message) error {
			if answer == nil {
				told <- m.ID
			}
			return answer
		}
		o, err := Open(t.Context(), dir, "a test", progress.New(func(string) {}), nil, fake{"first", tell}, fake{"second", tell})
		treetest.Must(t, err)
		return o
	}
	o, ids := open(errMendable), []string{"d.z", "d.a", "d.m"}
	for _, id := range ids {
		o.Post(Message{ID: id})
	}
	o.Close()
	treetest.Must(t, os.Remove(o.queues[1].path(3)))
	treetest.Must(t, os.Remove(filepath.Join(o.posted.dir, "d.m")))

	o = open(nil)
	treetest.Must(t, o.Drain(t.Context()))
	if o.Close(); len(told) != 6 {
		t.Errorf("two hooks were told %d times of three messages", len(told))
	}
	o = open(nil)
	defer o.Close()
	if got := o.History("d"); !slices.Equal(got, ids) {
		t.Errorf("the history is %q, want %q", got, ids)
	}
}
