package sender

import (
	"testing"

	"baton/internal/core/record"
)

func TestAnOverruledNamingBarsNobody(t *testing.T) {
	for _, overruled := range []bool{true, false} {
		line := record.Recipient{Revoked: true, RevokedAt: 3, Overruled: overruled}
		line.ID[0] = 1
		if barred := (Series{{Recipients: []record.Recipient{line}}}).barred(); barred.empty() != overruled {
			t.Errorf("overruled: %v, barred: %v", overruled, barred.To)
		}
	}
}
