package operate

import (
	"strings"
	"testing"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/placement"
	"baton/internal/core/wire"
)

func TestOneRecordNodeCanNeitherInventATroubleNorHideOne(t *testing.T) {
	endangered, lost := wire.Troubled{Delivery: delivery.ID{1}, Verdict: placement.Endangered}, wire.Troubled{Delivery: delivery.ID{2}, Verdict: placement.Lost}
	calm := wire.Outlook{Admitted: 5e9, Limit: 9e9}
	struck := wire.Outlook{Left: 33, Of: 100, Ago: 2 * time.Hour, Admitted: 5e9, Limit: 3e9, Braked: true, Troubled: []wire.Troubled{endangered, lost, lost}}
	if o := agreedOutlook([]wire.Outlook{struck, calm, calm, calm}, 1); o.lines()+o.table() != "" {
		t.Errorf("one node makes the operator read:\n%s%s", o.lines(), o.table())
	}
	o := agreedOutlook([]wire.Outlook{calm, struck, struck}, 1)
	for _, want := range []string{"33 of 100 relays left within an hour, 2h ago", "2.0 GB more than", "until repair has caught up"} {
		if !strings.Contains(o.lines(), want) {
			t.Errorf("%q is not in:\n%s", want, o.lines())
		}
	}
	if len(o.InDanger) != 2 || o.InDanger[0].Delivery != lost.Delivery || o.InDanger[1].Custody != placement.Endangered {
		t.Errorf("in danger are %+v", o.InDanger)
	}
}

func TestStatusSaysWhenTheLimitBearsNoChurn(t *testing.T) {
	few := wire.Outlook{Admitted: 5e9, Limit: 9e9, Bearable: 1e9}
	if got := agreedOutlook([]wire.Outlook{few, few}, 1).lines(); !strings.Contains(got, "four best volunteers to stay; if relays come and go, only 1.0 GB is safe") {
		t.Errorf("the operator reads %q", got)
	}
}
