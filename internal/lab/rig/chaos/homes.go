package chaos

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"baton/internal/core/wire"
	"baton/internal/lab/cluster"
	"baton/internal/storage/nodedir"
)

// homeRelays returns how many of the relays are outbound-only: a third or more, in every other run, and half in [HolesScene].
func (l *lab) homeRelays() int {
	if slices.Contains(l.Scenes, HolesScene) {
		return stageShape.relays
	}
	if l.Seed/2%2 == 0 || l.staged() {
		return 0
	}
	return l.shape.relays/3 + int(l.Seed/4%2)
}

// moveHome leaves it to a reachable relay to find out how it can be called. It still
// listens on loopback, so it looks for no router, and the firewall plays that part.
func (m *machine) moveHome() error {
	node, err := nodedir.Inspect(m.dir)
	if err != nil {
		return err
	}
	m.mapped, node.Relay.Addr = true, fmt.Sprint(":", m.port)
	return node.Save()
}

func atHome(m *machine) bool { return hasShaper(m) && (m.mapped || m.outboundOnly) }

// routerForgets cuts the target's connections, and refuses its callers for the blow's
// length. A relay that starts meanwhile becomes outbound-only, and reachable again later.
func (b *blow) routerForgets(ctx context.Context) {
	out := flow{[]int{b.target.port}, slices.DeleteFunc(b.parties(), func(party int) bool { return party == b.target.port })}
	reconnect, err := b.shaper.apply(ctx, "input", "reject with tcp reset", []flow{out, out.back()})
	b.check(err)
	remap, err := b.shaper.apply(ctx, "input", "ct state new reject with tcp reset", []flow{out.back()})
	b.check(err)
	sleep(ctx, b.length/4)
	if b.check(reconnect()); b.random.IntN(2) == 0 {
		b.Detail = "and the relay restarts"
		b.target.hold()
		b.target.release()
	}
	sleep(ctx, b.length)
	b.check(remap())
}

// middlesDie kills every relay through which the target was last called, at once.
func (b *blow) middlesDie(ctx context.Context) {
	status, _ := cluster.Last[wire.RelayStatus](b.users[0].JSON(ctx, "relay", "status", "--dir", b.target.dir)) // with none, nothing dies
	middles := slices.DeleteFunc(slices.Clone(b.relays), func(m *machine) bool { return !strings.Contains(status.Reach.Addr, m.addr) })
	for _, m := range middles {
		b.Nodes = append(b.Nodes, m.name)
	}
	each(middles, (*machine).hold)
	defer each(middles, (*machine).release)
	sleep(ctx, b.length)
}
