package strangers

import (
	"bytes"
	"testing"

	"baton/internal/core/codec"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/lies/front"
	"baton/internal/lab/rig/history"
)

func TestALookYieldsOnlyTheListing(t *testing.T) {
	t.Parallel()
	c, ctx := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob"}}), t.Context()
	path, manifest := ct.Package(t, 0, 1e5, 1)
	sent := ct.Must(cluster.Last[history.Result](c.User("alice").JSON(ctx, "send", path, "--to-link", "North")))(t)
	s, key := shelve(t, c, sent.Delivery), identity.FromSeed(ct.Must(network.ParseDeliveryLink(sent.Links[0].Link))(t).Seed)
	looker := ct.Must(front.NewActor(key, s.alice.Network, network.Membership{}))(t) // it calls as the link itself
	defer looker.Close()
	line, _ := s.Recipient(key.ID())
	packageKey := ct.Must(s.alice.Records.Attachment(ctx, s.ID, line.PackageKey))(t)
	request := wire.LookRequest{Look: looker.Sign(statement.Look{Delivery: s.ID, Link: key.ID(), Looker: key.ID()}), LotRoots: true}

	var pass signed.Message
	for _, node := range looker.Network.Records {
		reply := ct.Must(front.Ask(ctx, looker, node, wire.RecordLook, request))(t)
		if pass = reply.Pass; bytes.Contains(codec.Encode(reply), line.Ticket[:]) || bytes.Contains(codec.Encode(reply), packageKey) {
			t.Error("a look gives the ticket or the package key")
		}
		if _, err := front.Ask(ctx, looker, node, wire.RecordAttachment, wire.AttachmentRequest{Delivery: s.ID, Hash: line.PackageKey}); !wire.Unknown.Has(err) {
			t.Errorf("asking for the package key gives %v", err)
		}
		if _, err := front.Ask(ctx, s.alice, node, wire.RecordLook, request); err == nil {
			t.Error("another caller looks with its request")
		}
	}
	if _, err := looker.Roster(ctx); err == nil {
		t.Error("a looker reads the roster")
	}
	g := s.Admitted.Geometry
	for _, relay := range s.relays {
		for index := -1; index <= g.Pieces(); index++ {
			reply, err := front.Ask(ctx, looker, relay, wire.ListingPiece, wire.ListingRequest{Pass: pass, Index: index})
			if listed := index >= 0 && index < g.ListingPieces(); listed && len(reply.Lead) == 0 || !listed && !wire.Forbidden.Has(err) {
				t.Errorf("piece %d gives %d bytes and %v", index, len(reply.Lead), err)
			}
		}
		_, own := front.Ask(ctx, looker, relay, wire.ListingPiece, wire.ListingRequest{Pass: request.Look})
		_, borrowed := front.Ask(ctx, s.alice, relay, wire.ListingPiece, wire.ListingRequest{Pass: pass})
		if taken := looker.Take(ctx, relay, s.ID, pass.Signature); !wire.Forbidden.Has(own) || !wire.Forbidden.Has(borrowed) || !wire.Forbidden.Has(taken) {
			t.Errorf("a pass of its own gives %v, another's %v, and one as a ticket %v", own, borrowed, taken)
		}
	}

	ct.Receive(t, c.User("bob"), sent.Links[0].Link, manifest)
	for _, node := range looker.Network.Records {
		if _, err := front.Ask(ctx, looker, node, wire.RecordLook, request); !wire.Conflict.Has(err) {
			t.Errorf("a look at another's link gives %v", err)
		}
	}
}
