package record_test

import (
	"cmp"
	"slices"
	"testing"

	"baton/internal/core/record"
	"baton/internal/core/roster"
	"baton/internal/lab/kit/long"
)

// A drawModel is the four honest nodes of five. The fifth signs everything, so three of their votes make a quorum.
type drawModel [4]drawState

type drawState struct {
	voted, best int    // in the list of votes, or 0
	cast        uint32 // a bit for each vote that it has signed
}

func (m drawModel) voters(vote int) (n uint32) {
	for _, node := range m {
		n += node.cast >> vote & 1
	}
	return n
}

// everyVote lists them in the order of their rounds, after none.
func everyVote(keys []roster.RankKey, rounds uint32) (votes []record.RankVote, quorums []*record.RankQuorum) {
	votes, quorums = []record.RankVote{{}}, []*record.RankQuorum{nil}
	for round := range rounds {
		for _, key := range keys {
			for _, final := range []bool{false, true} {
				vote := record.RankVote{Key: key, Round: round + 1, Final: final}
				votes, quorums = append(votes, vote), append(quorums, &record.RankQuorum{For: vote})
			}
		}
	}
	return votes, quorums
}

// Relays may send any bid to any node at any time, with any quorum that has formed.
func TestNoOrderOfBidsFixesTwoRankKeys(t *testing.T) {
	long.Only(t)
	t.Parallel()
	const rounds = 2
	keys := []roster.RankKey{{1}, {2}}
	votes, quorums := everyVote(keys, rounds)
	take := func(m drawModel, node int, bid record.RankBid, drawn roster.RankKey) drawModel {
		d := record.Draw{Voted: votes[m[node].voted], Best: quorums[m[node].best]}.Take(0, "", bid, drawn)
		m[node].voted, m[node].best = slices.Index(votes, d.Voted), slices.Index(quorums, d.Best)
		m[node].cast |= 1 << m[node].voted &^ 1
		slices.SortFunc(m[:], func(a, b drawState) int { return cmp.Or(a.voted-b.voted, a.best-b.best, cmp.Compare(a.cast, b.cast)) })
		return m
	}
	seen, stack, decided := map[drawModel]bool{}, []drawModel{{}}, 0
	for len(stack) > 0 {
		m, formed, fixed := stack[len(stack)-1], []*record.RankQuorum{nil}, map[roster.RankKey]bool{}
		stack = stack[:len(stack)-1]
		for i, vote := range votes {
			if m.voters(i) >= 3 {
				if last := formed[len(formed)-1]; last != nil && last.For.Round == vote.Round && last.For.Key != vote.Key {
					t.Fatalf("two keys have a quorum in one round in %+v", m)
				}
				if formed = append(formed, quorums[i]); vote.Final {
					fixed[vote.Key] = true
				}
			}
		}
		if decided += len(fixed); len(fixed) > 1 {
			t.Fatalf("two keys are fixed in %+v", m)
		}
		for choice := range len(m) * (rounds + 1) * len(keys) {
			for _, best := range formed {
				bid := record.RankBid{Round: uint32(choice / len(m) % (rounds + 1)), Best: best}
				if next := take(m, choice%len(m), bid, keys[choice/len(m)/(rounds+1)]); !seen[next] {
					seen[next], stack = true, append(stack, next)
				}
			}
		}
	}
	if t.Logf("%d states, of which %d have a key", len(seen), decided); decided == 0 {
		t.Error("no key is ever fixed")
	}
}
