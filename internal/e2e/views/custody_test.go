package views

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/farline"
)

// behindFirewall returns user on a machine that can reach only those nodes.
func behindFirewall(t *testing.T, user *cluster.User, open []*cluster.Node) *cluster.User {
	link := farline.Open(farline.Shape{}, func(addr string) bool {
		return slices.ContainsFunc(open, func(n *cluster.Node) bool { return n.Addr == addr })
	})
	t.Cleanup(link.Close)
	walled := *user
	walled.Env = link.Env()
	return &walled
}

func TestRelaysThatOnlyTheAskerCannotReachAreNoLoss(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 4})
	id := run(t, c.User("alice"), "send", file(t, "reel", "take one"), "--to", "bob").Delivery
	for name, list := range ct.InOrder(map[string]string{"alice": "sent", "bob": "inbox"}) {
		user := behindFirewall(t, c.User(name), c.Records())
		held := run(t, user, "custody", id)
		ct.Check(t, errors.Join(
			ct.Want("the verdict of custody", held.Verdict, "unknown"),
			ct.Want("the lost lots", held.LostLots, 0),
			ct.Want("the verdict of status", run(t, user, "status", id).Custody, "unknown"),
			ct.Want("the verdict of "+list, run(t, user, list).Custody, "unknown"),
			ct.Want("a claim that no relay holds it", strings.Contains(user.Run(t.Context(), "custody", id).Stdout, "No relay holds"), false),
			ct.Want("the verdict with no firewall", run(t, c.User(name), "custody", id).Verdict, "safe")))
	}
}

func TestAHookIsToldOfEachChangeOfTheVerdict(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 4, TimeScale: 60})
	alice, ctx := c.User("alice"), t.Context()
	id := run(t, alice, "send", file(t, "reel", "take one"), "--to", "bob").Delivery
	script, told := hook(t)
	wait := func() *cluster.Process { return alice.Start(ctx, "status", id, "--wait", "--exec", script) }
	waiting := wait()
	defer func() { waiting.Kill() }()
	awaitLast := func(want string) {
		t.Helper()
		ct.Eventually(t, stepTimeout, func() error { return ct.Want("the end of "+told(), strings.HasSuffix(told(), want), true) })
	}
	eachRelay := func(do func(*cluster.Node) error) {
		for _, relay := range c.Relays() {
			ct.Check(t, do(relay))
		}
	}
	awaitLast("handed_off")
	eachRelay((*cluster.Node).Kill)
	awaitLast("lost")

	// The next run knows what the last one has told.
	waiting.Kill()
	eachRelay(func(relay *cluster.Node) error { return relay.Restart(ctx) })
	waiting = wait()
	awaitLast("safe")
	eachRelay((*cluster.Node).Kill)
	awaitLast("lost")
}
