package operate

import (
	"fmt"

	"baton/internal/cli/units"
	"baton/internal/core/allowance"
	"baton/internal/core/uplink"
	"baton/internal/core/wire"
	"baton/internal/storage/nodedir"
)

// uplinkText gives the declared and the measured speed, and says which counts.
func uplinkText(u wire.UplinkStatus) string {
	declared, measured := "none declared", "not measured"
	if u.Declared > 0 {
		declared = units.Bits(float64(u.Declared)) + " declared"
	}
	if u.Measured > 0 {
		measured = units.Bits(float64(u.Measured)) + " measured"
	}
	return fmt.Sprintf("%s, %s; the network counts on %s", declared, measured, units.Bits(float64(u.Counted)))
}

func uplinkSetting(r nodedir.RelaySettings) string {
	if r.Uplink == 0 && !uplink.Affords(r.MonthlyLimit) {
		return "With so small a limit it does not measure its uplink."
	} else if r.Uplink == 0 {
		return "It measures its uplink when it runs, and goes by " + units.Bits(float64(r.Rate())) + " until then."
	}
	return "Its uplink is set to " + units.Bits(float64(r.Uplink)) + "."
}

// monthlyCost returns the traffic on a full network, and whether that is only a bound: a line that is yet to be
// measured may be fast enough for the whole capacity.
func monthlyCost(r nodedir.RelaySettings) (bytes int64, isBound bool) {
	expected := r.Usable()
	if r.Uplink == 0 && r.Measured().Rate == 0 {
		const fastest = 100e9 / 8
		r.Uplink = fastest
	}
	return allowance.MonthlyCost(r.Usable()), r.Usable() > expected
}

func checkUplink(u wire.UplinkStatus) finding {
	if u.Overstated {
		return finding{"uplink", warned, uplinkText(u), "look for other traffic on the line; or correct it with `baton relay set --uplink RATE`, where 0 has the relay measure it"}
	}
	return finding{"uplink", passed, uplinkText(u), ""}
}
