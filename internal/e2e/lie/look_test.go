package lie

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/lies/front"
	"baton/internal/lab/rig/history"
)

// The liar is the first whom a link names. It serves another network's file, votes for every claim, and calls every link unused.
func TestALyingRecordNodeChangesNothingAboutALink(t *testing.T) {
	s := newScene(t, cluster.Options{Relays: copies, Records: 5})
	ctx, alice := t.Context(), s.User("alice")
	s.corrupt("two-faced", s.Records()[0])
	s.corrupt("babble", s.Relays()[0])
	path, manifest := ct.Package(t, 0, 1000, 1)
	issue := func(args ...string) history.Result {
		return ct.Must(cluster.Last[history.Result](alice.JSON(ctx, args...)))(t)
	}
	guest := func(n int) *cluster.User {
		return &cluster.User{Binary: s.Binary, Home: filepath.Join(front.HomesDir(s.Dir), fmt.Sprint("guest", n))}
	}
	sent := issue("send", path, "--to-link", "used", "--to-link", "revoked", "--title", "Reel 1")
	for n := range 4 {
		seen := guest(n).Run(ctx, "show", sent.Links[n%2].Link, "--timeout", stepTimeout.String())
		if text := seen.Stdout; !strings.Contains(text, "member alice") || !strings.Contains(text, "Reel 1") {
			t.Errorf("a look shows:\n%s%s", text, seen.Stderr)
		}
	}
	ct.Receive(t, guest(0), sent.Links[0].Link, manifest)
	issue("revoke", sent.Delivery, "--to", "revoked")
	for why, link := range ct.InOrder(map[string]string{"already used": sent.Links[0].Link, "revoked": sent.Links[1].Link}) {
		for n := 1; n < 4; n++ {
			ct.Fails(t, guest(n).Run(ctx, "show", link), 3, why)
			ct.Fails(t, guest(n).Run(ctx, "receive", link, "--out", t.TempDir()), 3, why)
		}
	}
}
