package output

import (
	"cmp"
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
	at         time.Time
	done, left int64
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
	m.samples = append(m.samples, sample{now, state.Done, state.Left()})
	for now.Sub(m.samples[0].at) > paceWindow {
		m.samples = m.samples[1:]
	}
}

// bytesPerSecond returns the rate to show, and the rate at which the remaining work shrinks. They differ while files
// are being read back during a download.
func (m *meter) bytesPerSecond() (shown, working float64) {
	first, last := m.samples[0], m.samples[len(m.samples)-1]
	if span := last.at.Sub(first.at).Seconds(); span > 0 {
		working = float64(first.left-last.left) / span
		return cmp.Or(float64(last.done-first.done)/span, working), working
	}
	return 0, 0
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
	if rate, working := pace.bytesPerSecond(); working >= 1 && state.Left() > 0 {
		left := time.Duration(min(float64(state.Left())/working+1, 1e9)) * time.Second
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
	if state.Delivery != l.shown.Delivery {
		l.shown.Delivery = state.Delivery
		lines = append(lines, "delivery "+state.Delivery)
	}
	since := now.Sub(l.at)
	switch {
	case state == l.shown:
		return lines
	case state.Phase != l.shown.Phase:
		l.gap = firstGap
	case since >= l.gap:
		l.gap = min(2*max(l.gap, firstGap), widestGap)
	case state.Waiting == "" || l.shown.Waiting != "" || since < firstGap:
		return lines
	}
	l.shown, l.at = state, now
	return append(lines, strings.TrimSpace(state.Phase+figures(state, &l.pace)))
}
