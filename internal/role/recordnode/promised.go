package recordnode

// promised returns the bytes that handed-off deliveries take on relays.
func (n *node) promised() int64 {
	n.live.mu.Lock()
	defer n.live.mu.Unlock()
	return n.live.gate.Promised()
}
