package notify

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"baton/internal/core/fault"
	"baton/internal/home/eventlog"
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
