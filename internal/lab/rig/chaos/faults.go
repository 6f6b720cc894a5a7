package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// A kind is a fault on one node. do returns when the fault has ended.
type kind struct {
	name   string
	weight int
	suits  func(*machine) bool
	loses  bool
	do     func(*blow, context.Context)
}

func anyNode(*machine) bool     { return true }
func hasShaper(m *machine) bool { return m.lab.shaper != nil }
func hasDisk(m *machine) bool   { return m.disk != nil }
func hasClock(m *machine) bool  { return m.lab.Clocks && m.lie == "" }

var kinds = []kind{
	{"kill", 12, anyNode, false, (*blow).kill},
	{"pause", 10, anyNode, false, (*blow).pause},
	{"two-way partition", 9, hasShaper, false, (*blow).partition},
	{"one-way partition", 9, hasShaper, false, (*blow).partitionOneWay},
	{"split network", 2, hasShaper, false, (*blow).split},
	{"left behind", 12, func(m *machine) bool { return hasShaper(m) && !m.isRelay() }, false, (*blow).leaveBehind},
	{"slow link", 7, hasShaper, false, (*blow).slowLine},
	{"lossy link", 4, hasShaper, false, (*blow).lossyLine},
	{"slow disk", 7, hasDisk, false, (*blow).slowDisk},
	{"full disk", 7, hasDisk, false, (*blow).fullDisk},
	{"power loss", 12, hasDisk, false, (*blow).powerLoss},
	{"clock jump", 6, hasClock, false, (*blow).clockJump},
	{"old disk", 6, anyNode, true, (*blow).oldDisk},
	{"empty disk", 4, anyNode, true, (*blow).emptyDisk},
	{"damaged files", 3, (*machine).isRelay, true, (*blow).damagedFiles},
	{"gone for good", 1, (*machine).isRelay, true, (*blow).goneForGood},
}

// homeKinds are drawn beside the others where some relays are outbound-only.
var homeKinds = []kind{
	{"router forgets", 10, atHome, false, (*blow).routerForgets},
	{"middle relays die", 5, func(m *machine) bool { return m.outboundOnly }, false, (*blow).middlesDie},
}

func (l *lab) drawKind(random *rand.Rand) kind {
	kinds := kinds
	if l.homeRelays() > 0 {
		kinds = slices.Concat(kinds, homeKinds)
	}
	for {
		if k := kinds[random.IntN(len(kinds))]; random.IntN(12) < k.weight {
			return k
		}
	}
}

func (b *blow) kill(ctx context.Context) {
	b.target.hold()
	defer b.target.release()
	if b.random.IntN(2) == 0 {
		b.target.locked(b.target.backUp)
	}
	sleep(ctx, b.length)
}

func (b *blow) powerLoss(ctx context.Context) {
	b.target.cutPower()
	defer b.target.release()
	sleep(ctx, b.length)
}

func (b *blow) pause(ctx context.Context) {
	b.target.setPaused(true)
	defer b.target.setPaused(false)
	sleep(ctx, b.length)
}

// outward returns the flow from the target to everyone, to a random half, or to the clients.
func (b *blow) outward() flow {
	others := slices.DeleteFunc(b.parties(), func(party int) bool { return party == b.target.port })
	switch b.random.IntN(4) {
	case 0:
		others = others[:len(others)/2]
	case 1:
		others, b.OnlyUsers = []int{clients}, true
	}
	b.Detail = fmt.Sprintf("%d and %v", b.target.port, others)
	return flow{[]int{b.target.port}, others}
}

// parties returns everyone, in a random order.
func (b *blow) parties() []int {
	parties := []int{clients}
	for _, m := range b.machines() {
		parties = append(parties, m.port)
	}
	b.random.Shuffle(len(parties), func(i, j int) { parties[i], parties[j] = parties[j], parties[i] })
	return parties
}

// lasting returns what keeps a fault of the lines in force for the blow's length.
func (b *blow) lasting(ctx context.Context) func(undo func() error, err error) {
	return func(undo func() error, err error) {
		b.check(err)
		sleep(ctx, b.length)
		b.check(undo())
	}
}

func (b *blow) partition(ctx context.Context) {
	out := b.outward()
	b.lasting(ctx)(b.shaper.drop(ctx, 100, out, out.back()))
}

