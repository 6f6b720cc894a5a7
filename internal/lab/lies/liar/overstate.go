package liar

import (
	"context"
	"errors"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/wire"
	"baton/internal/lab/lies/front"
)

// Overstate has a running relay tell the record nodes that it has 70 TB, all in
// use, and a huge backlog. That stands until its next true check-in. It returns
// the lots that it says are short.
func Overstate(ctx context.Context, a *front.Actor) (int, error) {
	const short = 1 << 30
	relays, err := a.Roster(ctx)
	if err != nil {
		return 0, err
	}
	self, listed := relays.Get(a.Key.ID())
	if !listed {
		return 0, fault.Later.Errorf("the relay is not on the roster")
	}
	request := wire.CheckInRequest{
		Member: a.Member, Addr: self.Addr, Boot: self.Boot, Capacity: 70e12, Uplink: 1 << 40,
		Backlog: wire.Backlog{Lots: short, Endangered: short}, Time: time.Now().Unix(),
	}
	for _, node := range a.Network.Records {
		_, refusal := front.Ask(ctx, a, node, wire.CheckIn, request)
		err = errors.Join(err, refusal)
	}
	return short, err
}
