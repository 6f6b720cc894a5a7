package views

import (
	"strings"
	"testing"

	"baton"
	"baton/internal/core/printable"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

func TestWhatCommandsSayOfLocalFiles(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		c.Case("JSON has the exact bytes of a name that is not UTF-8", func(c console.Console) {
			const name = "caf\xe9"
			c.Write("film/frame", 6)
			c.Write("in/film/"+name, 5)
			id := console.Last[cluster.Transfer](c, "alice send ./film --to bob").Delivery
			extra := console.Last[struct {
				Raw [][]byte `json:"extra_base64"`
			}](c, "bob receive --out ./in --add-beside", id).Raw
			console.Equal(c, "the number of extra files", len(extra), 1)
			console.Equal(c, "the extra file", string(extra[0]), c.Path("in/film/"+name))
			console.Equal(c, "the dry run's path", console.Lines[printable.Path](c, "alice send --dry-run ./in/film/"+name)[0].Exact(), name)
		})
		c.Case("JSON tells apart changed names that are not UTF-8", func(c console.Console) {
			c.Write("old/reel/sc\xe9ne", 5)
			c.Write("new/reel/sc\xe8ne", 5)
			first := console.Last[cluster.Transfer](c, "alice send ./old/reel --to bob").Delivery
			c.Do("bob receive --out ./got", first)
			second := console.Last[cluster.Transfer](c, "alice send ./new/reel --replaces", first).Delivery
			changes := console.Last[baton.Receipt](c, "bob receive --out ./got --overwrite", second).Changes
			console.Equal(c, "the added name", changes.Added[0], printable.Text("sc\xe8ne"))
			console.Equal(c, "the removed name", changes.Removed[0], printable.Text("sc\xe9ne"))
		})
		c.Case("a secret key that is given as a file's name is not repeated", func(c console.Console) {
			key := strings.TrimSpace(c.Read("$net/users/alice/key"))
			for _, line := range []string{"verify --network $net/network.json", "verify ./proof --network", "network update", "send --dry-run"} {
				run := c.Try("alice", line, key)
				console.Equal(c, "whether "+line+" fails", run.Code != 0, true)
				c.Omits(run.Stdout+run.Stderr, key[20:])
			}
		})
		c.Case("a proof from another network is called that", func(c console.Console) {
			id := c.Send("film", 5, "--to bob")
			stranger := ct.Start(c.T, cluster.Options{Relays: 3}).User("alice")
			theirs := ct.Must(stranger.Send(c.Context(), c.Path("film"), "bob"))(c).Delivery
			ct.Check(c, stranger.Run(c.Context(), "proof", theirs, "--out", c.Path("proof")).Err())
			run := c.Try("alice proof --out ./proof", id)
			ct.Fails(c, run, 5, "is a proof from another network")
			c.Omits(run.Stderr, "is no proof")
		})
	})
}
