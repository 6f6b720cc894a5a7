package operate

import (
	"strings"
	"testing"
)

func TestNetworkStatusCountsNoRelaysThatItCannotSee(t *testing.T) {
	if text := (networkStatus{Quorum: 4, RecordsUp: 1}).text(false); strings.Contains(text, "0 up") || strings.Contains(text, "0 endangered") || !strings.Contains(text, "unknown") {
		t.Errorf("with one record node up:\n%s", text)
	}
	if text := (networkStatus{Quorum: 4, RecordsUp: 5}).text(false); !strings.Contains(text, "0 up") {
		t.Errorf("with all record nodes up and no relay:\n%s", text)
	}
}
