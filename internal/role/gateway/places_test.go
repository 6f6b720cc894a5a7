package gateway

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
)

// A crowd is the members at one gateway.
type crowd struct {
	places
	held map[int]int // by member
	ends []func()
}

func (c *crowd) connect(member int, role string, node int) bool {
	closed := sync.OnceFunc(func() { c.held[member]-- })
	release, ok := c.take(closed, strconv.Itoa(member), role, strconv.Itoa(node))
	if ok {
		c.held[member]++
		c.ends = append(c.ends, func() { closed(); release() })
	}
	return ok
}

// Members come one after another, want all the connections to relays that they can get, and give some back.
func TestAFullGatewayIsSharedEvenlyAndLetsEveryoneReachTheRecordNodes(t *testing.T) {
	const size, records, relays = 223, 5, 40
	for seed := range uint64(50) {
		random, c := rand.New(rand.NewPCG(seed, 0)), &crowd{places: places{size: size}, held: map[int]int{}}
		members := 2 + random.IntN(19)
		for i := range members * size {
			if c.connect(i/size, "relay", random.IntN(relays)); random.IntN(10) == 0 {
				c.ends[random.IntN(len(c.ends))]()
			}
		}
		for i := range members * size {
			c.connect(i%members, "relay", random.IntN(relays))
		}
		for i := range members * records {
			if !c.connect(i/records, "record", i%records) {
				t.Fatalf("seed %d: member %d of %d can't reach a record node", seed, i/records, members)
			}
		}
		if shares := slices.Sorted(maps.Values(c.held)); shares[0] < size/members || shares[members-1] > size/members+1 || c.used() != size {
			t.Fatalf("seed %d: the members have %v of %d connections", seed, shares, c.used())
		}
		for _, end := range c.ends {
			end()
		}
		if c.used() != 0 || len(c.all.members) != 0 {
			t.Fatalf("seed %d: %d places are never given back", seed, c.used())
		}
	}
}
