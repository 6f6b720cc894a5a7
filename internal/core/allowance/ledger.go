package allowance

import "time"

// monthDays is the longest month. A limit holds over any that many days in a row,
// so it holds whichever day a volunteer's bill begins.
const monthDays = 31

// A Ledger is a relay's traffic of the last month, in both directions together.
type Ledger struct {
	// Time is a time that has certainly passed. It is never set from a clock that may be fast.
	Time time.Time `json:"time"`
	// Days has the bytes of Time's day in UTC, and of each day before it.
	Days [monthDays + 1]int64 `json:"days"`
	// Undated bytes were spent while the true time was not known. They never lapse.
	Undated int64 `json:"undated"`
}

// Cost returns what a provider counts for one read or write of a socket: the bytes,
// the headers of their packets, and the acknowledgements.
func Cost(socketBytes int) int64 {
	const headerAndAck = 104
	return int64(socketBytes + socketBytes/16 + headerAndAck)
}

// Spend charges bytes. They count as today's from the next [Ledger.Date].
func (l *Ledger) Spend(bytes int64) { l.Undated += bytes }

// Pass says that at least this much more time has gone by.
func (l *Ledger) Pass(d time.Duration) { l.advance(l.Time.Add(d)) }

// Date tells the ledger the true time.
func (l *Ledger) Date(now time.Time) {
	l.advance(now)
	l.Days[0], l.Undated = l.Days[0]+l.Undated, 0
}

func (l *Ledger) advance(now time.Time) {
	if !now.After(l.Time) {
		return
	}
	days := min(int(now.Truncate(day).Sub(l.today())/day), len(l.Days))
	copy(l.Days[days:], l.Days[:])
	clear(l.Days[:days])
	l.Time = now.UTC()
}

func (l *Ledger) today() time.Time { return l.Time.Truncate(day) }

// Month returns the bytes that count against a limit.
func (l *Ledger) Month() int64 { return l.last(len(l.Days)) }

func (l *Ledger) last(days int) int64 {
	sum := l.Undated
	for _, bytes := range l.Days[:days] {
		sum += bytes
	}
	return sum
}
