package roster_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"baton/internal/core/delivery"
	"baton/internal/core/roster"
)

func TestKeepersAreTheBestOfDifferentVolunteers(t *testing.T) {
	const relays, volunteers, deliveries = 60, 20, 2000
	random := rand.NewChaCha8([32]byte{1})
	all := make([]roster.Relay, relays)
	for i := range all {
		_, _ = random.Read(all[i].ID[:])
		_, _ = random.Read(all[i].Serial[:])
		all[i].Volunteer = strconv.Itoa(i % volunteers)
		all[i].RankKey = roster.NameRankKey(all[i].Volunteer)
	}
	r, duties := roster.New(slices.Clone(all)), map[roster.Relay]int{}
	for range deliveries {
		var id delivery.ID
		_, _ = random.Read(id[:])
		slices.SortFunc(all, func(a, b roster.Relay) int { return cmp.Compare(b.KeeperRank(id), a.KeeperRank(id)) })
		var want []roster.Relay
		for _, relay := range all {
			if len(want) < roster.KeeperCount && !slices.ContainsFunc(want, func(k roster.Relay) bool { return k.Volunteer == relay.Volunteer }) {
				want = append(want, relay)
				duties[relay]++
			}
		}
		if got := r.Keepers(id); !slices.Equal(got, want) {
			t.Fatalf("delivery %s: got %v, want %v", id, got, want)
		}
	}
	for _, relay := range all {
		if even := deliveries * roster.KeeperCount / relays; duties[relay] < even*3/4 || duties[relay] > even*5/4 {
			t.Errorf("a relay keeps %d deliveries, where an even share is %d", duties[relay], even)
		}
	}
}

// An inviter can try serials until one ranks first for a delivery, and sign many.
func TestSerialsDoNotChooseKeepers(t *testing.T) {
	random, id := rand.NewChaCha8([32]byte{2}), delivery.ID{7}
	volunteers := func() (names []string) {
		all := make([]roster.Relay, 200)
		for i := range all {
			_, _ = random.Read(all[i].ID[:])
			_, _ = random.Read(all[i].Serial[:])
			all[i].Volunteer = strconv.Itoa(i % 50)
			all[i].RankKey = roster.NameRankKey(all[i].Volunteer)
		}
		for _, keeper := range roster.New(all).Keepers(id) {
			names = append(names, keeper.Volunteer)
		}
		return names
	}
	if first, second := volunteers(), volunteers(); !slices.Equal(first, second) {
		t.Errorf("other serials make the keepers %v, not %v", second, first)
	}
}
