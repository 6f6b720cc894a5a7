// Package healing tests `baton heal`.
package healing

import (
	"crypto/rand"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"baton"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/home"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
	"baton/internal/lab/lies/front"
	"baton/internal/role/sender"
	"baton/internal/system/progress"
)

func TestMain(m *testing.M) { ct.Main(m) }

var everyone = []string{"alice", "bob", "carol", "dora"}

// The shape of [sendInStripes]. The listing is the first piece of lot 0.
const (
	pieceBytes, data, parity, rows = 32 << 10, 4, 2, 4

	width       = data + parity
	lotBytes    = rows * pieceBytes
	stripeBytes = data * lotBytes
)

// sendInStripes has alice send a file or folder to bob and carol in small stripes.
func sendInStripes(c console.Console, name string, o sender.Options) string {
	c.Helper()
	id := func(name string) identity.ID { return ct.Must(home.Open(c.User(name).Home))(c).ID() }
	o.Home, o.To = ct.Must(home.Open(c.User("alice").Home))(c), []identity.ID{id("bob"), id("carol")}
	o.Client, o.Progress, o.Path, o.Copies = front.NewClient(o.Home.Key), progress.New(func(string) {}), c.Path(name), 3
	defer o.Client.Close()
	o.Plan = func(listingBytes, contentBytes int64) (geometry.Geometry, error) {
		return geometry.Geometry{ListingBytes: listingBytes, ContentBytes: contentBytes, PieceBytes: pieceBytes, Data: data, Parity: parity, StripeRows: rows}, nil
	}
	return ct.Must(sender.Send(c.User("alice").Context(c.Context()), o))(c).Delivery.String()
}

// sendFilm sends a new file that fills so many stripes exactly.
func sendFilm(c console.Console, stripes int) string {
	c.Helper()
	c.Write("film", stripes*stripeBytes-pieceBytes)
	return sendInStripes(c, "film", sender.Options{})
}

func copiesOf(c console.Console, id string, lot int) []string {
	return c.Glob(fmt.Sprintf("$net/relay-*/store/lots/%s-%d-*.lot", id, lot))
}

// lose deletes every copy of some lots, while the relays are down.
func lose(c console.Console, id string, lots ...int) {
	c.Helper()
	live := cluster.Live(c.Relays())
	c.Kill(live...)
	for _, lot := range lots {
		console.Equal(c, fmt.Sprint("whether there is a lot ", lot), len(copiesOf(c, id, lot)) > 0, true)
		for _, path := range copiesOf(c, id, lot) {
			ct.Check(c, os.Remove(path))
		}
	}
	for _, relay := range live {
		if len(relay.SignedLots()) == 0 { // or it would take its disk for unmounted
			c.Try("operator relay restore --dir", relay.Dir)
		}
	}
	c.Restart(live...)
	time.Sleep(time.Minute) // until the roster has them again
}

// loseHalf loses the first half of the lots of a delivery that has one stripe, and returns their number and size.
func loseHalf(c console.Console, id string) (lots int, lotBytes int64) {
	c.Helper()
	lots, lotBytes = c.Custody("alice", id).Lots/2, ct.Must(os.Stat(copiesOf(c, id, 0)[0]))(c).Size()
	lose(c, id, upTo(lots)...)
	return lots, lotBytes
}

func upTo(n int) (lots []int) {
	for lot := range n {
		lots = append(lots, lot)
	}
	return lots
}

// stored returns the names of all files that the relays have for a delivery.
func stored(c console.Console, id string) string {
	names := map[string]bool{}
	for _, path := range c.Glob("$net/relay-*/store/lots/" + id + "-*") {
		names[path] = true
	}
	return fmt.Sprint(slices.Sorted(maps.Keys(names)))
}

// anotherHome gives a user's key to a newcomer, and returns its name.
func anotherHome(c console.Console, user string) string {
	c.Helper()
	name := rand.Text()
	dir := c.Path("homes/" + name)
	ct.Check(c, os.CopyFS(dir, os.DirFS(c.User(user).Home)))
	ct.Check(c, os.RemoveAll(filepath.Join(dir, "work")))
	ct.Check(c, filepath.Walk(dir, func(path string, _ os.FileInfo, _ error) error { return os.Chmod(path, 0o700) }))
	return name
}

// copyAnew copies a file, with a new date.
func copyAnew(c console.Console, from, to string) {
	c.Helper()
	ct.Check(c, os.MkdirAll(filepath.Dir(c.Path(to)), 0o700))
	ct.Check(c, os.WriteFile(c.Path(to), []byte(c.Read(from)), 0o600))
	ct.Check(c, os.Chtimes(c.Path(to), time.Time{}, time.Unix(1e9, 0)))
}

func heal(c console.Console, who string, line ...string) baton.Healing {
	c.Helper()
	return console.Last[baton.Healing](c, append([]string{who, "heal"}, line...)...)
}

func awaitVerdict(c console.Console, id string, want baton.Verdict) {
	c.Helper()
	c.Await("the delivery is "+string(want), 30*time.Minute, func() bool {
		if c.Custody("alice", id).Verdict == want {
			return true
		}
		time.Sleep(15 * time.Second)
		return false
	})
}
