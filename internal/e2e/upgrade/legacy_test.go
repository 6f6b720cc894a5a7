package upgrade

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
)

// stepTimeout bounds what takes seconds, on a machine under load.
const stepTimeout = 2 * time.Minute

// A parcel is a delivery from alice.
type parcel struct {
	id, path string
	manifest sample.Manifest
}

// A legacy is a network with all that its first program can leave behind.
type legacy struct {
	*cluster.Cluster
	t          *testing.T
	alice, bob *cluster.User

	uploading, waiting, halfReceived, delivered, kept, cancelled, expired, edited parcel

	sendArgs, receiveArgs   []string // of the commands that were killed
	userInvite, relayInvite string
	proof                   string
	book                    string                    // alice's contacts and groups
	records                 map[string]cluster.Status // by delivery
}

func newLegacy(t *testing.T, binary string) *legacy {
	c := ct.Start(t, cluster.Options{Binary: binary, Users: []string{"alice", "bob", "carol", "dave"}, TimeScale: 30})
	l := &legacy{Cluster: c, t: t, alice: c.User("alice"), bob: c.User("bob"), records: map[string]cluster.Status{}}
	l.run(l.alice, "contact", "add", "Zoë Ng", c.User("dave").ID)
	l.run(l.alice, "group", "add", "post", "bob", "carol")
	l.book = l.readBook()
	l.userInvite, l.relayInvite = l.invite("--user", "erin", "--quota", "1GB"), l.invite("--relay", "latecomer")

	l.expired = l.send(1e5, "bob", "--expires", "1s")
	l.waiting = l.send(8e6, "@post", "--title", "Reel 1", "--note", "final grade")
	l.delivered = l.send(2e5, "bob")
	l.kept = l.send(3e5, "bob", "--keep", "7d")
	for _, p := range []parcel{l.delivered, l.kept} {
		ct.Receive(t, l.bob, p.id, p.manifest)
	}
	l.cancelled = l.send(4e5, "bob")
	l.run(l.alice, "cancel", l.cancelled.id)
	l.edited = l.send(5e5, "bob", "--expires", "1d")
	l.run(l.alice, "expire", l.edited.id, "--expires", "30d", "--keep", "2d")
	l.run(l.alice, "add", l.edited.id, "--to", "carol")
	l.run(l.alice, "revoke", l.edited.id, "--to", "bob")
	for _, p := range []parcel{l.expired, l.delivered, l.cancelled} {
		l.awaitDeletion(p, c.Relays())
	}
	l.proof = filepath.Join(t.TempDir(), "delivered.proof")
	l.run(l.alice, "proof", l.delivered.id, "--out", l.proof)
	l.killReceive()
	l.killSend()
	for _, listed := range ct.Must(l.alice.Sent(t.Context()))(t) {
		l.records[listed.Delivery] = l.status(listed.Delivery)
	}
	return l
}

func (l *legacy) run(user *cluster.User, args ...string) cluster.Result {
	l.t.Helper()
	result := user.JSON(l.t.Context(), append(args, "--timeout", stepTimeout.String())...)
	ct.Check(l.t, result.Err())
	return result
}

func (l *legacy) status(id string) cluster.Status {
	l.t.Helper()
	return ct.Must(cluster.Last[cluster.Status](l.run(l.alice, "status", id)))(l.t)
}

func (l *legacy) readBook() string {
	return l.run(l.alice, "contact", "list").Stdout + l.run(l.alice, "group", "list").Stdout
}

func (l *legacy) invite(flags ...string) string {
	made := l.run(l.Operator(), append([]string{"network", "invite", "--dir", l.Dir}, flags...)...)
	return ct.Must(cluster.Last[struct{ Invite string }](made))(l.t).Invite
}

func (l *legacy) send(bytes int64, to string, flags ...string) (p parcel) {
	l.t.Helper()
	p.path, p.manifest = ct.Package(l.t, 6, bytes, uint64(bytes))
	p.id = ct.Must(cluster.Last[cluster.Transfer](l.run(l.alice, append([]string{"send", p.path, "--to", to}, flags...)...)))(l.t).Delivery
	return p
}

// lotFiles returns the files that relays have of p: all, or those of one kind.
func (l *legacy) lotFiles(p parcel, kind string, relays []*cluster.Node) (files []string) {
	for _, relay := range relays {
		files = append(files, relay.Files(p.id+"-*."+kind)...)
	}
	return files
}

func (l *legacy) awaitDeletion(p parcel, relays []*cluster.Node) {
	l.t.Helper()
	ct.Eventually(l.t, stepTimeout, func() error {
		return ct.Want("the count of a released delivery's files", len(l.lotFiles(p, "*", relays)), 0)
	})
}

// killReceive leaves a download of which a fifth or more is on disk.
func (l *legacy) killReceive() {
	l.halfReceived = l.send(24e6, "bob")
	l.receiveArgs = []string{"receive", l.halfReceived.id, "--out", l.t.TempDir()}
	running := l.bob.Start(l.t.Context(), append(l.receiveArgs, "--limit", "2MB")...)
	l.awaitAFifth(l.halfReceived)
	ct.Fails(l.t, running.Kill(), -1)
}

func (l *legacy) awaitAFifth(p parcel) {
	ct.Eventually(l.t, stepTimeout, func() error {
		return ct.Want("bob has a fifth", l.status(p.id).Recipients[0].Percent >= 20, true)
	})
}

// killSend leaves an upload with a link that the first program let pass.
func (l *legacy) killSend() {
	p := &l.uploading
	p.path, _ = ct.Package(l.t, 6, 20e6, 1)
	ct.Check(l.t, os.Symlink("../elsewhere", filepath.Join(p.path, "link")))
	p.manifest = ct.Must(sample.Describe(p.path))(l.t)
	l.sendArgs = []string{"send", p.path, "--to", "bob"}
	running := l.alice.Start(l.t.Context(), append(l.sendArgs, "--limit", "1MB")...)
	ct.Eventually(l.t, stepTimeout, func() error {
		sent := ct.Must(l.alice.Sent(l.t.Context()))(l.t)
		at := slices.IndexFunc(sent, func(s cluster.Status) bool { return s.State == "uploading" })
		if at < 0 || len(l.status(sent[at].Delivery).Recipients) == 0 {
			return errors.New("no upload is on record")
		}
		p.id = sent[at].Delivery
		return ct.Want("the relays have a part", len(l.lotFiles(*p, "*", l.Relays())) > 0, true)
	})
	ct.Fails(l.t, running.Kill(), -1)
}
