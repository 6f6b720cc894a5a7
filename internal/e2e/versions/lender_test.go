package versions_test

import (
	"os"
	"testing"
	"time"

	"baton"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

func TestACancelledLenderStaysUntilItsBorrowerEnds(t *testing.T) {
	playEach(t, map[string]func(console.Console){"with a file that was cut": func(c console.Console) {
		c.Write("reel/film", 12e6)
		c.Write("reel/secret", 4e6)
		v1 := console.Last[baton.Handoff](c, "alice send ./reel --to bob").Delivery.String()
		lots := len(console.Lots(c.Relays()...))
		ct.Check(c, os.Remove(c.Path("reel/secret")))
		v2 := console.Last[baton.Handoff](c, "alice send ./reel --replaces", v1).Delivery.String()
		said := c.Do("alice cancel", v1)
		c.Says(said, "it stays on the relays, encrypted, because a later version needs it, and is deleted when that ends")
		c.Says(said, "cancel the later versions too, and send the files again without --replaces")
		ct.Fails(c, c.Try("bob receive", v1, "--out ./in"), 3)
		time.Sleep(5 * time.Minute)
		console.Equal(c, "whether the relays still hold both", len(console.Lots(c.Relays()...)) > lots, true)

		c.Do("alice cancel", v2)
		c.Await("the relays have deleted both", 5*time.Minute, func() bool { return len(console.Lots(c.Relays()...)) == 0 })
		c.Omits(c.Do("bob show", console.Last[baton.Handoff](c, "alice send ./reel --to bob").Delivery.String()), "secret")
	}})
}
