package recordnode

import (
	"strings"
	"testing"

	"baton/internal/role/sender"
)

func TestAnAddBetweenACancelsVotesAndItsWriteSaysThatItMayStillRun(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		d := n.handOff(keep, n.bob)
		n.interrupted(d, d.Cancel())
		_, err := n.editor().Add(t.Context(), d.ID, sender.Addressees{Links: []string{"North"}})
		if err == nil || !strings.Contains(err.Error(), "may yet") || !strings.Contains(err.Error(), "still running") {
			t.Errorf("an add gives %v", err)
		}
	})
}
