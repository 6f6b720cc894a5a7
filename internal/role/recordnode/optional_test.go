package recordnode

import (
	"strings"
	"testing"

	"baton/internal/core/codec"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/recordtest"
)

// ofLaterVersion returns m with an optional field that this version does not know.
func (n *testNet) ofLaterVersion(author *identity.Key, m signed.Message) signed.Message {
	return recordtest.WithOptional(author, n.Net.ID, m, codec.Encode(map[uint]string{1: "new"}))
}

func TestAStatementWithOptionalFieldsIsReadOnceItHasItsVotes(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{})
		d := n.plant(keep, 0, 1, 2, 3, 4)
		n.writeTo(d, d.Entries(n.ofLaterVersion(n.alice.Key, d.Name(n.carol))), 0, 1, 2, 3)
		proved := must(record.VerifyProof(n.read(d).Proof(), n.Net))(t)
		if _, named := proved.Recipient(n.carol.ID()); !named {
			t.Error("the naming has no effect")
		}

		link := network.EpochCertificate{Epoch: n.ofLaterVersion(n.Key, n.EpochCertificate(n.Net.Draft()).Epoch)}
		for _, node := range n.Nodes[:3] {
			link.Closings = append(link.Closings, n.Sign(node, network.Closing{Next: link.Epoch.Hash()}))
		}
		check(t, n.Net.Follow(link))
		stored := must(network.Parse(n.Net.Newest().Marshal()))(t).Newest()
		if stored.Hash() != link.Epoch.Hash() || stored.CheckKnown() == nil || n.Net.CheckKnown() != nil {
			t.Error("the network's file does not keep the epoch's optional field")
		}
	})
}

func TestANodeAgreesToNoOptionalFieldThatItDoesNotKnow(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n, link := startNet(t, netOptions{}), guest("link")
		d := n.handOff(keep, n.bob)
		check(t, n.propose(d, d.NameAs(link, statement.Recipients{Link: "South"})))
		_, offer := n.as(n.alice).Admit(t.Context(), n.ofLaterVersion(n.alice.Key, n.offer(n.alice, 1, keep).Offer))
		_, claim := call(n, n.bob.Key, 0, wire.RecordLink, wire.LinkRequest{Claim: n.ofLaterVersion(link.Key, d.Claim(link, n.bob, 1, false))})
		for what, err := range map[string]error{"an offer": offer, "a claim": claim, "a naming": n.propose(d, n.ofLaterVersion(n.alice.Key, d.Name(n.carol)))} {
			if err == nil || !strings.Contains(err.Error(), "newer baton") {
				t.Errorf("%s: %v", what, err)
			}
		}
		// A receipt needs no votes, so its signer could otherwise give it any number of hashes, and of dates.
		if n.as(n.bob).Write(t.Context(), d.ID, n.ofLaterVersion(n.bob.Key, d.Complete(n.bob))) == nil {
			t.Error("a receipt with an optional field is on record")
		}
	})
}
