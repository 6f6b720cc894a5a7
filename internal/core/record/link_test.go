package record_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/lab/kit/long"
	"baton/internal/lab/kit/recordtest"
)

// A linkRace is two homes that have one link, and ask any nodes for any votes, in any order.
// One more node than those here votes for everything.
type linkRace struct {
	scene
	link   *recordtest.Member
	nodes  []record.ReplicaState
	claims []signed.Message
	voters []map[int]bool // by claim
	locks  map[int]*record.Set
}

const raceRounds = 3

func (r *linkRace) owner(claim int) *recordtest.Member {
	return []*recordtest.Member{r.bob, r.carol}[claim%2]
}

func final(claim int) bool { return claim >= 2*raceRounds }

func (r *linkRace) decided(claim int) bool { return len(r.voters[claim])+1 >= r.Net.Quorum() }

// step asks some nodes to vote for a claim, or gives them a bid that has had its votes.
func (r *linkRace) step(random *rand.Rand, now time.Duration) {
	claim := random.IntN(2 * raceRounds)
	decided, finish := r.decided(claim), random.IntN(3) > 0
	for i, node := range r.nodes {
		if random.IntN(5) == 0 {
			continue
		}
		asked := claim
		if node = node.Lapse(now); decided {
			node, asked = node.Merge(r.locks[claim], now), claim+2*raceRounds
		}
		if !decided || finish {
			if voted, err := node.VoteForClaim(r.claims[asked], r.owner(asked).ID(), now); err == nil {
				node, r.voters[asked][i] = voted, true
			}
		}
		r.nodes[i] = node
	}
}

func TestALinkNeverGetsTwoOwners(t *testing.T) {
	long.Only(t)
	s := newScene(5, statement.Offer{})
	r := &linkRace{scene: s, link: s.User("link", 0), locks: map[int]*record.Set{}}
	naming := s.NameAs(r.link, statement.Recipients{Link: "North"})
	for claim := range 4 * raceRounds {
		r.claims = append(r.claims, s.Claim(r.link, r.owner(claim), claim/2%raceRounds+1, final(claim)))
		r.locks[claim] = s.Set(naming, r.claims[claim])
	}
	start, owned := s.replicaState(s.Set(naming), 0), 0
	for seed := range uint64(250) {
		random := rand.New(rand.NewPCG(seed, 0))
		r.nodes, r.voters = []record.ReplicaState{start, start, start, start}, nil
		for range r.claims {
			r.voters = append(r.voters, map[int]bool{})
		}
		for step := range 14 {
			r.step(random, time.Duration(step)*1000*time.Hour)
		}
		owners := map[*recordtest.Member]bool{}
		for claim := range r.claims {
			if final(claim) && r.decided(claim) {
				owners[r.owner(claim)] = true
			}
		}
		if owned += len(owners); len(owners) > 1 {
			t.Fatalf("seed %d: both own it, by the votes %v", seed, r.voters)
		}
	}
	if owned < 50 {
		t.Errorf("only %d races had a winner", owned)
	}
}

func TestOneReceiptServesATeam(t *testing.T) {
	s := newScene(5, statement.Offer{})
	team := statement.Recipients{Team: "Sound"}
	named := []signed.Message{s.NameAs(s.bob, team), s.NameAs(s.carol, team), s.Seal(), s.Certify(s.RollCall(s.relays))}
	for name, c := range map[string]struct {
		more     []signed.Message
		state    record.State
		released bool
	}{
		"nobody has signed":           {nil, record.InCustody, false},
		"one has":                     {[]signed.Message{s.Complete(s.bob)}, record.Delivered, true},
		"the other is revoked":        {[]signed.Message{s.Complete(s.bob), s.Revoke(s.carol)}, record.Delivered, true},
		"only one who is revoked has": {[]signed.Message{s.Complete(s.bob), s.Revoke(s.bob)}, record.InCustody, false},
	} {
		set := s.Set(append(c.more, named...)...)
		if _, due := s.replicaState(set, 0).Due(time.Hour); set.Record().State != c.state || due != c.released {
			t.Errorf("%s: it is %s, and its release due: %v", name, set.Record().State, due)
		}
	}
}
