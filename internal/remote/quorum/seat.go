package quorum

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
	"baton/internal/remote/chain"
	"baton/internal/system/wait"
)

// Take spends a token on the client's identity. For a shared invite it finds a free seat, or the seat that it took
// before. Its errors are those of [Client.Join].
func (c *Client) Take(ctx context.Context, token network.Token) (network.Membership, error) {
	c = c.now()
	id, invite := c.key.ID(), token.Terms()
	if !invite.Shared() {
		return token.Claim(id), c.Join(ctx, token.Claim(id))
	}
	turns, passedOver := map[int]int{}, false // for each seat, the turn of the usher to ask next
	allowed := func(member network.Membership, index int) bool {
		refuser, refused := c.askUsher(ctx, member, index, turns[index])
		if refused {
			turns[index], passedOver = refuser+1, true
		}
		return !refused
	}
	member, err := c.takeSeat(ctx, token, allowed)
	// An usher (see [Client.askUsher]) may lie. If it told the truth, whoever it admitted has the seat after this pause.
	for liars := 0; liars < c.net.Faulty && errors.Is(err, errNoSeat) && passedOver; liars++ {
		if err := wait.Sleep(ctx, chain.Timeout); err != nil {
			return member, fault.Later.Wrap(err)
		}
		passedOver = false
		member, err = c.takeSeat(ctx, token, allowed)
	}
	if errors.Is(err, errNoSeat) {
		err = fmt.Errorf("%w: all %d places of the invite are taken or withdrawn; ask for a new one", ErrRefused, invite.Seats)
	}
	return member, err
}

var errNoSeat = errors.New("no seat is free")

// takeSeat tries each free seat that is allowed.
func (c *Client) takeSeat(ctx context.Context, token network.Token, allowed func(network.Membership, int) bool) (network.Membership, error) {
	id, invite := c.key.ID(), token.Terms()
	windows := (invite.Seats + wire.SeatWindow - 1) / wire.SeatWindow
	for i := range windows {
		from := (i + int(id[0])) % windows * wire.SeatWindow
		free, err := c.FreeSeats(ctx, invite.Serial, invite.First+from, min(wire.SeatWindow, invite.Seats-from))
		if err != nil {
			return network.Membership{}, err
		}
		for _, index := range free {
			member := token.ClaimSeat(id, index-invite.First)
			if !allowed(member, index) {
				continue
			}
			if err := c.Join(ctx, member); !errors.Is(err, errSpent) {
				return member, err
			}
		}
	}
	return network.Membership{}, errNoSeat
}

// errSpent is like [ErrRefused], for a seat that is someone else's.
var errSpent = fmt.Errorf("%w", ErrRefused)

// askUsher asks one node, the seat's usher, before the others. So two clients that want the same seat don't split
// the vote, which would spoil it for both. If the usher does not answer, every client turns to the same next node.
// askUsher begins at the turn first, and returns the turn of a node that refuses.
func (c *Client) askUsher(ctx context.Context, member network.Membership, index, first int) (turn int, taken bool) {
	nodes := c.net.Records
	for turn = first; turn <= first+len(nodes)-c.net.Quorum(); turn++ {
		quick, cancel := context.WithTimeout(ctx, chain.Timeout)
		_, err := do(quick, c, nodes[(index+turn)%len(nodes)], wire.RecordJoin, record.Member{Membership: member, Public: c.key.Public()})
		cancel()
		if refusal, refused := errors.AsType[*wire.Refusal](err); refused && refusal.Spent {
			return turn, true
		} else if err == nil {
			break
		}
	}
	return turn, false
}

// FreeSeats returns which of up to [wire.SeatWindow] seats no honest node is known to
// have given to another. The client's own come first, then the likeliest, in random order.
func (c *Client) FreeSeats(ctx context.Context, family network.Serial, first, count int) ([]int, error) {
	c = c.now()
	taken, mine := make([]int, count), make([]int, count)
	err := gather(ctx, c, round[wire.Seats]{
		what: "find a place in the invite", ask: calling(c, wire.RecordSeats, wire.SeatsRequest{Family: family, First: first}),
		take: func(_ network.Peer, seats wire.Seats) error {
			for i := range count {
				switch seats[i] {
				case wire.SeatTaken:
					taken[i]++
				case wire.SeatMine:
					mine[i]++
				}
			}
			return nil
		},
	})
	free := slices.DeleteFunc(rand.Perm(count), func(i int) bool { return taken[i] > c.net.Faulty })
	slices.SortStableFunc(free, func(a, b int) int { return taken[a] - mine[a] - taken[b] + mine[b] })
	for i := range free {
		free[i] += first
	}
	return free, err
}

// WithdrawSeat is like [Client.Withdraw], for one seat. The client's key may also be the inviter's whose seat it is.
func (c *Client) WithdrawSeat(ctx context.Context, family network.Serial, index int) error {
	if c = c.now(); c.key.ID() == c.net.Root() {
		return c.Withdraw(ctx, family.Seat(index))
	}
	return c.withdraw(ctx, family.Seat(index), signed.Sign(c.key, c.net.ID, record.Unseating{Index: index}))
}
