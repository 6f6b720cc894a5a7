package recipient

import (
	"sync"

	"baton/internal/core/digest"
	"baton/internal/core/geometry"
	"baton/internal/system/progress"
)

// A meter counts the pieces on disk, for the display and for progress statements.
// It is safe for concurrent use.
type meter struct {
	geometry geometry.Geometry
	tracker  *progress.Tracker
	total    int64

	mu          sync.Mutex
	seen, shown int64
	counted     []bool // by piece
	verified    int64
}

func newMeter(g geometry.Geometry, tracker *progress.Tracker, phase string, total int64) *meter {
	tracker.Phase(phase, total)
	return &meter{geometry: g, tracker: tracker, total: total, counted: make([]bool, g.Pieces())}
}

// see counts a piece as on disk, unless it is counted already.
func (m *meter) see(index int) { m.show(index, true) }

// seeRead is [meter.see] for a [verifier] whose work is done once all is read, whatever it finds.
func (m *meter) seeRead(index int, _ digest.Hash) { m.see(index) }

// unsee takes back a piece that turned out wrong.
func (m *meter) unsee(index int) { m.show(index, false) }

// show keeps the display below 100% while a check may still fail, and never takes it back.
func (m *meter) show(index int, onDisk bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if bytes := int64(m.geometry.Span(index).Length); onDisk && !m.counted[index] {
		m.seen += bytes
	} else if !onDisk && m.counted[index] {
		m.seen -= bytes
	}
	m.counted[index] = onDisk
	now := max(m.shown, min(m.seen, m.total-1))
	m.tracker.Advance(now - m.shown)
	m.shown = now
}

func (m *meter) finish() { m.tracker.Advance(m.total - m.shown) }

// pass counts a piece as on disk and verified.
func (m *meter) pass(index int) {
	m.see(index)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.verified += int64(m.geometry.Span(index).Length)
}

func (m *meter) verifiedBytes() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.verified
}
