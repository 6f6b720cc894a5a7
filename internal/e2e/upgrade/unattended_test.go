package upgrade

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/s3test"
	"baton/internal/lab/kit/treetest"
)

// startSmall starts the smallest network that keeps three copies, with the first program of format 3.
func startSmall(t *testing.T) *legacy {
	c := ct.Start(t, cluster.Options{Binary: buildRelease(t, format3), Relays: 3, Records: 1})
	return &legacy{Cluster: c, t: t, alice: c.User("alice"), bob: c.User("bob")}
}

func (l *legacy) upgradeAll() {
	l.Install(ct.Binary(l.t))
	ct.Check(l.t, l.Upgrade(l.t.Context(), l.Nodes()...))
	l.awaitNetwork(3, len(l.Relays()))
}

func TestCardsStaySentOrHeldAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	l, dir := startSmall(t), ct.Must(filepath.EvalSymlinks(t.TempDir()))(t)
	type event struct{ Event, Name, Reason, Delivery, Replaces string }
	once := func(code int) map[string]event {
		t.Helper()
		run, events := l.alice.JSON(t.Context(), "autosend", dir, "--to", "bob", "--quiet", "1s", "--once"), map[string]event{}
		ct.Fails(t, run, code)
		for line := range strings.Lines(run.Stdout) {
			var e event
			ct.Check(t, json.Unmarshal([]byte(line), &e))
			events[e.Name] = e
		}
		return events
	}
	wantSent := func(count int) {
		t.Helper()
		ct.Check(t, ct.Want("alice's deliveries", len(ct.Must(l.alice.Sent(t.Context()))(t)), count))
	}
	treetest.Write(t, dir, treetest.Files{"sent/a": "1", "grows/a": "2", "cut/a": "3", "cut/b": "4", "cancelled/a": "5", "reused/a": "6"})
	first := once(0)
	l.run(l.alice, "cancel", first["cancelled"].Delivery)
	ct.Check(t, errors.Join(os.Remove(filepath.Join(dir, "cut", "b")), os.RemoveAll(filepath.Join(dir, "reused"))))
	held := once(5)
	treetest.Write(t, dir, treetest.Files{"cancelled/b": "7", "reused/b": "8"})
	maps.Copy(held, once(5))
	ct.Check(t, ct.Want("the old program's reasons", held["cut"].Reason+" "+held["cancelled"].Reason+" "+held["reused"].Reason, "lost_files cancelled name_reused"))

	l.upgradeAll()
	for name, e := range once(5) {
		_, wasHeld := held[name]
		ct.Check(t, ct.Want("the event of "+name+" is a hold that it had", e.Event == "held" && wasHeld, true))
	}
	wantSent(len(first))
	states := map[string]string{}
	for line := range strings.Lines(l.run(l.alice, "autosend", dir, "--list").Stdout) {
		var card struct{ Path, State string }
		ct.Check(t, json.Unmarshal([]byte(line), &card))
		states[filepath.Base(card.Path)] = card.State
	}
	for name, want := range map[string]string{"sent": "sent", "grows": "sent", "cut": "held", "cancelled": "held", "reused": "held"} {
		ct.Check(t, ct.Want("the state of "+name, states[name], want))
	}

	treetest.Write(t, dir, treetest.Files{"grows/b": "9", "new/a": "10"})
	l.run(l.alice, "autosend", dir, "--allow", "cut")
	later := once(5)
	for name, files := range map[string]treetest.Files{"grows": {"a": "2", "b": "9"}, "cut": {"a": "3"}, "new": {"a": "10"}} {
		ct.Check(t, ct.Want("what "+name+" replaces", later[name].Event+" "+later[name].Replaces, "handed_off "+first[name].Delivery))
		treetest.Expect(t, ct.Must(l.bob.Receive(t.Context(), later[name].Delivery, t.TempDir()))(t).Path, files)
	}
	wantSent(len(first) + 3)
}

func TestAStoppedReceiveIntoABucketGoesOnAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	l, bucket, top := startSmall(t), s3test.MinIO.NewBucket(t), filepath.Join(t.TempDir(), "reel")
	l.bob.Env = append(slices.Clone(l.bob.Env), s3test.Env(bucket.URL)...)
	const partBytes = 16 << 20
	master := make([]byte, partBytes+(1<<20))
	ct.Must(rand.NewChaCha8([32]byte{}).Read(master))(t)
	treetest.Write(t, top, treetest.Files{"a.txt": "first", "master.mov": string(master)})
	id := ct.Must(l.alice.Send(t.Context(), top, "bob", "--copies", "1"))(t).Delivery
	receive := []string{"receive", id, "--out", bucket.At("in")}

	bucket.Intercept(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if s3test.IsPart(r) && r.URL.Query().Get("partNumber") != "1" {
			_, _ = io.Copy(io.Discard, r.Body)
			<-r.Context().Done()
		} else {
			server.ServeHTTP(w, r)
		}
	})
	receiving := l.bob.Start(t.Context(), receive...)
	ct.Eventually(t, stepTimeout, func() error {
		return ct.Want("a part is noted", slices.ContainsFunc(ct.Must(filepath.Glob(l.bob.Home+"/work/objects/*/objects.1.*"))(t), func(notes string) bool {
			return bytes.Contains(ct.Must(os.ReadFile(notes))(t), []byte(`"part":{"number":1`))
		}), true)
	})
	ct.Fails(t, receiving.Kill(), -1)
	bucket.AwaitQuiet()
	bucket.Intercept(nil)

	l.upgradeAll()
	bucket.Written.Store(0)
	l.run(l.bob, receive...)
	got := bucket.Objects("in/")
	ct.Check(t, errors.Join(
		ct.Want("the objects are the package", len(got) == 2 && string(got["reel/a.txt"]) == "first" && bytes.Equal(got["reel/master.mov"], master), true),
		ct.Want("the first part is not written again", bucket.Written.Load() < partBytes, true),
		ct.Want("the parts of unfinished uploads", bucket.BilledParts(), 0), ct.Want("the state", l.status(id).State, "delivered")))

	// What the old program has stored is known to an update.
	treetest.Write(t, top, treetest.Files{"a.txt": "second"})
	next := ct.Must(cluster.Last[cluster.Transfer](l.run(l.alice, "send", top, "--replaces", id)))(t).Delivery
	l.run(l.bob, "receive", next, "--out", bucket.At("in"), "--overwrite")
	got = bucket.Objects("in/reel/")
	ct.Check(t, ct.Want("the objects are the correction", len(got) == 2 && string(got["a.txt"]) == "second" && bytes.Equal(got["master.mov"], master), true))
}
