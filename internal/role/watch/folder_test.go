package watch

import (
	"context"
	"os"
	"testing"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/role/account"
)

func TestDeliveriesWhoseShortIDsAreAlikeShareNoFolder(t *testing.T) {
	folder, err := OpenFolder(t.Context(), t.TempDir(), 0, func(text string) { t.Error(text) })
	if err != nil {
		t.Fatal(err)
	}
	defer folder.Close()
	places, history := map[string]bool{}, map[delivery.ID]account.History{}
	w := &watch{Config: Config{
		Folder:  folder,
		Trusted: func() ([]identity.ID, error) { return []identity.ID{{}}, nil },
		History: func(id delivery.ID) account.History { return history[id] },
		Fetch: func(_ context.Context, _ delivery.ID, dir string) (Fetched, error) {
			places[dir] = true
			return Fetched{}, os.MkdirAll(dir, 0o700)
		},
	}}
	for _, id := range []delivery.ID{{31: 1}, {31: 2}} {
		s := account.Status{Delivery: id}
		w.ids, history[id] = append(w.ids, id), account.History{account.Event{Kind: Arrived, Status: s}.ID()}
		if done := w.fetch(t.Context(), &entry{}, s, w.label(id)); done.err != nil {
			t.Fatal(done.err)
		}
	}
	if len(places) != 2 {
		t.Errorf("they go into %v", places)
	}
}
