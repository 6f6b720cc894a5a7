package recordnode

import (
	"baton/internal/core/admission"
	"baton/internal/core/roster"
)

// promised returns what handed-off deliveries take on those relays.
func (n *node) promised(relays *roster.Roster) admission.Promise {
	n.live.mu.Lock()
	defer n.live.mu.Unlock()
	return n.live.gate.PromisedOn(relays)
}

// onOldRelays returns the admitted bytes on those of the relays that don't know the format in force.
func (n *node) onOldRelays(relays *roster.Roster) int64 {
	n.live.mu.Lock()
	defer n.live.mu.Unlock()
	return n.live.gate.OnOldRelays(relays, n.now().Offers())
}
