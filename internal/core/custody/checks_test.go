package custody_test

import (
	"testing"

	"baton/internal/core/custody"
)

func TestChecksInWords(t *testing.T) {
	for want, checks := range map[string]custody.Checks{
		"3 copies signed; 12 of 384 holders sampled now; oldest full read 9 h ago": {Copies: 3, Holders: 384, Sampled: 12, Dated: 12, OldestReadSeconds: 8*3600 + 1},
		"1 copy signed; 1 of 1 holder sampled now; no full read is known":          {Copies: 1, Holders: 1, Sampled: 1},
		"2 copies signed; 3 of 3 holders sampled now; oldest full read 4 days ago, and not known for 1 holder; 1 holder is overdue with that, and not counted; a recipient reports that 2 holders refuse downloads": {
			Copies: 2, Holders: 3, Sampled: 3, Dated: 2, OldestReadSeconds: 4 * 24 * 3600, Overdue: 1, Refusing: 2,
		},
	} {
		if got := checks.Describe("now"); got != want {
			t.Errorf("got  %s\nwant %s", got, want)
		}
	}
}

func TestAnOverviewExplainsItsCounts(t *testing.T) {
	const some = " deliveries, the earliest under a minute ago: at least 3 copies signed; 6 of 6 holders sampled then; no full read is known"
	for judged, want := range []string{
		"0 of 30 deliveries: the first check is due",
		"1 of 30" + some,
		"2 of 30" + some + "; a relay counts as a holder once for each delivery",
	} {
		if got := (custody.Overview{Deliveries: 30, Judged: judged, Checks: custody.Checks{Copies: 3, Holders: 6, Sampled: 6}}).Describe(); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