func (b *blow) partitionOneWay(ctx context.Context) {
	lost := b.outward()
	if b.random.IntN(2) == 0 {
		lost, b.Detail = lost.back(), b.Detail+", inward"
	}
	b.lasting(ctx)(b.shaper.drop(ctx, 100, lost))
}

func (b *blow) split(ctx context.Context) {
	parties := b.parties()
	across := flow{parties[:len(parties)/2], parties[len(parties)/2:]}
	b.Detail, b.Splits = fmt.Sprint(across), true
	b.lasting(ctx)(b.shaper.drop(ctx, 100, across, across.back()))
}

// leaveBehind cuts a record node off until a recipient has completed without it.
// Then clients can reach it and ask, while its peers still can't.
func (b *blow) leaveBehind(ctx context.Context) {
	toClients, toPeers := flow{[]int{b.target.port}, []int{clients}}, flow{from: []int{b.target.port}}
	for _, m := range b.records {
		toPeers.to = append(toPeers.to, m.port)
	}
	rejoinPeers, err := b.shaper.drop(ctx, 100, toPeers, toPeers.back())
	b.check(err)
	rejoinClients, err := b.shaper.drop(ctx, 100, toClients, toClients.back())
	b.check(err)
	before, until := len(b.load.Received()), time.Now().Add(3*time.Second)
	for len(b.load.Received()) == before && time.Now().Before(until) && ctx.Err() == nil {
		sleep(ctx, 20*time.Millisecond)
	}
	b.check(rejoinClients())
	b.questions.Go(func() { b.load.Question(ctx, b.target.addr) })
	sleep(ctx, time.Second)
	b.check(rejoinPeers())
}

func (b *blow) slowLine(ctx context.Context) {
	out := b.outward()
	b.lasting(ctx)(b.shaper.slow(ctx, 100<<b.random.IntN(6), out, out.back()))
}

func (b *blow) lossyLine(ctx context.Context) {
	out := b.outward()
	b.lasting(ctx)(b.shaper.drop(ctx, 5+b.random.IntN(30), out, out.back()))
}

func (b *blow) slowDisk(ctx context.Context) {
	for left := b.length; left > 0 && ctx.Err() == nil; {
		stall := between(b.random, 100*time.Millisecond, 700*time.Millisecond)
		b.target.locked(func() error { return b.target.disk.stall(ctx, stall) })
		left -= stall
	}
}

func (b *blow) fullDisk(ctx context.Context) {
	b.target.locked(func() error { return b.target.setFull(true) })
	defer b.target.locked(func() error { return b.target.setFull(false) })
	sleep(ctx, b.length)
}

// clockJump leaves the clock wrong until its next jump. Only f record nodes are
// ever wrong by enough to think that a delivery has expired or been abandoned.
func (b *blow) clockJump(ctx context.Context) {
	most := 400 * 24 * time.Hour
	if i := slices.Index(b.records, b.target); i >= b.faulty {
		most = 15 * time.Minute
	}
	offset := between(b.random, -most, most)
	b.Detail, b.Clock = offset.Round(time.Second).String(), new(offset.Truncate(time.Second))
	b.check(b.target.clock.Set(offset))
	if b.random.IntN(3) == 0 {
		b.Detail += ", and the clients' too"
		b.check(b.clientClock.Set(offset))
	}
	sleep(ctx, b.length/4)
}

// lose restarts the target after change has cost it data.
func (b *blow) lose(ctx context.Context, change func() error) {
	b.target.hold()
	b.target.locked(change)
	b.budget.spent(b.target)
	sleep(ctx, b.length/2)
	b.target.release()
}

func (b *blow) oldDisk(ctx context.Context) {
	b.lose(ctx, func() error { return errors.Join(b.target.goBack(), b.target.giveUpAbsentLots(ctx)) })
}

func (b *blow) emptyDisk(ctx context.Context) {
	b.lose(ctx, func() error { return b.target.empty(ctx) })
}

func (b *blow) damagedFiles(ctx context.Context) {
	b.lose(ctx, func() error { return b.target.damage("", flipSomeBits(b.random)) })
}

func (b *blow) goneForGood(ctx context.Context) {
	b.target.gone.Store(true)
	b.target.hold()
	b.target.locked(func() error { return b.target.empty(ctx) })
}
