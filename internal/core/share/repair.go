package share

import "time"

// A Repair is an order that a relay has taken.
type Repair struct {
	By    Account
	Bytes int64 // of the lot
	Fetch int64 // to download: for a rebuild, a whole stripe. The relay keeps it up to date.
	// Endangered is what the orderer claims, until the relay has counted the holders itself; see [Repair.Recount].
	Endangered bool
	InWave     bool // it never goes ahead of a repair that is not in a wave
	// With, unless nil, is a rebuild of the same orderer whose reading makes this lot too. So this one needs no time of
	// its own on the downlink, and starts when that does.
	With *Repair

	taken   time.Time
	due     time.Time // by when it ends, if its sources keep the downlink half busy
	started time.Time
}

// A Precedence orders the repairs on a relay's downlink, the most pressing last.
type Precedence int

// The precedences. A last copy goes before a rebuild, since a lot that loses it needs a rebuild too.
const (
	Routine Precedence = iota
	Rebuild
	LastCopy // and the rebuilds of a stripe that is close to loss
)

// Weight returns what the repairs of a precedence together get of a holder's full uplink, for each byte that all users
// get. Admission plans a third of all uplink for repair. Doubled churn needs twice that, and more from the relays that
// hold most, however many download.
func (p Precedence) Weight() float64 {
	if p == Routine {
		return 4
	}
	return 16
}

// Precedence returns m's place on the downlink.
func (m *Repair) Precedence() Precedence {
	switch {
	case m.Endangered:
		return LastCopy
	case m.Fetch > m.Bytes && !m.InWave:
		return Rebuild
	default:
		return Routine
	}
}

// Recount takes how many holders of the lot the relay itself still finds, and how many of those are not leaving.
// It reports whether that has changed m's precedence. So a copy moves up when the lot loses a holder while it
// waits, and no keeper has to order a second one.
func (m *Repair) Recount(holders, staying, copies int) (changed bool) {
	last := holders == 1 && copies > 1 || staying == 0
	if holders == 0 || m.Fetch > m.Bytes || last == m.Endangered {
		return false
	}
	m.Endangered, m.InWave = last, m.InWave && !last
	return true
}

// TurnToRebuild says that the lot will be made from so many others. If it was ordered as a
// last copy, that urgency ends: it would now keep dozens of other last copies waiting.
func (m *Repair) TurnToRebuild(inputs int) {
	m.Endangered = m.Endangered && m.Fetch > m.Bytes
	m.Fetch = m.Bytes * int64(inputs)
}

// before reports whether m starts before other, of the same volunteer's repairs.
func (m *Repair) before(other *Repair) bool {
	if m.InWave != other.InWave {
		return other.InWave
	}
	return m.Precedence() > other.Precedence()
}

// delays reports whether next has to wait for m.
func (m *Repair) delays(next *Repair) bool {
	return m.Precedence() >= next.Precedence() && (!m.InWave || next.InWave)
}
