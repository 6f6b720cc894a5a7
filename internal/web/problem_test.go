package web

import (
	"strings"
	"testing"

	"baton/internal/connect/transport"
	"baton/internal/core/fault"
	"baton/internal/remote/chain"
)

func TestThePageKeepsTheHintOnAConnectionThatReachesNoRecordNode(t *testing.T) {
	for _, hint := range []string{"a sign-in page may answer in the nodes' place", ""} {
		if got := problemOf(chain.CutOff(fault.WithHint(fault.Later.Errorf("no quorum"), hint))).Hint; got != hint {
			t.Errorf("the hint is %q, and should be %q", got, hint)
		}
	}
}

func TestADeliveryThatNoGatewayMayCarryIsNoOutage(t *testing.T) {
	for hint, step := range map[string]string{transport.WidenHint: "the sender", transport.NewLinkHint: "upload link"} {
		p := problemOf(outage{fault.WithHint(fault.Later.Errorf("no relay is reached"), hint)})
		if p.Outage || !strings.Contains(p.Hint, "another connection") || !strings.Contains(p.Hint, step) || strings.Contains(p.Hint, "`") {
			t.Errorf("%q is shown as %+v", hint, p)
		}
	}
}
