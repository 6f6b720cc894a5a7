package receiving

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

func TestAReceiveNoticesByItselfThatItIsTakenBack(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		for _, edit := range []string{"cancel", "revoke --to bob"} {
			c.Case(edit+", while a merge waits for its folder", func(c console.Console) {
				c.Write("film/reel1/a", 1e5)
				c.Write("film/reel2/b", 2e6)
				id := console.Last[cluster.Transfer](c, "alice send ./film --to bob").Delivery
				ct.Check(c, os.CopyFS(c.Path("out/film/reel1"), os.DirFS(c.Path("film/reel1"))))
				lock := flock.New(c.Path("out/film"), flock.SetFlag(os.O_RDONLY))
				ct.Check(c, lock.Lock())
				defer lock.Close()
				merge := c.Start("bob receive", id, "--out ./out")
				c.Await("the merge waits", 30*time.Second, func() bool { return strings.Contains(merge.Stderr(), "has locked") })
				c.Do("alice", edit, id)
				ct.Fails(c, c.Finish(merge, 75*time.Second), 3)
				console.Equal(c, "the number of new folders", len(c.Glob("out/film/reel2")), 0)
			})
		}
		c.Case("cancel, while the relays can't hear of it", func(c console.Console) {
			id := c.Send("film", 19e6, "--to bob")
			console.Separate(c.Relays(), c.Records())
			download := c.Start("bob receive", id, "--out ./out --limit 200kB --timeout 30s")
			time.Sleep(3 * time.Second)
			c.Restart(c.Records()...) // which ends the connections that the relays had
			c.Do("alice cancel", id)
			ct.Fails(c, c.Finish(download, 75*time.Second), 3)
			console.Equal(c, "whether the relays still hold it", cluster.DiskBytes(c.Relays()) > 3*19e6, true)
		})
	})
}
