package operating

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
	"baton/internal/lab/kit/memnet"
)

func TestAnOperatorCanActOnWhatTheCommandsSay(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		c.Case("withdraw takes the serial that status prints for one of a group", func(c console.Console) {
			host := cluster.NewHost()
			invite := c.Do("operator network invite --dir $net --volunteers club --count 3")
			c.Do("operator relay init", invite, "--dir ./relay --capacity 1GB --uplink 1Gbit --addr", host.Addr(7440), "--listen", host.Addr(7440))
			volunteer := &cluster.User{Binary: c.Binary, Home: c.Path("home"), Host: host}
			defer volunteer.Start(c.Context(), "relay", "run", "--dir", c.Path("relay")).Kill()
			var listed []string
			c.Await("the relay is listed", 30*time.Second, func() bool {
				listed = regexp.MustCompile(` ([0-9a-f]{12}) .*club`).FindStringSubmatch(c.Do("operator network status --dir $net --relays"))
				return listed != nil
			})
			seat := console.Last[struct {
				Serial    string
				Count     int
				Withdrawn bool
			}](c, "operator network withdraw --dir $net --undrained", listed[1])
			if !seat.Withdrawn || !strings.HasPrefix(seat.Serial, listed[1]) || seat.Count > 1 {
				c.Fatalf("the withdrawal of %s gives %+v", listed[1], seat)
			}
		})
		c.Case("doctor does not blame the firewall of a withdrawn relay", func(c console.Console) {
			c.Do("operator network withdraw --dir $net volunteer-1 --undrained")
			c.Await("the relay knows", 10*time.Minute, func() bool {
				return regexp.MustCompile("0 of 5.*withdrawn").MatchString(c.Try("relay-1 relay status --dir $relay-1").Stdout)
			})
			said := c.Try("relay-1 doctor --dir $relay-1")
			c.Says(said.Stdout, "withdrawn")
			c.Omits(said.Stdout+said.Stderr, "firewall")
		})
		c.Case("doctor fails for a record node that no other machine can call", func(c console.Console) {
			const doctor = "record-0 doctor --dir $record-0"
			node := c.Records()[0]
			c.Do(doctor)
			starts := func() int { return strings.Count(node.LogTail(1<<20), "caught up") }
			before := starts()
			c.Shut(node)
			console.Firewall(c.Records()[:1], func(caller *memnet.Host) bool { return caller == node.Host })
			ct.Check(c, node.Start())
			c.Await("it has caught up", time.Minute, func() bool { return starts() > before })
			ct.Fails(c, c.Try(doctor), 1)
			time.Sleep(15 * time.Minute)
			console.Equal(c, "the number of record nodes that are up", c.Network().RecordsUp, 4)
			ct.Fails(c, c.Try(doctor), 1)
		})
		c.Case("the advice to update a node's network names --dir", func(c console.Console) {
			c.Kill(c.Nodes()...)
			c.Says(regexp.MustCompile("network update.*").FindString(c.Try("relay-0 doctor --dir $relay-0").Stdout), "--dir")
			updated := c.Try("relay-0 network update $net/network.json")
			c.Says(updated.Stdout+updated.Stderr, "--dir")
		})
	})
}
