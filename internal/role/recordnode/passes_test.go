package recordnode

import (
	"testing"
	"time"
)

// Each place is a tenth of the period. A is a pass over all deliveries, and t one over those in trouble.
func TestOnlyNewTroubleHasAllDeliveriesJudgedEarly(t *testing.T) {
	const tick = 12 * time.Second
	for name, c := range map[string]struct {
		warned, found, want string
		took                time.Duration
	}{
		"at rest":                    {"000000000000", "000000000000", "A.........A.", 0},
		"one stays lost":             {"011111111111", "001111111111", "AAAttttttttt", 0},
		"its keepers hide it":        {"0000000000000", "0111111111111", "AAtttttttttAt", 0},
		"a warning not borne out":    {"011100", "000000", "AAAA..", 0},
		"a warning beside a loss":    {"0001111", "0111222", "AAtAAtt", 0},
		"one heals as another fails": {"01111111", "00111011", "AAAttAAt", 0},
		"slow passes":                {"00000000000000000", "01111111111111111", "A...A...t...t.A..", 9 * time.Second},
		"one would delay the next":   {"0000000000000000000", "0111111111111111111", "A........A........A", 20 * time.Second},
	} {
		plan, start, got := passes{period: rechecks * tick}, time.Now(), ""
		for i := range c.want {
			switch due, all := plan.next(start.Add(time.Duration(i)*tick), alarm{int(c.warned[i] - '0'), int(c.found[i] - '0')}); {
			case all:
				got += "A"
			case due:
				got += "t"
			default:
				got += "."
			}
			plan.took = c.took
		}
		if got != c.want {
			t.Errorf("%s: the passes are %s, want %s", name, got, c.want)
		}
	}
}
