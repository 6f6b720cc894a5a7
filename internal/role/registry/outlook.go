package registry

import (
	"slices"
	"time"

	"baton/internal/core/admission"
	"baton/internal/core/wire"
)

// usualCopies is for how many copies the operator is told admission's limit.
const usualCopies = 3

// countHeads notes the size of the view after a further span.
func (s *Service) countHeads(span time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.headcount.Observe(len(s.members), span)
}

// Outlook returns the part of an outlook that the roster and the verdicts give.
func (s *Service) Outlook() wire.Outlook {
	capacity := admission.Measure(s.Roster(), usualCopies, 0, s.Life())
	s.mu.Lock()
	defer s.mu.Unlock()
	exodus := s.headcount.Exodus()
	ago := exodus.Ago / time.Duration(max(s.config.Node.Network.TimeScale, 1))
	o := wire.Outlook{Left: exodus.Left, Of: exodus.Of, Ago: ago, Limit: capacity.Limit, Troubled: slices.Clone(s.verdicts.Troubled)}
	if capacity.Bearable < capacity.Limit {
		o.Bearable = capacity.Bearable
	}
	return o
}
