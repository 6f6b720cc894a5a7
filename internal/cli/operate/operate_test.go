package operate

import (
	"strings"
	"testing"

	"baton/internal/core/network"
)

// An invite carries all the network's epochs. Line breaks stand in for them here.
func TestALongInviteIsReadToItsEnd(t *testing.T) {
	input := strings.NewReader(strings.Repeat("\n", network.MaxEpochs*network.MaxEpochCertificateBytes/4))
	if _, err := ReadInvite(input, "-"); err == nil || input.Len() > 0 {
		t.Errorf("%d bytes are left unread, and the error is %v", input.Len(), err)
	}
}
