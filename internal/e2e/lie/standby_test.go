package lie

import (
	"slices"
	"testing"

	"baton/internal/core/roster"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// Seven keepers know of no holder and order nothing, and no record node answers. The last standby finds a dead holder
// by its own samples.
func TestSevenLyingKeepersOnlyDelayRepair(t *testing.T) {
	s := newScene(t, cluster.Options{Relays: roster.KeeperCount + 2, Records: 1})
	p := s.send("before the lie")
	keepers := p.keepers()
	s.corrupt("idle", keepers[:roster.KeeperCount-1]...)
	record := s.Records()[0]
	ct.Check(t, record.Kill())
	holders := slices.DeleteFunc(s.Relays(), func(relay *cluster.Node) bool { return slices.Contains(keepers, relay) || len(p.lotFiles(relay)) == 0 })
	ct.Check(t, holders[0].Kill())
	p.awaitRepair(cluster.Live(s.Relays()))
	ct.Check(t, record.Restart(t.Context()))
	p.receive("after the repair", "bob")
}
