package lie

import (
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/lies/front"
)

// Every relay lies when it is asked to build parity, so the sender must put that itself.
func TestLyingBuilders(t *testing.T) {
	for _, lie := range []string{"shirk", "spoil"} {
		t.Run(lie, func(t *testing.T) {
			s := newScene(t, cluster.Options{Relays: 8, Records: 4})
			s.corrupt(lie, s.Relays()...)
			path, manifest := ct.Package(t, 0, 20_000_000, 1)
			sent := ct.Must(s.User("alice").Send(t.Context(), path, "bob", "--limit", "2MB"))(t)
			t.Logf("send: %.1f s, %d bytes", sent.Run.Wall.Seconds(), sent.SentBytes)
			p := parcel{scene: s, id: sent.Delivery, manifest: manifest}
			p.lots = len(p.holders(s.Relays()))
			ct.Check(t, p.held(s.Relays(), copies))
			s.wantMet(front.Builds)
			p.receive("of that", "bob")
		})
	}
}
