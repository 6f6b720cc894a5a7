package admission

import "time"

const (
	// An exodus takes at least one relay in this many, and two relays or more, within exodusSpan.
	exodusPart, exodusSpan = 5, time.Hour
	// ExodusMemory is for how long one is reported.
	ExodusMemory = 24 * time.Hour
)

// An Exodus is the departure of many relays at once.
type Exodus struct {
	Left, Of int
	Ago      time.Duration // since the roster was at its smallest
}

// A Headcount follows the size of one record node's roster, to tell its operator of an [Exodus]. No decision
// depends on it. The zero value has seen nothing.
type Headcount struct {
	now    time.Duration
	counts []counted // of the last exodusSpan
	worst  Exodus
}

type counted struct {
	at     time.Duration
	relays int
}

// Observe takes the number of relays after a further span.
func (h *Headcount) Observe(relays int, span time.Duration) {
	if h.now, h.worst.Ago = h.now+span, h.worst.Ago+span; h.worst.Ago > ExodusMemory || relays > h.worst.Of-leastExodus(h.worst.Of) && h.worst.Ago <= exodusSpan {
		h.worst = Exodus{} // it is long ago, or most of the relays had only restarted
	}
	for len(h.counts) > 0 && h.now-h.counts[0].at > exodusSpan {
		h.counts = h.counts[1:]
	}
	for _, before := range h.counts {
		if left := before.relays - relays; left >= leastExodus(before.relays) && left > h.worst.Left {
			h.worst = Exodus{Left: left, Of: before.relays}
		}
	}
	h.counts = append(h.counts, counted{h.now, relays})
}

func leastExodus(relays int) int { return max(2, (relays+exodusPart-1)/exodusPart) }

// Exodus returns the largest one within [ExodusMemory], or the zero value.
func (h *Headcount) Exodus() Exodus {
	if h.worst.Left == 0 {
		return Exodus{}
	}
	return h.worst
}
