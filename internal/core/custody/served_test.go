package custody_test

import (
	"testing"

	"baton/internal/core/custody"
)

func TestReportsAloneWinALotOnlyOneMoreCopy(t *testing.T) {
	sound := custody.Source{}
	accused := custody.Source{Reported: true, Serves: func() bool { return true }}
	refusing := custody.Source{Reported: true, Serves: func() bool { return false }}
	for name, c := range map[string]struct {
		sources []custody.Source
		served  bool
	}{
		"no holder":                   {nil, false},
		"one that is not reported":    {[]custody.Source{refusing, sound}, true},
		"only one, which is reported": {[]custody.Source{accused}, false},
		"two that refuse":             {[]custody.Source{refusing, refusing}, false},
		"one of two serves after all": {[]custody.Source{refusing, accused}, true},
	} {
		if got := custody.Served(c.sources); got != c.served {
			t.Errorf("with %s, the lot is served: %t", name, got)
		}
	}
}
