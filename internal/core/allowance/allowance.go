// Package allowance keeps a relay within the traffic and the hours that its
// volunteer gives, and has it hand its lots on before either runs out.
package allowance

import (
	"time"

	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

// LeastLimit is the smallest monthly limit. Staying on the roster alone costs more.
const LeastLimit = 100e6

const (
	month = monthDays * day
	// notice is how long keepers may take to begin on a leaving relay's lots.
	notice = 10 * time.Minute
	// A lot that comes in is passed to its other holders, and handed on in the end.
	costPerNewByte = 4
	// repairShare is the most of an uplink that repair uses.
	repairShare = 0.8
)

// Terms are what a volunteer gives beside disk space. The zero value has no limit.
type Terms struct {
	MonthlyLimit int64  `json:"monthly_limit,omitzero"` // sent and received together
	Hours        Hours  `json:"hours,omitzero"`
	Zone         string `json:"zone,omitzero"` // what TZ said when Hours were given
}

// Sustained returns how much of an uplink the network may count on, day and night.
func (t Terms) Sustained(uplink int64) int64 {
	uplink = int64(float64(uplink) * t.Hours.length().Hours() / day.Hours())
	if t.MonthlyLimit > 0 {
		uplink = min(uplink, t.MonthlyLimit/int64(month.Seconds()))
	}
	return max(uplink, 1)
}

// MonthlyCost returns the traffic of a relay that holds this much on a full network.
// Repair moves every copy in and out once in a relay's mean life, and users add a third.
func MonthlyCost(held int64) int64 {
	return int64(float64(held) * 2 * month.Hours() / placement.MeanLife.Hours() * 4 / 3)
}

// Ceiling returns the month's bytes at which all work stops. The rest is for what
// is still in flight, and for asking the time.
func (t Terms) Ceiling() int64 { return t.MonthlyLimit - t.MonthlyLimit/100 }

// A State is what a relay may do.
type State int

// The states.
const (
	Working State = iota
	Leaving       // it drains: its copies don't count, and it takes no lots
	Resting       // it is off the network, and keeps its lots
)

// A Status is what follows from the terms at one moment.
type Status struct {
	State State
	// ForLimit says that the state is due to the monthly limit, and not to the hours.
	ForLimit bool
	// Until is when it next has more time or traffic, if it is not working.
	Until time.Time
	// Intake is the most that it may take in new lots.
	Intake int64
}

// Lasts reports whether now is before s.Until. It is not if the clock has since been put back by days.
func (s Status) Lasts(now time.Time) bool { return now.Before(s.Until) && s.Until.Sub(now) < 2*day }

// Judge returns the status of a relay that holds the given bytes and has the given uplink. now is in the
// volunteer's time zone, and rush is from [Terms.Rush].
func (t Terms) Judge(l *Ledger, now time.Time, held, uplink int64, rush time.Duration) Status {
	byLimit, byHours := t.judgeLimit(l, now, held), t.judgeHours(now, max(timeToMove(float64(held), float64(uplink)), rush))
	if byHours.State > byLimit.State {
		return byHours
	}
	return byLimit
}

// BeyondReserve returns what is left of the monthly limit, beside the reserve for handing on the bytes held.
func (t Terms) BeyondReserve(l *Ledger, held int64) int64 {
	return t.Ceiling() - l.Month() - t.reserve(held)
}

func (t Terms) reserve(held int64) int64 { return held + held/4 + t.MonthlyLimit/100 }

func (t Terms) judgeLimit(l *Ledger, now time.Time, held int64) Status {
	const unlimited = 1 << 62
	if t.MonthlyLimit == 0 {
		return Status{Intake: unlimited}
	}
	left, beyond := t.Ceiling()-l.Month(), t.BeyondReserve(l, held)
	short := Status{ForLimit: true, Until: now.Add(l.today().Add(day).Sub(l.Time))}
	switch {
	case left <= 0:
		short.State = Resting
	case beyond <= 0:
		short.State = Leaving
	case l.last(2) > 2*t.MonthlyLimit/int64(len(l.Days)): // at this pace it would not last the month
		return Status{}
	default:
		return Status{Intake: beyond / costPerNewByte}
	}
	return short
}

func (t Terms) judgeHours(now time.Time, handOn time.Duration) Status {
	if t.Hours.AllDay() {
		return Status{}
	}
	opens, closes := t.Hours.next(now)
	if now.Before(opens) {
		return Status{State: Resting, Until: opens}
	}
	lead := min(notice+handOn, t.Hours.length()/2)
	if now.Before(closes.Add(-lead)) {
		return Status{}
	}
	opens, _ = t.Hours.next(closes)
	return Status{State: Leaving, Until: opens}
}

// Away returns the hours of the coming day in which the copies of a relay that holds
// this much don't count throughout.
func (t Terms) Away(now time.Time, held, uplink int64) (away roster.HourSet) {
	for step := time.Duration(0); step < day && !t.Hours.AllDay(); step += notice {
		if at := now.Add(step); t.judgeHours(at, timeToMove(float64(held), float64(uplink))).State != Working {
			away = away.With(at.UTC().Hour())
		}
	}
	return away
}
