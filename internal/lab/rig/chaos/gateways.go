package chaos

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"baton/internal/lab/kit/farline"
	"baton/internal/lab/rig/history"
	"baton/internal/system/wait"
)

// gatewayAddrs asks for one in each region, so that every restriction allows two.
func (l *lab) gatewayAddrs() []string {
	if !l.Gateways {
		return nil
	}
	return slices.Repeat([]string{":0"}, len(regions))
}

// shutUsersIn puts every user behind a proxy that allows only the gateways.
func (l *lab) shutUsersIn() (release func()) {
	proxy := farline.Open(farline.Shape{}, func(addr string) bool {
		return slices.ContainsFunc(l.gateways, func(m *machine) bool { return m.addr == addr })
	})
	for _, user := range slices.Concat(l.users, l.studio) {
		user.Env = append(user.Env, proxy.Env()...)
	}
	return proxy.Close
}

// strikeGateways kills or pauses one gateway after another, and now and then all of them.
func (l *lab) strikeGateways(ctx context.Context, random *rand.Rand) {
	for going := true; going; going = wait.Sleep(ctx, between(random, 0, 2*time.Second)) == nil {
		targets, start := l.gateways, time.Now()
		if random.IntN(5) > 0 {
			targets = targets[random.IntN(len(targets)):][:1]
		}
		// Any user's connection to any node may have gone through it.
		fault := history.Fault{Kind: "gateway killed", OnlyUsers: true, Live: l.load.Busy()}
		for _, m := range l.machines() {
			fault.Nodes = append(fault.Nodes, m.name)
		}
		for _, m := range targets {
			fault.Detail += m.name + " "
		}
		do, undo := (*machine).hold, (*machine).release
		if random.IntN(2) == 0 {
			fault.Kind, do, undo = "gateway paused", func(m *machine) { m.setPaused(true) }, func(m *machine) { m.setPaused(false) }
		}
		each(targets, do)
		sleep(ctx, between(random, 100*time.Millisecond, 4*time.Second))
		each(targets, undo)
		l.history.Add(history.Event{Start: start, Fault: &fault})
	}
}
