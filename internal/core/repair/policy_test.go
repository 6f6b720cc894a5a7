package repair

import (
	"testing"

	"baton/internal/core/network"
)

func TestHoldersAreProbedOnlyToBeAuditedWhileTheRosterIsFresh(t *testing.T) {
	p := NewPolicy(network.DefaultTimers(1))
	for _, holders := range []int{3, 105} {
		if period := p.Period(holders, true); period != p.Audit {
			t.Errorf("a probe follows the last after %s, and an audit is due after %s", period, p.Audit)
		}
		if blind := p.Period(holders, false); blind != p.Probe {
			t.Errorf("a round takes %s with no roster", blind)
		}
	}
}
