package registry

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/roster"
	"baton/internal/lab/kit/recordtest"
	"baton/internal/storage/nodedir"
)

// gaugesOf returns the gauges of a view with two upgraded relays, and some old ones.
func gaugesOf(t *testing.T, format delivery.Format, old int) map[string]float64 {
	w := recordtest.NewWorld(5)
	w.Net.Format = format
	client := transport.NewClient(w.Nodes[0], new(transport.Line))
	defer client.Close()
	s := New(Config{Node: &nodedir.Node{Dir: t.TempDir(), StoreDir: t.TempDir(), Key: w.Nodes[0], Network: w.Net}, Client: client, Log: slog.New(slog.DiscardHandler)})
	s.promised.Bytes = 2.5e9
	for i := range 2 + old {
		relay := roster.Relay{ID: identity.ID{byte(i + 1)}, Volunteer: fmt.Sprint("v", i), Addr: fmt.Sprint("127.0.0.1:", 7000+i), RankKey: roster.RankKey{byte(i + 1)}, Capacity: 1e9, Free: 1e9, Uplink: 1e8}
		if i >= 2 {
			relay.OnlyUpTo = delivery.Format2
		}
		s.ledger.Put(relay)
	}
	all, gauges := prometheus.NewRegistry(), map[string]float64{}
	all.MustRegister(s.Collectors()...)
	families, err := all.Gather()
	if err != nil {
		t.Fatal(err)
	}
	for _, family := range families {
		gauges[family.GetName()] = family.GetMetric()[0].GetGauge().GetValue()
	}
	return gauges
}

func TestOldRelaysSilenceNoAlert(t *testing.T) {
	alone, beside, before := gaugesOf(t, delivery.Format3, 0), gaugesOf(t, delivery.Format3, 6), gaugesOf(t, delivery.Format2, 6)
	for _, name := range []string{"volunteers", "open_volunteers", "volunteers_with_room", "limit_bytes", "missing_bytes", "missing_without_largest_bytes"} {
		if name = "baton_roster_" + name; beside[name] != alone[name] || before[name] == alone[name] {
			t.Errorf("%s is %v for two relays, %v beside six old ones, and %v while those still get deliveries", name, alone[name], beside[name], before[name])
		}
	}
}
