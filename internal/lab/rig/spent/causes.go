package spent

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// A line that is not full stands still for one of these reasons, or else for others.
const (
	sending   = "sending"
	computing = "computing"
	onDisk    = "on disk"
	waiting   = "waiting: "
)

const (
	// A machine with so many of its cores busy holds its processes back.
	fullMachine = 0.9
	// A process that uses half a core, while its line is as good as idle, works on something else than the line's bytes.
	idleLine, ownWork = 0.1, 0.5
)

// causes has the seconds that went to each.
type causes map[string]float64

// lineUse returns the share of p's line that s filled, in the package's direction.
func (p Process) lineUse(s Sample) float64 {
	if p.Role == Recipient {
		return float64(s.Received) / p.Down / s.Seconds
	}
	return float64(s.Sent) / p.Up / s.Seconds
}

// causes splits a user's time up to a moment. A sample counts as sending for the share of the line that it
// filled. The rest goes to the disk as far as a thread was held up, then to full cores, and else to waiting.
func (p Process) causes(until float64) causes {
	c := causes{}
	for _, s := range p.Samples {
		if s.End > until || s.Seconds == 0 {
			continue
		}
		line := min(p.lineUse(s), 1)
		disk := (1 - line) * s.OnDisk
		rest := waiting + s.Phase
		if s.Busy >= fullMachine || line < idleLine && s.CPU > ownWork*s.Seconds {
			rest = computing
		} else if s.Waiting != "" {
			rest += ", and says that it waits"
		}
		c[sending] += line * s.Seconds
		c[onDisk] += disk * s.Seconds
		c[rest] += (1 - line - disk) * s.Seconds
	}
	return c
}

func (c causes) add(other causes) {
	for cause, seconds := range other {
		c[cause] += seconds
	}
}

// sum adds up the causes that begin with prefix.
func (c causes) sum(prefix string) (seconds float64) {
	for cause, more := range c {
		if strings.HasPrefix(cause, prefix) {
			seconds += more
		}
	}
	return seconds
}

// ranked returns the causes, the largest first.
func (c causes) ranked() []string {
	return slices.SortedFunc(maps.Keys(c), func(a, b string) int { return cmp.Or(cmp.Compare(c[b], c[a]), cmp.Compare(a, b)) })
}

// losses returns the seconds of a user's wait beyond its need.
func (p Process) losses() causes {
	c := p.causes(p.Trip.End)
	c[sending] -= p.Trip.Needs
	return c
}

// A phase is when a user first entered it and last left it, and how long the user spent in it.
type phase struct {
	name              string
	start, end, lasts float64
}

func (p Process) phases() (phases []phase) {
	for _, s := range p.Samples {
		i := slices.IndexFunc(phases, func(known phase) bool { return known.name == s.Phase })
		if i < 0 {
			i, phases = len(phases), append(phases, phase{name: s.Phase, start: s.End - s.Seconds})
		}
		phases[i].end, phases[i].lasts = s.End, phases[i].lasts+s.Seconds
	}
	return phases
}
