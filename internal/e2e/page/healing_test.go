package page

import (
	"testing"

	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

func TestARowSaysThatItsSendHasHealedADelivery(t *testing.T) {
	onThePage(t, "alice", map[string]func(mishaps){"after its relays are gone": func(m mishaps) {
		source := m.folder(treetest.Files{"reel/a.txt": "a"})
		send := func() {
			m.click("New delivery")
			m.paste("place", source)
			m.click("bob")
			m.click("Send")
		}
		send()
		m.see("It is safe to go offline")
		for _, relay := range m.c.Relays() {
			ct.Check(m.t, relay.Kill())
		}
		ct.Must(m.c.AddRelays(m.t.Context(), 3))(m.t)
		send()
		m.see("Made up what was missing")
		m.lack("already in custody")
	}})
}
