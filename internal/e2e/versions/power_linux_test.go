package versions

import (
	"path/filepath"
	"sync/atomic"
	"testing"

	"baton/internal/lab/cluster"
	"baton/internal/lab/kit/baddisk"
)

// Each version loses the power at a later write to the device, and again after its rerun, until one is signed for first.
func TestPowerCutsDuringAnUpdate(t *testing.T) {
	for _, kind := range []baddisk.Kind{baddisk.Ext4, baddisk.XFS} {
		t.Run(kind.Name, func(t *testing.T) {
			const frames = 40
			r := newReel(t, start(t, cluster.Options{Relays: 3, Records: 1}), frames, 20_000)
			d := baddisk.New(t, kind)
			out, latest := filepath.Join(d.Dir, "in"), r.send("--to", "bob").Delivery
			top := r.receive(r.bob, latest, out).Path
			for round, writes := 0, int64(1); ; round, writes = round+1, writes+1+writes/3 {
				r.render(frame(1))
				r.renumber(10, frames-round)
				sent := r.send("--replaces", latest).Delivery
				var written atomic.Int64
				d.Fail(func([]byte) bool { return written.Add(1) > writes })
				run := r.try(r.bob, "receive", sent, "--out", out, "--overwrite")
				d.PowerCut()
				if signed := r.status(sent).State == "delivered"; signed || run.Code == 0 {
					r.matches(top)
					t.Logf("it took %d cuts, and up to %d writes", round, writes)
					return
				}
				r.receive(r.bob, sent, out, "--overwrite")
				d.PowerCut()
				r.matches(top)
				latest = sent
			}
		})
	}
}
