package recordnode

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	"golang.org/x/sync/errgroup"

	"baton/internal/connect/transport"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/long"
	"baton/internal/lab/kit/recordtest"
	"baton/internal/remote/quorum"
)

// The node that is down is the one to be asked first for each invite's first seat.
func TestARaceSpoilsNoSeatWhileANodeIsDown(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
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
	})
}

// lieAsUsher has a node call every seat taken.
func (n *testNet) lieAsUsher(i int) {
	n.impersonate(i, func(mux *http.ServeMux) {
		transport.Handle(mux, wire.RecordJoin, func(context.Context, identity.ID, record.Member) (wire.Votes, error) {
			return wire.Votes{}, &wire.Refusal{Code: wire.Conflict, Reason: "it is taken", Spent: true}
		})
	})
}

func TestALyingUsherKeepsNoSeatEmpty(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{})
		n.lieAsUsher(0)
		terms := network.Invite{Role: network.User, Serial: network.Serial{9}, Issuer: n.Key.ID(), Seats: len(n.nodes)}
		token := network.NewToken(n.Net, n.Key, terms, recordtest.Key("bearer"))
		for seat := range terms.Seats {
			must(n.as(guest(fmt.Sprint("user ", seat))).Take(t.Context(), token))(t)
		}
		wantError(t, "one more", second(n.as(guest("late")).Take(t.Context(), token)), quorum.ErrRefused)
	})
}

// Two whom the liar has turned away come back for the last seat, and need the votes of all the other nodes.
func TestARaceSpoilsNoSeatThatAnUsherLiesAbout(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n, ctx := startNet(t, netOptions{}), t.Context()
		n.lieAsUsher(0)
		terms := network.Invite{Role: network.User, Serial: network.Serial{9}, Issuer: n.Key.ID(), Seats: 2}
		token, early, first, late := network.NewToken(n.Net, n.Key, terms, recordtest.Key("bearer")), guest("early"), guest("first"), guest("late")
		check(t, n.as(early).Join(ctx, token.ClaimSeat(early.ID(), 1)))
		must(call(n, first.Key, 1, wire.RecordJoin, record.Member{Membership: token.ClaimSeat(first.ID(), 0), Public: first.Public()}))(t)
		wantError(t, "the later one", second(n.as(late).Take(ctx, token)), quorum.ErrRefused)
		must(n.as(first).Take(ctx, token))(t)
	})
}
