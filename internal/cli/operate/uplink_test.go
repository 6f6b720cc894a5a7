package operate

import (
	"strings"
	"testing"

	"baton/internal/core/allowance"
	"baton/internal/storage/nodedir"
)

func TestTheCostOfAnUnmeasuredLineIsABound(t *testing.T) {
	const mbit = 125_000
	for name, c := range map[string]struct {
		settings nodedir.RelaySettings
		held     int64
		isBound  bool
	}{
		"a declared line":    {nodedir.RelaySettings{Capacity: 300e9, Uplink: 20 * mbit}, 60e9, false},
		"an unmeasured line": {nodedir.RelaySettings{Capacity: 300e9}, 300e9, true},
		"an upload limit":    {nodedir.RelaySettings{Capacity: 300e9, UploadLimit: 40 * mbit}, 120e9, true},
		"a small disk":       {nodedir.RelaySettings{Capacity: 10e9}, 10e9, false},
	} {
		if cost, isBound := monthlyCost(c.settings); cost != allowance.MonthlyCost(c.held) || isBound != c.isBound {
			t.Errorf("%s costs %d, as a bound: %t; want %d, %t", name, cost, isBound, allowance.MonthlyCost(c.held), c.isBound)
		}
	}
}

func TestARelayWithASmallLimitPromisesNoMeasurement(t *testing.T) {
	if said := uplinkSetting(nodedir.RelaySettings{Terms: allowance.Terms{MonthlyLimit: 50e9}}); !strings.Contains(said, "does not measure") {
		t.Errorf("it says %q", said)
	}
}
