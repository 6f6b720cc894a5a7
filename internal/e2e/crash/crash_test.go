// Package crash stops a user's commands at every change to the home, cuts the
// power, and runs them again, against a cluster of real processes.
package crash

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/home"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/powercut"
	"baton/internal/lab/lies/front"
	"baton/internal/role/authority"
	"baton/internal/role/recipient"
	"baton/internal/role/sender"
	"baton/internal/system/disk"
	"baton/internal/system/progress"
)

const (
	never       = -1
	stepTimeout = time.Minute
)

func TestMain(m *testing.M) { ct.Main(m) }

// A machine is a folder whose power can be cut.
type machine struct {
	*powercut.FS
	t   *testing.T
	dir string
}

func newMachine(t *testing.T) machine {
	dir := t.TempDir()
	return machine{powercut.New(dir), t, dir}
}

// run stops command after that many changes. It reports whether the command
// ended before that, in which case it must have succeeded.
func (m machine) run(changes int, command func(context.Context, disk.Disk) error) (ended bool) {
	m.t.Helper()
	ctx, stop := context.WithTimeout(m.t.Context(), stepTimeout)
	defer stop()
	m.Start(changes, stop)
	if err := command(ctx, disk.Disk{Through: m.FS}); !m.Stopped() {
		ct.Check(m.t, err)
	}
	return !m.Stopped()
}

// cut loses all that is unsynced for seed 0, and else a random part.
func (m machine) cut(seed int) {
	var rng *rand.Rand
	if seed > 0 {
		rng = rand.New(rand.NewPCG(uint64(seed), 0))
	}
	ct.Check(m.t, m.Cut(rng))
}

func tracker() *progress.Tracker { return progress.New(func(string) {}) }

// An invite is spent once, so a key that is lost after the network has heard of
// it locks its user out. The first run is killed, and the second loses power.
func TestJoinNeverLosesItsKey(t *testing.T) {
	t.Parallel()
	operator := ct.Must(authority.Open(ct.Start(t, cluster.Options{Relays: 3, Records: 4}).Dir))(t)
	join := func(t *testing.T, killAt, cutAt int) (killed, cut bool) {
		token, _, err := operator.Invite(network.Invite{Role: network.User}, t.Name())
		ct.Check(t, err)
		m := newMachine(t)
		dir := filepath.Join(m.dir, "config", "baton")
		command := func(ctx context.Context, d disk.Disk) error {
			_, err := home.JoinOn(ctx, d, dir, token, tracker())
			return err
		}
		killed = !m.run(killAt, command)
		cut = !m.run(cutAt, command)
		if m.cut((killAt + cutAt) % 3 * (killAt + 100*cutAt)); cut {
			m.run(never, command)
			m.cut(0)
		}
		ct.Must(home.Open(dir))(t)
		return killed, cut
	}
	for killAt, killed := 0, true; killed; killAt++ {
		for cutAt, cut := 0, true; cut; cutAt++ {
			if !t.Run(fmt.Sprintf("%d-%d", killAt, cutAt), func(t *testing.T) { killed, cut = join(t, killAt, cutAt) }) {
				return
			}
		}
	}
}

func TestContactsAreOldOrNew(t *testing.T) {
	for at, ended := 0, false; !ended; at++ {
		for seed := range 8 {
			m := newMachine(t)
			add := func(name string) func(context.Context, disk.Disk) error {
				return func(_ context.Context, d disk.Disk) error {
					return (&home.Home{Dir: m.dir, Disk: d}).EditContacts(func(c home.Contacts) error { return c.Add(name, identity.ID{1}) })
				}
			}
			m.run(never, add("old"))
			ended = m.run(at, add("new"))
			m.cut(seed)
			contacts := ct.Must((&home.Home{Dir: m.dir}).Contacts())(t)
			if _, kept := contacts["old"]; !kept || ended && len(contacts) != 2 {
				t.Fatalf("stopped at change %d, seed %d: %v", at, seed, contacts)
			}
		}
	}
}

