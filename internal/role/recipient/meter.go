package recipient

import (
	"sync"

	"baton/internal/core/delivery"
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
	verified    int64
	passed      []int32 // pieces, by lot
}

func newMeter(g geometry.Geometry, tracker *progress.Tracker, phase string, total int64) *meter {
	tracker.Phase(phase, total)
	return &meter{geometry: g, tracker: tracker, total: total, passed: make([]int32, g.Lots())}
}

// see counts a piece as on disk.
func (m *meter) see(index int) { m.show(int64(m.geometry.Span(index).Length)) }

// unsee takes back a piece that turned out wrong.
func (m *meter) unsee(index int) { m.show(-int64(m.geometry.Span(index).Length)) }

// show keeps the display below 100% while a check may still fail, and never takes it back.
func (m *meter) show(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.seen += bytes
	now := max(m.shown, min(m.seen, m.total-1))
	m.tracker.Advance(now - m.shown)
	m.shown = now
}

func (m *meter) finish() { m.tracker.Advance(m.total - m.shown) }

// pass counts a piece as verified.
func (m *meter) pass(index int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	lot, _ := m.geometry.Locate(index)
	m.passed[lot]++
	m.verified += int64(m.geometry.Span(index).Length)
}

func (m *meter) verifiedBytes() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.verified
}

// lots returns the lots whose every piece is verified.
func (m *meter) lots() delivery.LotSet {
	m.mu.Lock()
	defer m.mu.Unlock()
	return delivery.CollectLots(filter(between(0, len(m.passed)), func(lot int) bool {
		return int(m.passed[lot]) == m.geometry.LotRows(lot)
	}))
}
