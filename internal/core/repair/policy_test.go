package repair

import (
	"testing"

	"baton/internal/core/network"
)

func TestManyHoldersAreProbedOnlyToBeAuditedWhileTheRosterIsFresh(t *testing.T) {
	p := NewPolicy(network.DefaultTimers(1))
	if soonest := p.Period(105, true) * 7 / 8; soonest < p.Audit || soonest > p.Audit*11/10 {
		t.Errorf("a probe may follow the last after %s, and an audit is due after %s", soonest, p.Audit)
	}
	if few, blind := p.Period(32, true), p.Period(105, false); few != p.Probe || blind != p.Probe {
		t.Errorf("a round takes %s among few holders, and %s with no roster", few, blind)
	}
}
