package gateway

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A crowd is the members at one gateway.
type crowd struct {
	places
	held map[int]int // by member
	ends []func()
}

func (c *crowd) connect(member int, role string, node int) *place {
	closed := sync.OnceFunc(func() { c.held[member]-- })
	p := c.take(closed, strconv.Itoa(member), role, strconv.Itoa(node))
	if p != nil {
		c.held[member]++
		c.ends = append(c.ends, func() { closed(); c.release(p) })
	}
	return p
}

// Members come one after another, want all the connections to relays that they can get, and give some back.
func TestAFullGatewayIsSharedEvenlyAndLetsEveryoneReachTheRecordNodes(t *testing.T) {
	const size, records, relays = 223, 5, 40
	for seed := range uint64(25) {
		random, c := rand.New(rand.NewPCG(seed, 0)), &crowd{places: places{size: size}, held: map[int]int{}}
		members := 2 + random.IntN(36)
		for i := range members * size {
			if c.connect(i/size, relayRole, random.IntN(relays)); random.IntN(10) == 0 {
				c.ends[random.IntN(len(c.ends))]()
			}
		}
		for i := range members * size {
			c.connect(i%members, relayRole, random.IntN(relays))
		}
		for i := range members * records {
			if c.connect(i/records, recordRole, i%records) == nil {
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

func TestIdleConnectionsToRecordNodesGiveWayToTheSameMembersNextCommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, records = 20, 5
		c := &crowd{places: places{size: size}, held: map[int]int{}}
		var calls []*place
		for i := range 3 * size {
			if c.connect(0, relayRole, i); i >= size {
				calls = append(calls, c.connect(0, recordRole, i%records))
			}
		}
		calls = slices.DeleteFunc(calls, func(p *place) bool { return p == nil })
		for _, answered := range []bool{false, true} {
			for _, p := range calls {
				p.moved(answered)
			}
			time.Sleep(idleTime)
			for node := range records {
				if placed := c.connect(0, recordRole, node) != nil; placed != answered {
					t.Errorf("the earlier calls are answered: %t, and a new one is placed: %t", answered, placed)
				}
			}
		}
	})
}
