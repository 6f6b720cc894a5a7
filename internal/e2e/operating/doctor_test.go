package operating

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
	"baton/internal/lab/kit/memnet"
	"baton/internal/remote/follow"
	"baton/internal/storage/nodedir"
)

func TestDoctorFailsAWithdrawnRelayAtRest(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		time.Sleep(time.Minute) // in which the relay saves a roster
		later := func(by time.Duration) string { return time.Now().Add(by).Format("15:04") }
		c.Shut(c.Relays()[0])
		c.Do("relay-0 relay set --dir $relay-0 --hours", later(2*time.Hour)+"-"+later(8*time.Hour))
		ct.Check(c, c.Relays()[0].Start())
		c.Await("it rests", time.Minute, func() bool { return strings.Contains(c.Try("relay-0 relay status --dir $relay-0").Stdout, "resting") })
		c.Do("operator network withdraw --dir $net volunteer-0 --undrained")
		time.Sleep(time.Minute) // after which the record nodes no longer show it the roster
		ct.Fails(c, c.Try("relay-0 doctor --dir $relay-0"), 1, "record nodes")
		ct.Check(c, os.Remove(follow.CacheOf(ct.Must(nodedir.Inspect(c.Relays()[0].Dir))(c)))) // a backup has no roster
		ct.Fails(c, c.Try("relay-0 doctor --dir $relay-0"), 1, "record nodes")
	})
}

func TestDoctorFailsAGatewayThatIsNotAtItsAddress(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 1, Records: 1, Gateways: []string{":0"}})
	op, gateway := site{t, c.Operator()}, c.Gateways()[0]
	op.must("doctor --dir " + gateway.Dir)
	op.must("network gateways --dir " + c.Dir + " --add " + gateway.ID + "@" + c.Relays()[0].Addr)
	ct.Fails(t, op.try("doctor --dir "+gateway.Dir), 1, "reachability")
}

func TestASettingKeepsTheDraftOfANewRecordNode(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 1, Records: 1}, func(c console.Console) {
		node := c.NewRecord("draft.json")
		c.Do("operator network change --dir $net --add", node.Card(), "--remove", c.Records()[0].ID)
		draft, file := ct.Must(os.ReadFile(filepath.Join(c.Dir, "next.json")))(c), filepath.Join(node.Dir, "identity", "network.json")
		ct.Check(c, os.WriteFile(file, draft, 0o600))
		c.Do("operator record set --program-url https://example.org/baton --dir", node.Dir)
		console.Equal(c, "the node's file", string(ct.Must(os.ReadFile(file))(c)), string(draft))
	})
}

func TestDoctorPassesAGatewayWithoutNATLoopback(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 1, Records: 1, Gateways: []string{":0"}}, func(c console.Console) {
		gateway := c.Gateways()[0]
		time.Sleep(time.Minute)
		console.Firewall(c.Gateways(), func(caller *memnet.Host) bool { return console.Among(c.Records(), caller) })
		c.Says(c.Do("operator doctor --dir", gateway.Dir), "NAT loopback")
		console.Firewall(c.Gateways(), func(*memnet.Host) bool { return false })
		ct.Fails(c, c.Try("operator doctor --dir", gateway.Dir), 1, "reachability")
	})
}
