package rig

import (
	"testing"
	"time"

	"baton/internal/core/geometry"
	"baton/internal/lab/workload"
)

func TestOnlyRecipientsWithTooFewLotsInReachAreStranded(t *testing.T) {
	const bytes = 100e6
	g, _ := geometry.Plan(80, bytes)
	trip := func(recipient, from, to int) Trip {
		return Trip{ID: "a", Outcome: workload.Outcome{Recipient: recipient, Bytes: bytes, Started: time.Duration(from) * time.Second, Wait: time.Duration(to-from) * time.Second}}
	}
	for _, lots := range []int{g.Data - 1, g.Data} {
		p := Played{Trips: []Trip{trip(workload.Sender, 0, 10), trip(0, 20, 110), trip(1, 20, 90), trip(2, 150, 200)}}
		for lot := range lots {
			p.InReach = append(p.InReach, Copy{"a", lot}, Copy{"a", lot}, Copy{"b", lot + 1})
		}
		p.markStranded(workload.Fault{At: 100 * time.Second, For: 40 * time.Second}, 8)
		for i, got := range p.Trips {
			if want := i == 1 && lots < g.Data; got.Stranded != want {
				t.Errorf("with %d lots in reach, trip %d is stranded: %t", lots, i, got.Stranded)
			}
		}
	}
}
