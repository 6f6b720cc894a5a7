package page

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestAReportIsMadeFromTheRecordOrFromAProof(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol"}})
	alice, stranger, bob := *c.User("alice"), *c.Operator(), c.User("bob")
	alice.Dir, stranger.Dir = t.TempDir(), t.TempDir()
	source, want := ct.Package(t, 0, 1000, 1)
	id := ct.Must(alice.Send(t.Context(), source, "bob,carol", "--title", "=Reel <1>"))(t).Delivery
	ct.Receive(t, bob, id, want)
	has := func(dir, name string, phrases ...string) {
		t.Helper()
		text := string(ct.Must(os.ReadFile(filepath.Join(dir, name)))(t))
		for _, phrase := range phrases {
			if !strings.Contains(text, phrase) {
				t.Errorf("%s lacks %q:\n%.4000s", name, phrase, text)
			}
		}
	}

	for range 2 { // the second replaces the first
		ct.Check(t, alice.Run(t.Context(), "report", id[:8]).Err())
	}
	stem := "delivery-" + id[:12]
	has(alice.Dir, stem+".html", "=Reel &lt;1&gt;", "1 of 2 recipients signed", bob.ID)
	has(alice.Dir, stem+".csv", "'=Reel <1>", bob.ID+",bob,complete,100,true,2", ",carol,waiting,0,false,,alice,carol,person,,,,,,false,\r\n")

	ct.Check(t, os.WriteFile(filepath.Join(alice.Dir, "budget.csv"), []byte("a year's work"), 0o644))
	ct.Fails(t, alice.Run(t.Context(), "report", id, "--out", "budget.html"), 5, "budget.csv is in the way")
	has(alice.Dir, "budget.csv", "a year's work")
	ct.Fails(t, alice.Run(t.Context(), "report"), 2, "name a delivery")

	proof := filepath.Join(alice.Dir, "reel.proof")
	ct.Check(t, alice.Run(t.Context(), "proof", id, "--out", proof).Err())
	ct.Check(t, c.Stop())
	offline := []string{"report", "--proof", proof, "--network", c.NetworkFile, "--out", "reel.html"}
	ct.Check(t, stranger.Run(t.Context(), offline...).Err())
	has(stranger.Dir, "reel.csv", bob.ID+",,complete")

	changed := ct.Must(os.ReadFile(proof))(t)
	changed[len(changed)/2] ^= 1
	ct.Check(t, os.WriteFile(proof, changed, 0o644))
	ct.Fails(t, stranger.Run(t.Context(), offline...), 4, "no valid proof")
}
