package registry

import "time"

// Begin tells the service that its node is new among the record nodes, so that no relay has had a reason to check
// in yet. The node has therefore seen no departure so far, however long it has run.
func (s *Service) Begin() {
	s.unsettle()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.departures.Since = time.Now().Truncate(time.Second).UnixMilli()
}
