package lie

import (
	"path/filepath"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/lies/front"
	"baton/internal/lab/rig/history"
)

// The fault runs count a relay that lies only as a keeper among the sound holders, for every reader.
func TestALyingKeeperServesTheOwnerOfALink(t *testing.T) {
	s := newScene(t, cluster.Options{Relays: copies})
	path, manifest := ct.Package(t, 0, 1000, 1)
	sent := ct.Must(cluster.Last[history.Result](s.User("alice").JSON(t.Context(), "send", path, "--to-link", "North")))(t)
	s.corrupt("idle", s.Relays()...)
	guest := &cluster.User{Binary: s.Binary, Home: filepath.Join(front.HomesDir(s.Dir), "guest")}
	ct.Receive(t, guest, sent.Links[0].Link, manifest, "--timeout", "30s")
}

// They count on it as a middle relay too, which only the lies strand and meddle spoil.
func TestALyingKeeperPassesCallsOnAsAMiddleRelay(t *testing.T) {
	s := newScene(t, cluster.Options{Relays: copies + 1, OutboundOnly: 1})
	ct.Check(t, s.Operator().Run(t.Context(), "relay", "set", "--dir", s.Relays()[0].Dir, "--capacity", "1kB").Err()) // so the outbound-only one is needed
	s.corrupt("idle", s.Relays()[:copies]...)
	sent := s.send("through liars")
	ct.Check(t, sent.held(s.Relays()[copies:], 1))
}
