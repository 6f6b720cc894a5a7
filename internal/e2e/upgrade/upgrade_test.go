package upgrade

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/lies/front"
)

func TestUpgradeFromFormat1(t *testing.T) {
	old := buildRelease(t, format1)
	l := newLegacy(t, old)
	early, late := l.Relays()[:6], l.Relays()[6:]
	live := []parcel{l.waiting, l.halfReceived, l.kept, l.edited}
	lots := l.describeLots(live, l.Relays())
	steps := []struct {
		name string
		do   func()
	}{
		{"the record nodes and most relays upgrade", func() {
			l.Install(ct.Binary(t))
			ct.Check(t, l.Upgrade(t.Context(), l.Records()...))
			ct.Check(t, l.Upgrade(t.Context(), early...))
		}},
		{"old programs are told to upgrade", func() { l.oldProgramsAreTold(old, late) }},
		{"all opens as it was", l.allOpens},
		{"the killed send resumes", l.sendResumes},
		{"the late relays upgrade, and count", func() {
			l.sameLots(lots, l.describeLots(live, l.Relays()))
			ct.Check(t, l.Upgrade(t.Context(), late...))
			l.awaitCopies(l.waiting, late...)
		}},
		{"the old invites are good", l.invitesWork},
		{"repair outlasts holders", func() {
			l.repairs(append(live, l.uploading))
			l.sameLots(lots, l.describeLots(live, l.Relays()))
		}},
		{"the killed receive resumes", l.receiveResumes},
		{"all is received and proved", l.allIsDelivered},
	}
	for _, step := range steps {
		start := time.Now()
		t.Log(step.name)
		step.do()
		t.Logf("took %.1f s", time.Since(start).Seconds())
	}
}

type lotFile struct {
	sum     [sha256.Size]byte
	written int64
}

func (l *legacy) describeLots(parcels []parcel, relays []*cluster.Node) map[string]lotFile {
	files := map[string]lotFile{}
	for _, p := range parcels {
		for _, path := range l.lotFiles(p, "lot", relays) {
			files[path] = lotFile{sha256.Sum256(ct.Must(os.ReadFile(path))(l.t)), ct.Must(os.Stat(path))(l.t).ModTime().UnixNano()}
		}
	}
	ct.Check(l.t, ct.Want("there are lots", len(files) > 0, true))
	return files
}

// sameLots allows for new copies, and for nothing else.
func (l *legacy) sameLots(before, after map[string]lotFile) {
	l.t.Helper()
	for _, path := range slices.Sorted(maps.Keys(before)) {
		ct.Check(l.t, ct.Want(path, after[path], before[path]))
	}
}

func (l *legacy) awaitBeingTold(late []*cluster.Node) {
	for _, relay := range late {
		ct.Eventually(l.t, stepTimeout, func() error {
			return ct.Want(relay.Name+" is told to upgrade", strings.Contains(relay.LogTail(1<<20), "upgrade yours"), true)
		})
	}
}

func (l *legacy) oldProgramsAreTold(old string, late []*cluster.Node) {
	ct.Check(l.t, late[0].Restart(l.t.Context())) // one that starts only now is told, too
	l.awaitBeingTold(late)
	stale := *l.bob
	stale.Binary = old
	ct.Fails(l.t, stale.Run(l.t.Context(), append(l.receiveArgs, "--timeout", "5s")...), 75, "upgrade yours")
}

func (l *legacy) allOpens() {
	t := l.t
	for state, parcels := range map[string][]parcel{
		"uploading": {l.uploading}, "in_custody": {l.waiting, l.halfReceived, l.edited},
		"delivered": {l.delivered, l.kept}, "cancelled": {l.cancelled}, "expired": {l.expired},
	} {
		for _, p := range parcels {
			now := l.status(p.id)
			if was := l.records[p.id]; now.State != state || !reflect.DeepEqual(now, was) {
				t.Fatalf("a delivery that is %s was\n%+v, and is\n%+v", state, was, now)
			}
			l.proves(p, state)
		}
	}
	ct.Check(t, ct.Want("alice's deliveries", len(ct.Must(l.alice.Sent(t.Context()))(t)), len(l.records)))
	inbox := ct.Must(l.User("carol").Inbox(t.Context()))(t)
	ct.Check(t, ct.Want("carol's deliveries", len(inbox), 2))
	// This marks a stated limit: format 1 names all recipients in one signed statement.
	seen := ct.Must(l.User("carol").Status(t.Context(), l.waiting.id))(t)
	ct.Check(t, ct.Want("what carol sees of bob", seen.Of(l.bob), "waiting"))
	advised := func(user *cluster.User, p parcel) bool {
		return strings.Contains(user.Run(t.Context(), "status", p.id, "--timeout", stepTimeout.String()).Stderr, "send the files again")
	}
	ct.Check(t, ct.Want("the sender is told to send again", advised(l.alice, l.waiting), true))
	ct.Check(t, ct.Want("a recipient is, or the sender of one that has ended", advised(l.bob, l.waiting) || advised(l.alice, l.delivered), false))
	ct.Check(t, ct.Want("the contacts and groups", l.readBook(), l.book))
	ct.Check(t, ct.Want("the old proof", l.verify(l.proof).State, "delivered"))
	ct.Check(t, ct.Want("the title shows", strings.Contains(l.run(l.bob, "show", l.waiting.id).Stdout, "Reel 1"), true))
}

func (l *legacy) verify(proof string) cluster.Status {
	l.t.Helper()
	ct.Check(l.t, ct.Want("verify calls its times claims",
		strings.Contains(l.Operator().Run(l.t.Context(), "verify", proof, "--network", l.NetworkFile).Stdout, "the signers' own claims"), true))
	return ct.Must(cluster.Last[cluster.Status](l.run(l.Operator(), "verify", proof, "--network", l.NetworkFile)))(l.t)
}

