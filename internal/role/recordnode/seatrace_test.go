package recordnode

import (
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/network"
	"baton/internal/lab/kit/recordtest"
)

// The node that is down is the one to be asked first for each invite's first seat.
func TestARaceSpoilsNoSeatWhileANodeIsDown(t *testing.T) {
	t.Parallel()
	n := startNet(t, netOptions{})
	n.stop(0)
	const seats = 3
	for invite := range 30 {
		terms := network.Invite{Role: network.User, Serial: network.Serial{9, byte(invite)}, Issuer: n.Key.ID(), Seats: seats}
		token := network.NewToken(n.Net, n.Key, terms, recordtest.Key("bearer"))
		var group errgroup.Group
		for racer := range seats {
			client := n.as(guest(fmt.Sprint("racer ", racer)))
			group.Go(func() error { return second(client.Take(t.Context(), token)) })
		}
		check(t, group.Wait())
	}
}
