package follow

// CheckInAgain checks in with every record node, after a change in what the relay's settings give. It does not block.
func (f *Follower) CheckInAgain() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.checkInEverywhere()
}
