package repair

import (
	"bytes"
	"fmt"
	"os"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

func TestARelayThatRestartsFourTimesADayScrubsEveryLot(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 1, Records: 1}, func(c console.Console) {
		for i := range 30 {
			c.Send(fmt.Sprint("film", i), 20_000, "--to bob --copies 1")
		}
		c.Shut(c.Nodes()...)
		ct.Check(c, os.Remove(c.Path("$relay-0/store/roster.cbor"))) // so that no keeper audits it
		lots, damage := c.Glob("$relay-0/store/lots/*-0-*.lot"), bytes.Repeat([]byte("damaged!"), 8)
		console.Equal(c, "the number of lots", len(lots), 30)
		for _, path := range lots {
			data := ct.Must(os.ReadFile(path))(c)
			copy(data[len(data)-8192:], damage)
			ct.Check(c, os.WriteFile(path, data, 0o600))
		}
		for range 6 {
			c.Restart(c.Relays()...)
			time.Sleep(6 * time.Hour)
			c.Shut(c.Relays()...)
		}
		for _, path := range lots {
			if data, _ := os.ReadFile(path); bytes.Contains(data, damage) {
				c.Errorf("%s still passes for sound", path)
			}
		}
	})
}
