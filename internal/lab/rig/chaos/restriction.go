package chaos

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"baton/internal/lab/rig/history"
	"baton/internal/lab/rig/load"
)

// leastAllowed leaves a restricted delivery k holders when k-1 have gone for good.
const leastAllowed = 2*copies - 1

// restriction shuts out one of the regions over which `baton dev up` deals the relays.
// If that leaves too few that are reachable, it names the first volunteers.
func (l *lab) restriction() load.Restriction {
	if r := l.twoRegions(); len(r.Allowed) >= leastAllowed {
		return r
	}
	r := l.volunteers(0, leastAllowed)
	r.Wider = new(l.volunteers(leastAllowed, leastAllowed+2))
	return r
}

// regions are in the order in which relays get them.
var regions = []string{"americas", "europe", "asia"}

func (l *lab) twoRegions() load.Restriction {
	r := l.inRegions(regions[:2])
	r.Wider = new(l.inRegions(regions[2:]))
	return r
}

func (l *lab) inRegions(names []string) load.Restriction {
	r := load.Restriction{Flags: []string{"--regions", strings.Join(names, ",")}, Holders: history.Holders{Regions: names}}
	for i, m := range l.relays {
		if slices.Contains(names, regions[i%len(regions)]) && !m.outboundOnly {
			r.Allowed = append(r.Allowed, m.name)
		}
	}
	return r
}

func (l *lab) volunteers(from, to int) load.Restriction {
	file := filepath.Join(l.work, fmt.Sprint("volunteers-", from))
	r := load.Restriction{Flags: []string{"--volunteers", file}}
	for i := from; i < to; i++ {
		r.Holders.Volunteers = append(r.Holders.Volunteers, fmt.Sprint("volunteer-", i))
		if !l.relays[i].outboundOnly {
			r.Allowed = append(r.Allowed, l.relays[i].name)
		}
	}
	l.check(os.WriteFile(file, []byte(strings.Join(r.Holders.Volunteers, "\n")), 0o644))
	return r
}
