package relay

import (
	"fmt"
	"testing"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/roster"
)

func TestADrainCountsOnNoPortOfAnOldRelay(t *testing.T) {
	var others []roster.Relay
	for i, onlyUpTo := range []delivery.Format{0, 0, 2, 2} {
		others = append(others, roster.Relay{ID: identity.ID{byte(i + 1)}, Volunteer: fmt.Sprint("v", i), Addr: fmt.Sprint("127.0.0.1:", 7000+i), OnlyUpTo: onlyUpTo})
	}
	for copies, tooFew := range map[int]bool{0: false, 2: false, 3: true} {
		if portsAreTooFew(map[delivery.Format]int{2: 4, 3: copies}, roster.New(others), nil) != tooFew {
			t.Errorf("with %d copies in format 3, whether two upgraded ports are too few is %v", copies, !tooFew)
		}
	}
}