func (l *legacy) proves(p parcel, state string) {
	l.t.Helper()
	proof := filepath.Join(l.t.TempDir(), "proof")
	l.run(l.alice, "proof", p.id, "--out", proof)
	proved := l.verify(proof)
	ct.Check(l.t, ct.Want("what is proved", proved.Delivery+" "+proved.State, p.id+" "+state))
}

func (l *legacy) sendResumes() {
	sent := ct.Must(cluster.Last[cluster.Transfer](l.run(l.alice, l.sendArgs...)))(l.t)
	ct.Check(l.t, ct.Want("the resumed delivery", sent.Delivery, l.uploading.id))
	ct.Check(l.t, ct.Want("its own term to keep", l.status(sent.Delivery).KeepSeconds, 0))
}

// awaitCopies waits until every lot has its copies, and each of holders is credited.
func (l *legacy) awaitCopies(p parcel, holders ...*cluster.Node) {
	l.t.Helper()
	ct.Eventually(l.t, stepTimeout, func() error {
		custody, err := l.alice.Custody(l.t.Context(), p.id)
		if err != nil {
			return err
		}
		lots := map[string]int{}
		for _, holder := range custody.Holders {
			lots[holder.ID] = holder.Lots
		}
		for _, holder := range holders {
			if lots[holder.ID] == 0 {
				return fmt.Errorf("%s holds nothing that counts", holder.Name)
			}
		}
		return ct.Want("every lot has its copies", custody.MinCopies >= 3, true)
	})
}

func (l *legacy) invitesWork() {
	t := l.t
	erin := &cluster.User{Binary: l.Binary, Home: filepath.Join(t.TempDir(), "erin")}
	erin.ID = ct.Must(cluster.Last[struct{ ID string }](l.run(erin, "join", l.userInvite)))(t).ID
	l.run(l.alice, "add", l.waiting.id, "--to", erin.ID)
	ct.Receive(t, erin, l.waiting.id, l.waiting.manifest)
	path, manifest := ct.Package(t, 2, 1e5, 2)
	ct.Receive(t, l.bob, ct.Must(erin.Send(t.Context(), path, l.bob.ID, "--timeout", stepTimeout.String()))(t).Delivery, manifest)

	relay := &cluster.Node{Name: "latecomer", Dir: filepath.Join(t.TempDir(), "relay"), Addr: ct.Must(front.SpareAddr(t.Context()))(t)}
	made := l.run(l.Operator(), "relay", "init", l.relayInvite, "--dir", relay.Dir, "--addr", relay.Addr, "--capacity", "10GB", "--uplink", "1000Mbit")
	relay.ID = ct.Must(cluster.Last[struct{ ID string }](made))(t).ID
	relay.Command = []string{l.Binary, "relay", "run", "--dir", relay.Dir}
	ct.Check(t, relay.Restart(t.Context()))
	defer func() { ct.Check(t, relay.Kill()) }()
	ct.Eventually(t, stepTimeout, func() error {
		listed := l.Operator().JSON(t.Context(), "network", "status", "--dir", l.Dir, "--relays")
		return errors.Join(listed.Err(), ct.Want("the invited relay is listed", strings.Contains(listed.Stdout, relay.ID), true))
	})
}

// repairs kills more holders than a lot has copies, two at a time.
func (l *legacy) repairs(parcels []parcel) {
	for pair := range slices.Chunk(l.Relays()[:4], 2) {
		ct.Must(l.AddRelays(l.t.Context(), 2))(l.t)
		for _, relay := range pair {
			ct.Check(l.t, relay.Kill())
		}
		for _, p := range parcels {
			l.awaitCopies(p)
		}
	}
}

func (l *legacy) receiveResumes() {
	got := ct.Must(cluster.Last[cluster.Transfer](l.run(l.bob, l.receiveArgs...)))(l.t)
	ct.Check(l.t, l.halfReceived.manifest.Check(got.Path))
	if got.ReceivedBytes >= got.Bytes {
		l.t.Errorf("%d bytes were fetched of %d, though a fifth was on disk", got.ReceivedBytes, got.Bytes)
	}
}

func (l *legacy) allIsDelivered() {
	t, carol := l.t, l.User("carol")
	if run := l.bob.Run(t.Context(), "receive", l.edited.id, "--out", t.TempDir(), "--timeout", stepTimeout.String()); run.Code != 3 {
		t.Errorf("a revoked recipient is not turned away: %+v", run)
	}
	ct.Receive(t, carol, l.edited.id, l.edited.manifest)
	ct.Receive(t, carol, l.waiting.id, l.waiting.manifest)
	for _, p := range []parcel{l.waiting, l.kept} {
		ct.Receive(t, l.bob, p.id, p.manifest)
	}
	withLink := ct.Must(cluster.Last[cluster.Transfer](l.run(l.bob, "receive", l.uploading.id, "--out", ct.MemoryDir(t))))(t)
	ct.Check(t, l.uploading.manifest.Check(withLink.Path))
	l.run(l.alice, "add", l.kept.id, "--to", "Zoë Ng")
	ct.Receive(t, l.User("dave"), l.kept.id, l.kept.manifest)
	for _, p := range []parcel{l.uploading, l.waiting, l.halfReceived, l.kept, l.edited} {
		l.proves(p, "delivered")
	}
	relays := cluster.Live(l.Relays())
	for _, p := range []parcel{l.uploading, l.waiting, l.halfReceived} { // their own terms have no grace
		l.awaitDeletion(p, relays)
	}
	for _, p := range []parcel{l.kept, l.edited} {
		l.awaitCopies(p)
	}
}
