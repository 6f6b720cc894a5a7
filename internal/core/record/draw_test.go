package record_test

import (
	"math/bits"
	"math/rand/v2"
	"testing"

	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/lab/kit/long"
)

const drawnFor = "ana"

type drawers struct {
	net   *network.Network
	keys  []*identity.Key
	draws []record.Draw
}

func newDrawers(nodes int) *drawers {
	d := &drawers{net: &network.Network{ID: identity.ID{1}, Faulty: network.DefaultFaulty(nodes)}, draws: make([]record.Draw, nodes)}
	for i := range nodes {
		d.keys = append(d.keys, identity.FromSeed(identity.Seed{byte(i)}))
		d.net.Records = append(d.net.Records, network.Peer{ID: d.keys[i].ID()})
	}
	return d
}

// answer is an honest node's. A liar forgets all that it knew and voted for.
func (d *drawers) answer(t *testing.T, node int, bid record.RankBid, lies bool) record.RankAnswer {
	t.Helper()
	drawn, err := bid.Check(d.net, drawnFor)
	if err != nil {
		t.Fatal(err)
	}
	if lies {
		d.draws[node] = record.Draw{}
	}
	d.draws[node] = d.draws[node].Take(0, drawnFor, bid, drawn)
	return d.draws[node].Answer(d.net, d.keys[node], drawnFor, bid)
}

// A racer is a relay, with the nodes that its bid is still to reach.
type racer struct {
	*record.Bidder
	bid   record.RankBid
	order []int
}

// step takes the bid to one more node. The first f nodes lie, or else are silent.
func (r *racer) step(t *testing.T, d *drawers, random *rand.Rand, liarsAnswer bool) {
	if r.Bidder == nil {
		r.Bidder = record.NewBidder(d.net, drawnFor)
	}
	if len(r.order) == 0 {
		if r.bid, r.order = r.Next(), random.Perm(len(d.keys)); liarsAnswer {
			r.order = r.order[:d.net.Quorum()]
		}
	}
	node := r.order[0]
	if r.order = r.order[1:]; node >= d.net.Faulty || liarsAnswer {
		_ = r.Hear(d.keys[node].ID(), d.answer(t, node, r.bid, node < d.net.Faulty)) // a refusal only costs a bid
	}
}

// Three relays of one volunteer bid at once. Bids are lost and late, f nodes vote
// for anything, and the first relay hides or forgets what it has learned.
func TestRacingRelaysGetOneRankKey(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for seed := range uint64(30) {
		random, d := rand.New(rand.NewPCG(seed, 0)), newDrawers(5+2*int(seed%2))
		racers, keys := make([]racer, 3), map[roster.RankKey]bool{}
		step := func(r *racer, liarsAnswer bool) {
			if r.step(t, d, random, liarsAnswer); r.Decided() != nil {
				keys[r.Decided().For.Key] = true
			}
		}
		for range 40 {
			r := &racers[random.IntN(len(racers))]
			for range 1 + random.IntN(6) {
				step(r, true)
			}
			if racers[0].Bidder != nil && (racers[0].Decided() != nil || random.IntN(8) == 0) {
				racers[0] = racer{}
			}
		}
		last := racer{}
		for steps := 0; last.Bidder == nil || last.Decided() == nil; steps++ {
			if step(&last, false); steps > 20*len(d.keys) {
				t.Fatalf("seed %d: a relay that is left alone gets no key while the liars are silent", seed)
			}
		}
		if len(keys) != 1 {
			t.Fatalf("seed %d: the volunteer got %d keys", seed, len(keys))
		}
	}
}

// A relay may pick the quorum, and a liar may prove its share afresh.
func TestRankKeyLeavesFewChoices(t *testing.T) {
	t.Parallel()
	for nodes, want := range map[int]int{5: 3, 7: 10} {
		d, keys := newDrawers(nodes), map[roster.RankKey]bool{}
		for pick := range uint(1) << nodes {
			var shares []record.RankShare
			for node := range nodes {
				if pick>>node&1 == 1 {
					shares = append(shares, record.NewRankShare(d.net, d.keys[node], drawnFor))
				}
			}
			key, err := record.RankKeyOf(d.net, drawnFor, shares)
			if (err == nil) != (bits.OnesCount(pick) == d.net.Quorum()) {
				t.Fatalf("%d shares of %d: %v", len(shares), nodes, err)
			} else if err == nil {
				keys[key] = true
			}
		}
		if len(keys) != want {
			t.Errorf("%d record nodes leave %d keys to choose from, not %d", nodes, len(keys), want)
		}
	}
}

func TestForgedBidsAreRefused(t *testing.T) {
	d := newDrawers(5)
	with := func(last record.RankShare) record.RankBid {
		bid := record.RankBid{Round: 1}
		for _, key := range d.keys[:3] {
			bid.Shares = append(bid.Shares, record.NewRankShare(d.net, key, drawnFor))
		}
		bid.Shares = append(bid.Shares, last)
		return bid
	}
	votes := func(vote record.RankVote, voters int) record.RankBid {
		q := &record.RankQuorum{For: vote}
		for _, key := range d.keys[:voters] {
			q.Votes = append(q.Votes, signed.Sign(key, d.net.ID, vote))
		}
		return record.RankBid{Round: 1, Best: q}
	}
	for name, bid := range map[string]record.RankBid{
		"no shares":                 {Round: 1},
		"one node's share twice":    with(record.NewRankShare(d.net, d.keys[0], drawnFor)),
		"an outsider's share":       with(record.NewRankShare(d.net, identity.NewKey(), drawnFor)),
		"a share for another name":  with(record.NewRankShare(d.net, d.keys[3], "ben")),
		"too few votes":             votes(record.RankVote{Volunteer: drawnFor, Round: 1}, 3),
		"another volunteer's votes": votes(record.RankVote{Volunteer: "ben", Round: 1}, 4),
	} {
		if _, err := bid.Check(d.net, drawnFor); err == nil {
			t.Errorf("a bid with %s is accepted", name)
		}
	}
}

func TestALockedKeyIsDrawnAgainInTheNextEpoch(t *testing.T) {
	locked := record.RankVote{Volunteer: drawnFor, Key: roster.RankKey{1}, Round: 5}
	d := record.Draw{}.Learn(&record.RankQuorum{For: locked})
	if d = d.Take(1, drawnFor, record.RankBid{Round: 5}, roster.RankKey{2}); d.Voted != (record.RankVote{}) {
		t.Fatalf("it builds on the votes of another epoch: %+v", d.Voted)
	}
	locked.Round, locked.Epoch = 6, 1
	if d = d.Take(1, drawnFor, record.RankBid{Round: 6}, roster.RankKey{2}); d.Voted != locked {
		t.Errorf("it votes %+v", d.Voted)
	}
}
