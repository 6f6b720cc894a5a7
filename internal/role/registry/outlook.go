package registry

import (
	"slices"
	"time"

	"baton/internal/core/admission"
	"baton/internal/core/roster"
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

// capacity returns what admission may promise in all. Relays that get no new deliveries count only with what they hold.
func (s *Service) capacity(r *roster.Roster) admission.Capacity {
	all := admission.Measure(r, usualCopies, 0, s.Life())
	if able := r.Taking(s.format()); able != r {
		upgraded, held := admission.Measure(able, usualCopies, 0, s.Life()), s.onOldRelays.Load()
		all.Limit, all.Bearable = min(all.Limit, upgraded.Limit+held), min(all.Bearable, upgraded.Bearable+held)
	}
	return all
}

// Outlook returns the part of an outlook that the roster and the verdicts give.
func (s *Service) Outlook() wire.Outlook {
	capacity := s.capacity(s.Roster())
	s.mu.Lock()
	defer s.mu.Unlock()
	exodus := s.headcount.Exodus()
	ago := exodus.Ago / time.Duration(max(s.config.Node.Network.TimeScale, 1))
	o := wire.Outlook{Left: exodus.Left, Of: exodus.Of, Ago: ago, Limit: capacity.Limit, OnOldRelays: s.onOldRelays.Load(), Troubled: slices.Clone(s.verdicts.Troubled)}
	if capacity.Bearable < capacity.Limit {
		o.Bearable = capacity.Bearable
	}
	return o
}
