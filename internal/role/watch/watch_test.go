package watch

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/record"
	"baton/internal/home"
	"baton/internal/lab/kit/recordtest"
	"baton/internal/role/account"
)

func TestADeliveryThatWaitsForItsHoldersIsTriedBeforeItsHoldEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, e := recordtest.NewWorld(1).Net, &entry{wanted: true, failures: 20}
		w := &watch{entries: map[delivery.ID]*entry{{}: e}, Config: Config{
			Account: &account.Account{Home: &home.Home{Network: network}}, Every: time.Hour,
			Elsewhere: func() []map[string][]string { return nil },
			History:   func(delivery.ID) account.History { return nil }, Tell: func(Event) error { return nil },
		}}
		began := time.Now()
		w.conclude(t.Context(), outcome{entry: e, err: fault.Later.Errorf("no holder answers")})
		held := false
		w.held.Work = func(context.Context, hold) { held = true }
		w.line(t.Context(), w.due())
		if w.held.Set(t.Context()); !held {
			t.Error("it is not held in its pause")
		}
		if <-w.nextTry(); len(w.due()) != 1 || time.Since(began) > record.LeaseDuration(network)/2 {
			t.Errorf("after %s, %d are due", time.Since(began), len(w.due()))
		}
	})
}

func TestEachFolderReceivesUnderAnIDOfItsOwn(t *testing.T) {
	var s account.Status
	ids := map[string]bool{}
	for _, dir := range []string{"old", "new", "tried by hand"} {
		var here account.History
		w := &watch{Config: Config{
			Folder:  &Folder{dir: dir},
			History: func(delivery.ID) account.History { return here },
			Tell:    func(e Event) error { here = append(here, e.ID()); return nil },
		}}
		for range 2 {
			if err := w.tell(s, Event{}, Received); err != nil || len(here) != 1 || ids[here[0]] {
				t.Fatalf("after %v it tells %v, %v", ids, here, err)
			}
		}
		ids[here[0]] = true
	}
}