// A desk sends one file, of which it makes new versions with the same size and time.
type desk struct {
	machine
	alice, bob *home.Home
	path       string
	content    []byte
	sent       sender.Result
}

func newDesk(t *testing.T, c *cluster.Cluster) *desk {
	d := &desk{machine: newMachine(t), path: filepath.Join(t.TempDir(), "master"), content: make([]byte, 7*geometry.Align)}
	d.alice, d.bob = ct.Must(home.Open(c.User("alice").Home))(t), ct.Must(home.Open(c.User("bob").Home))(t)
	d.alice.Dir = d.dir
	d.revise()
	return d
}

func (d *desk) revise() {
	for i := range d.content {
		d.content[i]++
	}
	ct.Check(d.t, disk.WriteFile(d.path, d.content, 0o644)) // a new inode, whatever the clock's grain
	ct.Check(d.t, os.Chtimes(d.path, time.Time{}, time.Unix(1e9, 0)))
}

func twoStripes(listingBytes, contentBytes int64) (geometry.Geometry, error) {
	return geometry.Geometry{ListingBytes: listingBytes, ContentBytes: contentBytes, PieceBytes: geometry.Align, Data: 2, Parity: 1, StripeRows: 2}, nil
}

func (d *desk) send(ctx context.Context, on disk.Disk) (err error) {
	client := front.NewClient(d.alice.Key)
	defer client.Close()
	d.alice.Disk = on
	d.sent, err = sender.Send(ctx, sender.Options{
		Home: d.alice, Client: client, Progress: tracker(), Path: d.path, To: []identity.ID{d.bob.Key.ID()}, Copies: 3, Plan: twoStripes,
	})
	return err
}

// delivers has one whole run, after which bob must get the present version.
func (d *desk) delivers() {
	d.t.Helper()
	d.run(never, d.send)
	client := front.NewClient(d.bob.Key)
	defer client.Close()
	ctx, cancel := context.WithTimeout(d.t.Context(), stepTimeout)
	defer cancel()
	got := ct.Must(recipient.Receive(ctx, recipient.Options{Home: d.bob, Client: client, Progress: tracker(), Delivery: d.sent.Delivery, Out: d.t.TempDir()}))(d.t)
	if received := ct.Must(os.ReadFile(got.Path))(d.t); !bytes.Equal(received, d.content) {
		d.t.Fatalf("bob got versions %v, and the source is at %d", slices.Compact(received), d.content[0])
	}
}

// Each story stops one run at a given change, and reports whether that run ended first.
var stories = map[string]func(d *desk, at, seed int) (ended bool){
	"cut": func(d *desk, at, seed int) bool {
		defer d.cut(seed)
		return d.run(at, d.send)
	},
	"cut, then a new version": func(d *desk, at, seed int) bool {
		defer d.revise()
		defer d.cut(seed)
		return d.run(at, d.send)
	},
	"a new version, a kill, then a cut": func(d *desk, at, seed int) bool {
		d.runUntil(hashesSynced)
		d.revise()
		ended := d.run(at, d.send)
		d.runUntil(rowNoted)
		d.cut(seed)
		return ended
	},
}

const (
	hashesSynced = "sync hashes"
	rowNoted     = "write hashes"
)

// runUntil kills a send right after a change.
func (d *desk) runUntil(change string) {
	d.run(never, func(ctx context.Context, on disk.Disk) error {
		d.StopAfter(change)
		return d.send(ctx, on)
	})
}

func TestSendResumesOrStartsAnew(t *testing.T) {
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := ct.Start(t, cluster.Options{Relays: 3, Records: 4, TimeScale: 60})
			for at, ended := 0, false; !ended && !t.Failed(); at++ {
				// The cut after the last change has the most outcomes.
				for i := 0; i < 2 || ended && i < 12 && !t.Failed(); i++ {
					t.Run(fmt.Sprintf("%d-%d", at, i), func(t *testing.T) {
						d := newDesk(t, c)
						ended = story(d, at, i*(at+100))
						d.delivers()
					})
				}
			}
		})
	}
}
