package disks

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestTheLastCopyOfALotOutlivesDamageToItsFile(t *testing.T) {
	t.Parallel()
	const every = 1000
	for name, scene := range map[string]struct {
		relays, lots int // that are damaged
		damage       func([]byte) []byte
	}{
		"a bit of the magic":   {2, every, func(p []byte) []byte { p[2] ^= 4; return p }},
		"a bit of the grant":   {2, every, func(p []byte) []byte { p[100] ^= 1; return p }},
		"a longer file":        {2, every, func(p []byte) []byte { return append(p, "more"...) }},
		"a shorter file":       {1, 1, func(p []byte) []byte { return p[:len(p)-5000] }},
		"all of one's headers": {1, every, func(p []byte) []byte { clear(p[:4096]); return p }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := ct.Start(t, cluster.Options{Relays: 2, Records: 1, TimeScale: 60})
			path, want := ct.Package(t, 0, 6<<20, 3)
			id := send(t, c, path, "--copies", "1")
			relays, sound := c.Fullest(scene.relays), map[string][]byte{}
			for _, relay := range relays {
				ct.Check(t, relay.Kill())
			}
			for _, relay := range relays {
				files := slices.Sorted(maps.Values(relay.SignedLots()))
				for _, file := range files[:min(len(files), scene.lots)] {
					sound[file] = ct.Must(cluster.ReadLot(file))(t)
					edit(t, file, scene.damage)
				}
				ct.Check(t, relay.Restart(t.Context()))
			}
			ct.Eventually(t, stepTimeout, func() error {
				for file, before := range sound {
					if now, err := cluster.ReadLot(file); !bytes.Equal(now, before) {
						return cmp.Or(err, ct.Want("whether "+file+" is healed", false, true))
					}
				}
				return nil
			})
			ct.Receive(t, c.User("bob"), id, want)
		})
	}
}
