package recordnode

import (
	"testing"
	"time"

	"baton/internal/core/record"
	"baton/internal/core/statement"
)

func TestASecondLinkIsDatedByItsClaim(t *testing.T) {
	t.Parallel()
	n, ctx := startNet(t, netOptions{}), t.Context()
	north, south, owner := guest("north"), guest("south"), guest("owner")
	d := n.offer(n.alice, 1<<20, statement.Offer{Keep: time.Hour})
	check(t, n.admit(d))
	check(t, n.propose(d, d.NameAs(north, statement.Recipients{Link: "North"}), d.NameAs(south, statement.Recipients{Link: "South"}),
		d.Seal(), d.Certify(d.RollCall(n.relays))))
	check(t, n.as(owner).Claim(ctx, d.ID, north.Key, nil))
	n.complete(d, owner)
	signedAt := n.read(d).Recipients[0].Time
	eventually(t, "the receipt is old", func() bool { return time.Since(signedAt) > time.Second })

	claimedAt := time.Now().Truncate(time.Second)
	check(t, n.as(owner).Claim(ctx, d.ID, south.Key, nil))
	for _, proof := range [][]byte{n.read(d).Proof(), must(n.as(owner).Prove(ctx, d.ID))(t).Proof()} {
		r := must(record.VerifyProof(proof, n.Net))(t)
		if first, second := r.Recipients[0].Time, r.Recipients[1].Time; first.After(signedAt) || second.Before(claimedAt) {
			t.Errorf("the lines are dated %s and %s; the receipt is of %s, and the second claim of %s", first, second, signedAt, claimedAt)
		}
	}
	if until := n.read(d).KeptUntil; until.Before(claimedAt.Add(time.Hour)) {
		t.Errorf("it is kept until %s, after a claim at %s", until, claimedAt)
	}
}
