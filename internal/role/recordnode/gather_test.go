package recordnode

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/recordtest"
)

// nameMany returns namings whose keys pass a connection's first window.
func (n *testNet) nameMany(d *recordtest.Delivery) (namings []signed.Message) {
	for d.Attachments = nil; len(slices.Concat(d.Attachments...)) < 16<<10; {
		namings = append(namings, d.Name(n.User(fmt.Sprint("house", len(namings)), 0)))
	}
	return namings
}

func TestOneNodeGathersTheVotesOfAll(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		d := n.plant(keep, 0, 1, 2, 3, 4)
		namings := n.nameMany(d)
		request := wire.VoteRequest{Delivery: d.ID, Proposals: namings, Attachments: d.Attachments}
		for _, key := range []*identity.Key{n.bob.Key, n.Nodes[1]} {
			if _, err := call(n, key, 0, wire.RecordGather, request); !wire.Unknown.Has(err) {
				t.Errorf("one who is not the sender got %v", err)
			}
		}
		if got := must(call(n, n.alice.Key, 0, wire.RecordGather, request))(t); len(got.Nodes) != n.Net.Quorum() {
			t.Errorf("%d nodes voted", len(got.Nodes))
		}
		request.Proposals = []signed.Message{n.Sign(n.Nodes[1], statement.Cancellation{Delivery: d.ID, Seq: d.Seq + 1})}
		if _, err := call(n, n.Nodes[1], 0, wire.RecordVote, request); err == nil {
			t.Error("a node got a vote for what the sender has not signed")
		}
	})
}

func TestLargeProposalsPassANearestNodeThatLiesOrIsSilent(t *testing.T) {
	t.Parallel()
	for name, gather := range map[string]func(ctx context.Context, own wire.Votes) wire.Gathered{
		"silent":  func(ctx context.Context, _ wire.Votes) wire.Gathered { <-ctx.Done(); return wire.Gathered{} },
		"too few": func(_ context.Context, own wire.Votes) wire.Gathered { return wire.Gathered{Nodes: []wire.Votes{own}} },
		"its own": func(_ context.Context, own wire.Votes) wire.Gathered {
			return wire.Gathered{Nodes: []wire.Votes{own, own, own, own}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inFakeTime(t, func(t *testing.T) {
				n, asked := startNet(t, netOptions{timers: noGossip}), make(chan struct{}, 1)
				d := n.plant(keep, 0, 1, 2, 3, 4)
				votes := func(proposals []signed.Message) (own wire.Votes) {
					for _, m := range proposals {
						own.Votes = append(own.Votes, n.Sign(n.Nodes[0], statement.Vote{Delivery: d.ID, For: m.Hash()}))
					}
					return own
				}
				for _, node := range n.nodes[1:] {
					node.lag.Store(int64(20 * time.Millisecond))
				}
				n.impersonate(0, func(mux *http.ServeMux) {
					transport.Handle(mux, wire.RecordAdmit, func(_ context.Context, _ identity.ID, request wire.AdmitRequest) (wire.Votes, error) {
						return votes([]signed.Message{request.Offer}), nil
					})
					transport.Handle(mux, wire.RecordGather, func(ctx context.Context, _ identity.ID, request wire.VoteRequest) (wire.Gathered, error) {
						asked <- struct{}{}
						return gather(ctx, votes(request.Proposals)), nil
					})
				})
				eventually(t, "the liar has answered first, and been asked", func() bool {
					must(n.as(n.alice).Admit(t.Context(), d.Offer))(t)
					check(t, n.propose(d, n.nameMany(d)...))
					return len(asked) > 0
				})
			})
		})
	}
}

func TestARecordThatIsReadAgainDoesNotCrossTheLinkAgain(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n, ctx := startNet(t, netOptions{timers: noGossip}), t.Context()
		d := n.handOff(keep, n.bob, n.carol)
		read := func() (record.Recipient, int64) {
			link := n.transport(n.bob.Key).Line()
			before := link.Received()
			me, _ := must(n.as(n.bob).Read(ctx, d.ID))(t).Recipient(n.bob.ID())
			return me, link.Received() - before
		}
		_, first := read()
		eventually(t, "a read takes a quarter of the first", func() bool {
			_, again := read()
			return again < first/4
		})
		check(t, n.propose(d, d.Revoke(n.bob)))
		if me, _ := read(); me.State != record.Revoked {
			t.Errorf("bob is %s", me.State)
		}
	})
}
