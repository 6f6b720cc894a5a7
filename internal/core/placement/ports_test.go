package placement_test

import (
	"fmt"
	"strings"
	"testing"

	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

func TestSilenceIsNotCalledALackOfOpenPorts(t *testing.T) {
	for _, c := range []struct {
		open, answering int
		want            string
	}{
		{4, 4, "<nil>"},
		{4, 0, "this computer gets an answer from 0 of"},
		{4, 2, "this computer gets an answer from 2 of"},
		{2, 2, "only 2 of the volunteers that are up have an open port"},
		{2, 0, "only 2 of the volunteers that are up have an open port"},
	} {
		silent := map[identity.ID]bool{}
		r := network(6, func(i int, r *roster.Relay) {
			if silent[r.ID] = i >= c.answering; i >= c.open {
				halfOutboundOnly(1, r)
			}
		})
		if got := fmt.Sprint(placement.CheckAnsweringPorts(3, r, func(id identity.ID) bool { return silent[id] })); !strings.HasPrefix(got, c.want) {
			t.Errorf("with %d open ports, of which %d answer: %s", c.open, c.answering, got)
		}
	}
}
