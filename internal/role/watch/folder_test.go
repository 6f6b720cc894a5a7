package watch

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/home"
	"baton/internal/lab/kit/treetest"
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

func TestPartialDataGoesWhenItsDriveReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		dir, warn := t.TempDir(), func(text string) { t.Error(text) }
		folder, err := OpenFolder(ctx, dir, 0, warn)
		treetest.Must(t, err)
		defer folder.Close()
		go folder.follow(ctx, time.Second)
		e := &entry{}
		e.status.Standing, e.status.Cancelled = record.Cancelled, true
		history := account.History{account.Event{Kind: Arrived, Status: e.status}.ID()}
		w := &watch{entries: map[delivery.ID]*entry{{}: e}, Config: Config{
			Account: &account.Account{Home: &home.Home{Dir: t.TempDir()}}, Folder: folder,
			Elsewhere: func() []map[string][]string { return nil },
			History:   func(delivery.ID) account.History { return history },
			Tell:      func(e Event) error { history = append(history, e.ID()); return nil },
			Name:      func(delivery.ID) string { return "reel" },
			Discard:   func(_ delivery.ID, place string) error { return os.RemoveAll(filepath.Join(place, "partial")) },
		}}
		look := func() {
			time.Sleep(1700 * time.Millisecond)
			if w.unsettle(); !e.settled {
				treetest.Must(t, w.end(ctx, e))
			}
		}
		place, err := folder.enter(ctx, e.status, w.label(e.status.Delivery))
		treetest.Must(t, errors.Join(err, os.MkdirAll(filepath.Join(place, "partial"), 0o700), os.Rename(dir, dir+"-away"), os.Mkdir(dir, 0o700)))
		look()
		treetest.Must(t, errors.Join(os.Remove(dir), os.Rename(dir+"-away", dir)))
		look()
		if _, err := os.Stat(place); err == nil || !e.settled || len(history) != 2 {
			t.Errorf("its place gives %v, settled is %t, and the events are %v", err, e.settled, history)
		}
	})
}

func TestADeliverysFolderHasTheLocalDate(t *testing.T) {
	evening := time.Date(2027, 1, 5, 19, 0, 0, 0, time.Local)
	folder := OpenPrefix("s3://b/in", 0, func(context.Context, string) ([]string, error) { return nil, nil })
	for _, hours := range []int{-12, 14} { // whatever the local zone is, the date is another in one of these
		for _, at := range []time.Time{evening, evening.Add(-14 * time.Hour)} {
			place, err := folder.enter(t.Context(), account.Status{HandedOff: at.In(time.FixedZone("", hours*3600))}, "id")
			if err != nil || place != "s3://b/in/2027-01-05_id" {
				t.Errorf("for %v it is %q: %v", at, place, err)
			}
		}
	}
}
