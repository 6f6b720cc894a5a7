package epochs_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"baton/internal/core/identity"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

// The former key may be a thief's, and a page can read deliveries.
func TestANewRootKeyTakesThePageOut(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 1}, func(c console.Console) {
		const page = "https://files.example.com/"
		named := func() bool { return strings.Contains(c.Do("operator network page --dir $net"), page) }
		c.Do("operator network page --dir $net --address", page)
		console.Equal(c, "whether the page is named", named(), true)
		registry{c}.change("$net", "--new-key")
		console.Equal(c, "whether it is named under the new key", named(), false)
		c.Do("operator network gateways --dir $net")
		console.Equal(c, "whether it is named once the gateways are signed again", named(), false)
		c.Do("operator network page --dir $net --address", page)
		console.Equal(c, "whether it is named again", named(), true)
	})
}

// offline runs a command of the operator's on a machine that reaches no node.
func offline(c console.Console, line string) cluster.Result {
	c.Node("relay-0").Host.CutOff()
	defer c.Node("relay-0").Host.Reconnect()
	return c.Try("relay-0", line)
}

func TestAFileThatIsNoNewerThanTheBackupFreshensNoFolder(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 1}, func(c console.Console) {
		keep := func(name string) { ct.Check(c, os.WriteFile(c.Path(name), []byte(c.Read("$net/network.json")), 0o600)) }
		keep("without-a-list")
		c.Do("operator network page --dir $net --address https://first.example.com/")
		keep("with-an-earlier-list")
		c.Do("operator network page --dir $net --address https://former.example.com/")
		c.Do("operator network backup --dir $net --out ./backup")
		c.Do("operator network page --dir $net --address https://present.example.com/")
		ct.Fails(c, offline(c, "network restore --dir ./vault --from ./backup"), 0)
		add := "network gateways --dir ./vault --add " + identity.NewKey().ID().String() + "@127.0.0.1:7443 --web wss://gateway.example.com"
		for _, file := range []string{"./without-a-list", "./with-an-earlier-list", "./vault/network.json"} {
			updated := offline(c, "network update --dir ./vault "+file)
			ct.Fails(c, offline(c, add), 75, "from a backup")
			ct.Fails(c, updated, 0, "no newer than this folder's backup")
		}
	})
}

func TestAnOfflineFolderSignsNothingByWhatMayBeOutOfDate(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 1}, func(c console.Console) {
		const update = "`baton network update"
		c.Do("operator network page --dir $net --address https://former.example.com/")
		c.Do("operator network backup --dir $net --out ./backup")
		c.Do("operator network page --dir $net --address https://present.example.com/")
		ct.Fails(c, offline(c, "network restore --dir ./vault --from ./backup"), 0)
		add := "network gateways --dir ./vault --add " + identity.NewKey().ID().String() + "@127.0.0.1:7443 --web wss://gateway.example.com"
		ct.Fails(c, offline(c, add), 75, "from a backup", update)
		c.Do("operator network update $record-0/identity/network.json --dir ./vault")
		ct.Fails(c, offline(c, add), 0)
		c.Says(offline(c, "network page --dir ./vault").Stdout, "present.example.com")

		ct.Fails(c, offline(c, "network change --dir ./vault --new-key"), 0)
		for _, node := range c.Records() {
			c.Try("operator record approve ./vault/next.json --dir $" + node.Name) // the last ones may come too late
		}
		c.Await("the new key is in effect", time.Minute, func() bool { return strings.Contains(c.Read("$record-0/identity/network.json"), `"epochs"`) })
		const invite = "network invite --dir ./vault --user zoe"
		ct.Fails(c, offline(c, invite), 75, "may have replaced its root key", update)
		ct.Fails(c, offline(c, "network gateways --dir ./vault"), 75, "may have replaced its root key")
		c.Do("operator network update $record-0/identity/network.json --dir ./vault")
		invited := offline(c, invite)
		ct.Fails(c, invited, 0)
		c.Do("zoe join", strings.TrimSpace(invited.Stdout))
	})
}
