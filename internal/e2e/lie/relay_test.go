package lie

import (
	"bytes"
	"cmp"
	"os"
	"slices"
	"testing"

	"baton/internal/core/delivery"
	"baton/internal/home"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/lies/front"
	"baton/internal/remote/follow"
)

// Two relays of five turn liars after one delivery's handoff, and before another's upload.
func TestLyingHolders(t *testing.T) {
	// A roll call can't tell a relay that will serve from one that won't, so deny
	// and babble may have their places at the handoff. They count among the k-1 that may be lost.
	for lie, exposed := range map[string]bool{
		"none": true, "discard": true, "garble": true, "trickle": true, "hoard": true, "gulp": true, "boast": true, "replay": true,
		"deny": false, "babble": false,
	} {
		t.Run(lie, func(t *testing.T) {
			s := newScene(t, cluster.Options{Relays: 5, Records: 4})
			before := s.send("before the lie")
			s.corrupt(lie, before.holders(s.Relays())[0][:copies-1]...)
			before.receive("as the lie starts", "bob")
			counted := s.Relays()
			if exposed {
				counted = s.honestRelays()
			}
			before.awaitRepair(counted)

			during := s.send("among liars")
			ct.Check(t, during.held(counted, copies))
			during.receive("of that", "bob")
			s.wantMet(hooksOf[lie]...)
		})
	}
}

func TestAHolderThatServesNobodyIsNoCopy(t *testing.T) {
	s := newScene(t, cluster.Options{Relays: copies})
	p := s.send("before the lie")
	s.corrupt("deny", s.Relays()[0])
	for _, user := range []string{"alice", "bob"} {
		ct.Eventually(t, stepTimeout, func() error {
			held, err := s.User(user).Custody(t.Context(), p.id)
			if held.MinCopies == copies {
				t.Fatalf("%s is told of all copies", user)
			}
			return cmp.Or(err, ct.Want("the verdict", held.Verdict, "short"))
		})
		if status := ct.Must(cluster.Last[struct{ Custody string }](s.User(user).JSON(t.Context(), "status", p.id)))(t); status.Custody == "safe" {
			t.Errorf("%s's status calls it safe", user)
		}
	}
	ct.Must(s.AddRelays(t.Context(), 1))(t)
	p.awaitRepair(s.honestRelays())
}

func TestLyingKeepersHideNothingFromTheOperator(t *testing.T) {
	s := newScene(t, cluster.Options{Relays: copies})
	p := s.send("before the lie")
	s.corrupt("idle", s.Relays()...)
	s.awaitTroubles(troubles{})
	p.wipe(s.Relays()[1:]...)
	s.awaitTroubles(troubles{Endangered: 1})
	p.wipe(s.Relays()[0])
	s.awaitTroubles(troubles{Lost: 1})
}

// All holders lose their lots, report nothing as keepers, and refuse the record nodes' audits as relays of da7122e do.
func TestLiarsWhoPoseAsOldRelaysHideNoLoss(t *testing.T) {
	s := newScene(t, cluster.Options{Relays: copies})
	p := s.send("before the lie")
	s.corrupt("antique", s.Relays()...)
	p.wipe(s.Relays()...)
	s.awaitTroubles(troubles{Unknown: 1})
}

// troubles are the deliveries that the operator is warned of.
type troubles struct {
	Endangered int `json:"endangered_deliveries"`
	Lost       int `json:"lost_deliveries"`
	Unknown    int `json:"unknown_deliveries"`
}

func (s *scene) awaitTroubles(want troubles) {
	s.t.Helper()
	ct.Eventually(s.t, stepTimeout, func() error {
		seen, err := cluster.Last[troubles](s.User("alice").JSON(s.t.Context(), "network", "status"))
		return cmp.Or(err, ct.Want("what the operator sees", seen, want))
	})
}

func (p parcel) wipe(relays ...*cluster.Node) {
	for _, relay := range relays {
		for _, path := range p.lotFiles(relay) {
			ct.Check(p.t, os.Remove(path))
		}
	}
}

// hooksOf has what honest programs must have met, for a lie to count as told.
var hooksOf = map[string][]front.Hook{
	"discard": {front.Pieces, front.Probes}, "garble": {front.Pieces, front.Probes}, "trickle": {front.Pieces, front.Probes},
	"replay": {front.Pieces, front.Probes}, "hoard": {front.Pieces, front.Reservations}, "gulp": {front.Swallowing},
	"boast": {front.Boasting}, // the sender may bar it before it puts a piece
	"deny":  {front.Pieces}, "babble": {front.Mangling},
}

func (s *scene) wantMet(hooks ...front.Hook) {
	s.t.Helper()
	for _, hook := range hooks {
		if !slices.ContainsFunc(s.liars, func(liar *cluster.Node) bool {
			return bytes.Contains(ct.Must(os.ReadFile(liar.LogFile()))(s.t), []byte(hook.Logged()))
		}) {
			s.t.Errorf("no stream met a liar's hook for %s", hook)
		}
	}
}

// The three keepers that rank highest lie, and then a holder dies.
func TestLyingKeepers(t *testing.T) {
	for _, lie := range []string{"none", "idle", "mislead"} {
		t.Run(lie, func(t *testing.T) {
			s := newScene(t, cluster.Options{Relays: 6, Records: 4})
			before := s.send("before the lie")
			ranked := before.keepers()
			s.corrupt(lie, ranked[:3]...)
			before.receive("as the lie starts", "bob")

			during := s.send("among liars")
			ct.Check(t, during.held(s.Relays(), copies))
			during.receive("of that", "bob")
			if all := during.held(s.Relays(), copies+2); all == nil {
				t.Error("a keeper's word alone made needless copies of every lot")
			}

			ct.Check(t, ranked[5].Kill())
			before.awaitRepair(cluster.Live(s.Relays()))
			during.awaitRepair(cluster.Live(s.Relays()))
			before.receive("after the repair", "carol")
		})
	}
}

// One relay tries to keep all the honest keepers from ever ordering a repair.
func TestAPaddedGrantStopsNoRepair(t *testing.T) {
	s := newScene(t, cluster.Options{Relays: 5, Records: 4})
	s.corrupt("pad", s.Relays()[0])
	p := s.send("among liars", "--limit", "1MB/s") // the liar has its say before any lot is signed
	ct.Check(t, s.Relays()[0].Kill())
	p.awaitRepair(s.honestRelays())
	p.receive("after the repair", "bob")
	s.wantMet(front.Reservations)
}

// keepers returns the delivery's keepers, best first.
func (p parcel) keepers() (ranked []*cluster.Node) {
	h := ct.Must(home.Open(p.User("alice").Home))(p.t)
	for _, keeper := range follow.Cached(h.Network, h.RosterFile()).Keepers(ct.Must(delivery.ParseID(p.id))(p.t)) {
		ranked = append(ranked, p.Node(keeper.ID.String()))
	}
	return ranked
}
