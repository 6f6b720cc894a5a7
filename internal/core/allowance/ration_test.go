package allowance_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"baton/internal/core/allowance"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
)

func TestEveryUserGetsEachDeliveryTwiceAndATenthOfTheMonthMore(t *testing.T) {
	const limit, held, users, deliveries, step = 10_000, 700, 3, 4, 10
	rng, now := rand.New(rand.NewPCG(1, 2)), time.Unix(1e9, 0)
	r := allowance.NewRation(limit, nil)
	for range 2 { // months
		var got [users][deliveries]int64
		for n := range 20_000 {
			if user, id := rng.IntN(users), rng.IntN(1+n*deliveries/20_000); r.Take(delivery.ID{byte(id)}, identity.ID{byte(user)}, step, held) {
				got[user][id] += step
			}
			if n%1000 == 999 { // the relay restarts each day
				now = now.Add(day)
				r = allowance.NewRation(limit, r.Date(now))
			}
		}
		for user, each := range got {
			var all int64
			for _, bytes := range each {
				if all += bytes; bytes < 2*held {
					t.Errorf("user %d got only %v", user, each)
				}
			}
			if want := int64(deliveries*2*held + limit/10); all != want {
				t.Errorf("user %d got %d bytes, and not %d", user, all, want)
			}
		}
		now = now.Add(31 * day)
		r.Date(now)
	}
}

func TestACrowdDoesNotMakeARelayForgetARepeater(t *testing.T) {
	r, repeater := allowance.NewRation(1000, nil), identity.ID{31: 1}
	for r.Take(delivery.ID{}, repeater, 10, 100) {
	}
	for n := range 10_000 {
		r.Take(delivery.ID{1}, identity.ID{byte(n), byte(n >> 8)}, 1000, 1000)
	}
	if kept := len(r.Date(time.Unix(1e9, 0))); r.Take(delivery.ID{}, repeater, 10, 100) || kept > 4096 {
		t.Errorf("it is served again, or %d helpings are too many", kept)
	}
}
