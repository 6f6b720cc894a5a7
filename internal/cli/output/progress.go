package output

import (
	"fmt"
	"strings"
	"time"

	"github.com/mattn/go-runewidth"

	"baton/internal/cli/units"
	"baton/internal/system/progress"
)

const (
	// paceWindow is how far back the shown rate looks.
	paceWindow = 10 * time.Second
	// Plain lines start this far apart, and end up a minute apart.
	firstGap, widestGap = time.Second, time.Minute
	barCells            = 20
)

type sample struct {
	at   time.Time
	done int64
}

// A meter knows the recent rate of one phase.
type meter struct {
	phase   string
	samples []sample
}

func (m *meter) observe(state progress.Snapshot, now time.Time) {
	if state.Phase != m.phase {
		*m = meter{phase: state.Phase}
	}
	m.samples = append(m.samples, sample{now, state.Done})
	for now.Sub(m.samples[0].at) > paceWindow {
		m.samples = m.samples[1:]
	}
}

func (m *meter) bytesPerSecond() float64 {
	first, last := m.samples[0], m.samples[len(m.samples)-1]
	if span := last.at.Sub(first.at); span > 0 {
		return float64(last.done-first.done) / span.Seconds()
	}
	return 0
}

// figures says how far the phase is. It rounds down, so 100% means all.
func figures(state progress.Snapshot, pace *meter) string {
	var text string
	if state.Total > 0 {
		text = fmt.Sprintf(" %d%%, %s of %s", share(state, 100), units.Size(state.Done), units.Size(state.Total))
	}
	if state.Waiting != "" {
		return text + " (waiting: " + strings.ReplaceAll(Safe(state.Waiting), "\n", "; ") + ")"
	}
	if rate := pace.bytesPerSecond(); rate >= 1 && state.Total > state.Done {
		left := time.Duration(min(float64(state.Total-state.Done)/rate+1, 1e9)) * time.Second
		text += fmt.Sprintf(", %s, %s left", units.Rate(rate), units.Duration(left))
	}
	return text
}

func share(state progress.Snapshot, of int64) int {
	return int(max(0, min(state.Done, state.Total)) * of / state.Total)
}

func barLine(state progress.Snapshot, pace *meter, width int) string {
	line := state.Phase
	if state.Total > 0 && state.Waiting == "" {
		filled := share(state, barCells)
		line += " [" + strings.Repeat("=", filled) + strings.Repeat(" ", barCells-filled) + "]"
	}
	return runewidth.Truncate(line+figures(state, pace), width, "...")
}

// A progressLog picks the moments that are worth a line in a log.
type progressLog struct {
	pace  meter
	shown progress.Snapshot
	at    time.Time
	gap   time.Duration
}

func (l *progressLog) lines(state progress.Snapshot, now time.Time) (lines []string) {
	l.pace.observe(state, now)
	if l.learns(state) {
		lines = append(lines, "delivery "+state.Delivery)
	}
	if l.due(state, now) {
		lines = append(lines, strings.TrimSpace(state.Phase+figures(state, &l.pace)))
	}
	return lines
}

// learns reports whether state is the first to name its delivery.
func (l *progressLog) learns(state progress.Snapshot) (first bool) {
	first, l.shown.Delivery = state.Delivery != l.shown.Delivery, state.Delivery
	return first
}

// due reports whether state is worth a line, and then takes it as shown.
func (l *progressLog) due(state progress.Snapshot, now time.Time) bool {
	since := now.Sub(l.at)
	switch {
	case state == l.shown:
		return false
	case state.Phase != l.shown.Phase:
		l.gap = firstGap
	case since >= l.gap:
		l.gap = min(2*max(l.gap, firstGap), widestGap)
	case state.Waiting == "" || l.shown.Waiting != "" || since < firstGap:
		return false
	}
	l.shown, l.at = state, now
	return true
}
