package registry_test

import (
	"testing"

	"baton/internal/remote/follow"
)

func TestTheRosterCarriesWhatARelayWithholds(t *testing.T) {
	inFakeTime(t, func(t *testing.T, w *world) {
		relays := w.relays(2)
		full, other := relays[0], relays[1]
		full.report.Store(follow.Report{Free: 100, Withheld: 900})
		told := func() bool { return full.seenBy(other).Capacity == 100 && full.seenBy(other).Withheld == 900 }
		w.await("the news", told)
		w.await("the first record node's view", func() bool {
			entry, _ := w.records[0].Roster().Get(full.node.Key.ID())
			return entry.Withheld == 900
		})
		w.await("the saved roster", func() bool {
			saved, _ := follow.Saved(other.node).Get(full.node.Key.ID())
			return saved.Withheld == 900
		})
		w.stopRecords()
		full.stop()
		w.startRecords()
		if entry, _ := w.records[0].Roster().Get(full.node.Key.ID()); entry.Withheld != 900 {
			t.Fatalf("a record node that restarted lists %+v", entry)
		}
	})
}
