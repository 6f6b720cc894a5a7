package registry

// Begin tells the service that its node is new among the record nodes, so that no
// relay has had a reason to check in yet.
func (s *Service) Begin() { s.unsettle() }
