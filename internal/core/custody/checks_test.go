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
