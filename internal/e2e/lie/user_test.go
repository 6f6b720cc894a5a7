package lie

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/lies/liar"
)

const exitIntegrity = 4

func (s *scene) swindle(cheat string) parcel {
	s.t.Helper()
	path, manifest := ct.Package(s.t, 0, 500_000, 2)
	sent := ct.Must(cluster.Last[cluster.Transfer](s.cheat("alice", "send", cheat, path, "bob,carol", "--timeout", stepTimeout.String())))(s.t)
	return parcel{scene: s, id: sent.Delivery, manifest: manifest, lots: 4}
}

// refuses has user receive into a folder deep in top, and checks that it fails, writes nothing under a
// final name or outside its folder, and puts the failure on record.
func (p parcel) refuses(user, top string, flags ...string) {
	p.t.Helper()
	out := filepath.Join(top, "a", "b", "c")
	ct.Check(p.t, os.MkdirAll(out, 0o755))
	run := p.User(user).Run(p.t.Context(), append([]string{"receive", p.id, "--out", out, "--timeout", stepTimeout.String()}, flags...)...)
	p.t.Logf("after %.1f s: %s", run.Wall.Seconds(), run.Stderr)
	ct.Fails(p.t, run, exitIntegrity)
	ct.Check(p.t, filepath.WalkDir(top, func(path string, entry fs.DirEntry, err error) error {
		if filepath.Dir(path) == out && entry.Name()[0] == '.' {
			return fs.SkipDir // what a later run resumes from
		}
		if len(path) > len(out) || path != out[:len(path)] {
			p.t.Errorf("the failed receive left %s", path)
		}
		return err
	}))
	status := ct.Must(p.User("alice").Status(p.t.Context(), p.id))(p.t)
	ct.Check(p.t, ct.Want(user+"'s state", status.Of(p.User(user)), "failed"))
}

func TestHostileFileLists(t *testing.T) {
	s := newScene(t, cluster.Options{Relays: 3, Records: 4})
	s.swindle("none").receive("from a sender who does not cheat", "bob")
	for _, cheat := range liar.Cheats() {
		if !slices.Contains([]string{"none", "flood", "key", "parity", "parity-list"}, cheat) {
			s.swindle(cheat).refuses("bob", t.TempDir())
		}
	}
}

func TestAnotherKeyForOneRecipient(t *testing.T) {
	ct.Quick(t)
	p := newScene(t, cluster.Options{Relays: 3, Records: 4}).swindle("key")
	p.receive("with the true key", "bob")
	p.refuses("carol", t.TempDir())
}

// The parity is that of another file, or of the same under another name. Bob gets
// the first; carol, who finds only parity, must not get the second.
func TestParityOfAnotherPackage(t *testing.T) {
	s := newScene(t, cluster.Options{Relays: 4, Records: 4})
	parcels := []parcel{s.swindle("parity"), s.swindle("parity-list")}
	for _, p := range parcels {
		p.receive("with all lots there", "bob")
	}
	for _, relay := range s.Relays() {
		ct.Check(t, relay.Kill())
	}
	const dataLots = 2
	for _, relay := range s.Relays() {
		for _, p := range parcels {
			for lot, file := range p.lotFiles(relay) {
				if lot < dataLots {
					ct.Check(t, os.Remove(file))
				}
			}
		}
		ct.Check(t, relay.Restart(t.Context()))
	}
	for _, p := range parcels {
		top := t.TempDir()
		p.refuses("carol", top)
		p.refuses("carol", top, "--limit", "300kB/s") // with what the first run kept, and slow enough to sign progress
	}
}

// One record node sides with the forger.
func TestARecipientSignsForAnother(t *testing.T) {
	ct.Quick(t)
	s := newScene(t, cluster.Options{Relays: 3, Records: 5})
	p := s.send("before the lie")
	p.receive("by the forger", "carol")
	proof := filepath.Join(t.TempDir(), "proof")
	ct.Check(t, s.User("alice").Run(t.Context(), "proof", p.id, "--out", proof).Err())
	s.corrupt("stale", s.Records()[0])
	forgeries := ct.Must(cluster.Lines[liar.Forgery](s.cheat("carol", "forge", proof, "bob")))(t)
	ct.Check(t, ct.Want("the number of forgeries", len(forgeries), 16))
	for _, forgery := range forgeries {
		if forgery.Accepted > len(s.liars) {
			t.Errorf("%d record nodes accepted %s", forgery.Accepted, forgery.What)
		}
	}
	p.shows("in_custody", "waiting")
	p.receive("by the victim", "bob")
}
