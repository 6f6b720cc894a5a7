package operate

import (
	"cmp"
	"os"
	"path"
	"strings"
	"time"
	_ "time/tzdata" // small machines and containers have no zone files

	"baton/internal/core/allowance"
	"baton/internal/core/fault"
)

const systemZoneFile = "/etc/localtime"

// pinZone saves in terms the zone that TZ names at the time when the hours are set, since a service seldom has its
// volunteer's environment.
func pinZone(terms *allowance.Terms) error {
	if terms.Zone = ""; !terms.Hours.AllDay() {
		terms.Zone = os.Getenv("TZ")
	}
	_, err := zoneOf(*terms)
	return err
}

// zoneOf returns the time zone of a relay's hours: the one in TZ, or else the one saved with the hours, or else the
// machine's. It fails for a zone that it can't load, where package time would silently use UTC.
func zoneOf(terms allowance.Terms) (zone *time.Location, err error) {
	if terms.Hours.AllDay() {
		return time.Local, nil
	}
	name := cmp.Or(strings.TrimPrefix(cmp.Or(os.Getenv("TZ"), terms.Zone), ":"), symlinkedZone(systemZoneFile))
	if zone, err = loadZone(name); err != nil {
		return nil, fault.WithHint(fault.Usage.Errorf("the relay's hours need a time zone, and %.80q is none that baton knows: %w", name, err),
			"set TZ to a name such as Asia/Tokyo")
	}
	return zone, nil
}

// symlinkedZone returns the name of the zone that symlink leads to, or else its path. It returns "" if that is not
// a symlink.
func symlinkedZone(symlink string) string {
	target, err := os.Readlink(symlink)
	if err != nil {
		return ""
	}
	if _, name, ok := strings.Cut(path.Clean(target), "zoneinfo/"); ok {
		return name
	}
	return symlink
}

// loadZone reads a name or a path, as TZ may be. "" is the machine's zone.
func loadZone(name string) (*time.Location, error) {
	if !strings.HasPrefix(name, "/") {
		return time.LoadLocation(cmp.Or(name, "Local"))
	}
	data, err := os.ReadFile(name)
	if err != nil {
		return nil, err
	}
	return time.LoadLocationFromTZData(name, data)
}
