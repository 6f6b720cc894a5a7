package volunteer

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

func TestMishapsWithARelaysFolderLoseNothing(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		relay := c.Relays()[0]
		c.Case("a restore replaces settings that were cut short", func(c console.Console) {
			const settings = "$relay-0/identity/node.json"
			c.Shut(relay)
			c.Do("relay-0 relay backup --dir $relay-0 --out ./backup")
			sound := c.Read(settings)
			ct.Check(c, os.Truncate(c.Path(settings), 40))
			c.Do("relay-0 relay restore --dir $relay-0 --from ./backup")
			console.Equal(c, "the settings", c.Read(settings), sound)
		})
		c.Case("a copy of the folder is started on the same store while lots are filling", func(c console.Console) {
			ct.Check(c, os.Rename(c.Path("$relay-0/store"), c.Path("$net/disk")))
			c.Do("relay-0 relay set --dir $relay-0 --store $net/disk")
			c.Restart(relay)
			time.Sleep(3 * time.Second)
			synctest.Wait()
			ct.Check(c, os.CopyFS(c.Path("twin"), os.DirFS(relay.Dir)))
			c.Do("relay-0 relay set --dir ./twin --addr", relay.Host.Addr(7009))
			c.ListenAt(&cluster.Node{Dir: c.Path("twin")}, relay.Host.Addr(7009))
			c.Write("film", 6e6)
			send := c.Start("alice send ./film --to bob --limit 300kB")
			time.Sleep(5 * time.Second)
			filling := c.Glob("$net/disk/lots/*.part")
			console.Equal(c, "whether lots are filling", len(filling) > 0, true)

			ct.Fails(c, c.Try("relay-0 relay run --dir ./twin"), 1, "a copy of this relay is already running", "deletes nothing")
			for _, lot := range filling {
				console.Equal(c, "whether "+lot+" is kept", c.Glob("$net/disk/lots/"+strings.TrimSuffix(filepath.Base(lot), "part")+"*") != nil, true)
			}
			ct.Check(c, c.Finish(send, time.Minute).Err())
		})
	})
}
