package web

import (
	"testing"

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
