package disks

import (
	"cmp"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// checked is what a verdict rests on.
type checked struct {
	At         time.Time
	Judged     int
	Copies     int `json:"copies_signed"`
	Holders    int
	Sampled    int `json:"sampled_holders"`
	Dated      int `json:"dated_holders"`
	OldestRead int `json:"oldest_read_seconds"`
}

type verdict struct {
	Verdict, Custody string
	Checked          checked
}

func TestEveryVerdictSaysWhatWasCheckedAndWhen(t *testing.T) {
	t.Parallel()
	const relays, sample = 14, 12
	c := ct.Start(t, cluster.Options{Relays: relays, Records: 1, TimeScale: 10})
	path, _ := ct.Package(t, 0, 5_000_000, 8)
	began := time.Now()
	id, alice := send(t, c, path), c.User("alice")
	stored := time.Now()
	for _, view := range []struct {
		args    []string
		sampled int
		words   string
	}{
		{[]string{"custody", id}, relays, "3 copies signed; 14 of 14 holders sampled now; oldest full read "},
		{[]string{"status", id}, sample, "3 copies signed; 12 of 14 holders sampled now; oldest full read "},
		{[]string{"sent"}, sample, ""},
		{[]string{"network", "status"}, sample, "3 copies signed; 12 of 14 holders sampled then; oldest full read "},
	} {
		ct.Eventually(t, stepTimeout, func() error {
			least := int(time.Since(stored).Seconds()) - 3 // ages are summed in whole seconds
			got, err := cluster.Last[verdict](alice.JSON(t.Context(), view.args...))
			k := got.Checked
			return cmp.Or(err, ct.Want("the copies and holders", [4]int{k.Copies, k.Holders, k.Sampled, k.Dated}, [4]int{3, relays, view.sampled, view.sampled}),
				ct.Want("whether the read is dated at the upload", k.OldestRead >= max(least, 1) && k.OldestRead <= int(time.Since(began).Seconds())+1, true),
				ct.Want("whether the check is dated", k.Judged == 1 || time.Since(k.At) < time.Minute, true),
				ct.Want("whether the text has it", strings.Contains(alice.Run(t.Context(), view.args...).Stdout, view.words), true))
		})
	}
}

// Each holder has more than a question makes it read. A flipped bit may then go unseen, and the verdict must date
// its last full read before the damage. The scrub finds it within its period, which is 24 s here.
func TestDamageThatAQuestionMissesIsYoungerThanTheReadThatItNames(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 1, Records: 1, TimeScale: 3600})
	path, _ := ct.Package(t, 0, 100_000_000, 9)
	id := send(t, c, path, "--copies", "1")
	for lot, file := range c.Relays()[0].SignedLots() {
		if lot < 7 { // one more than parity makes up for
			f := ct.Must(os.OpenFile(file, os.O_WRONLY, 0))(t)
			ct.Must(f.WriteAt([]byte("damage"), 32<<10))(t)
			ct.Check(t, f.Close())
		}
	}
	damaged := time.Now()
	ct.Eventually(t, stepTimeout, func() error {
		since := int(time.Since(damaged).Seconds())
		got, err := cluster.Last[verdict](c.User("alice").JSON(t.Context(), "status", id))
		if got.Custody == "safe" && (got.Checked.Dated != 1 || got.Checked.OldestRead < since) {
			t.Fatalf("%d s after the damage it is safe, by %+v", since, got.Checked)
		}
		return cmp.Or(err, ct.Want("the verdict", got.Custody, "lost"))
	})
}

// A store of an earlier release has no list, so nothing says when its lots were read.
func TestLotsOfUnknownAgeCountAndAreNotCalledFresh(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 1, Records: 1})
	path, _ := ct.Package(t, 0, 1_000_000, 10)
	id, relay := send(t, c, path, "--copies", "1"), c.Relays()[0]
	ct.Check(t, relay.Kill())
	ct.Check(t, os.Remove(filepath.Join(relay.Dir, "identity", "signed-lots")))
	ct.Check(t, relay.Restart(t.Context()))
	ct.Eventually(t, stepTimeout, func() error {
		said := c.User("alice").Run(t.Context(), "custody", id).Stdout
		return ct.Want("whether it is safe and undated in "+said, strings.Contains(said, "Safe:") && strings.Contains(said, "no full read is known"), true)
	})
}

// After an outage every holder's last read is old at once. None is overdue for that, so nothing is copied.
func TestALongOutageMakesNoHolderOverdue(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		const outage = 100 * time.Hour
		c := ct.Start(t, cluster.Options{Relays: 5, Records: 1})
		path, _ := ct.Package(t, 0, 1_000_000, 11)
		id := send(t, c, path)
		copies := func() (n int) {
			for _, relay := range c.Relays() {
				n += len(relay.SignedLots())
			}
			return n
		}
		before := copies()
		for _, node := range c.Nodes() {
			ct.Check(t, node.Kill())
		}
		time.Sleep(outage)
		for _, node := range c.Nodes() {
			ct.Check(t, node.Start())
		}
		time.Sleep(30 * time.Minute)
		got := ct.Must(cluster.Last[verdict](c.User("alice").JSON(t.Context(), "custody", id)))(t)
		if got.Verdict != "safe" || got.Checked.Dated != got.Checked.Holders || got.Checked.OldestRead > 1800 || copies() != before {
			t.Errorf("the scrubs should have caught up, but it is %+v, with %d copies for %d", got, copies(), before)
		}
	})
}

// Each relay holds 70 lots, and far less than a question makes it read. An audit alone may find the damage by chance, so there are three deliveries.
func TestOneLotThatIsDamagedInEveryCopyIsNotCalledSafe(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c := ct.Start(t, cluster.Options{Relays: 3, Records: 1})
		for seed := range uint64(3) {
			path, _ := ct.Package(t, 0, 3_000_000, seed)
			id := send(t, c, path)
			time.Sleep(31 * time.Second) // a relay reads at most twice a minute
			for _, relay := range c.Relays() {
				first := ct.Must(filepath.Glob(filepath.Join(relay.Dir, "store", "lots", id+"-*.lot")))(t)[0]
				data := ct.Must(os.ReadFile(first))(t)
				data[16<<10] ^= 1
				ct.Check(t, os.WriteFile(first, data, 0o600))
			}
			if got, _ := cluster.Last[verdict](c.User("alice").JSON(t.Context(), "custody", id)); got.Verdict != "endangered" {
				t.Errorf("the verdict is %q, want endangered", got.Verdict)
			}
		}
	})
}
