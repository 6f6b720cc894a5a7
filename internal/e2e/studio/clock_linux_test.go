package studio

import (
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/rig/chaos"
)

func TestAClockThatIsOffStopsNothing(t *testing.T) {
	t.Parallel()
	s := startScene(t, cluster.Options{Relays: 3, Records: 4, TimeScale: 60})
	program := ct.Must(chaos.BuildWithClock(t.Context(), t.TempDir()))(t)
	clocks := map[string]*chaos.Clock{}
	for _, role := range line("sender", "recipient", "relay", "record") {
		clocks[role] = ct.Must(chaos.NewClock(s.file(role, "")))(t)
	}
	s.alice, s.bob = with(s.alice, clocks["sender"].Variable()), with(s.bob, clocks["recipient"].Variable())
	s.alice.Binary, s.bob.Binary = program, program
	relay := s.Relays()[0]
	for _, node := range []*cluster.Node{relay, s.Records()[0]} {
		node.Command = append(line("env", clocks[node.Role].Variable(), program), node.Command[1:]...)
		ct.Check(t, node.Restart(t.Context()))
	}

	for _, role := range line("sender", "recipient", "relay", "record") {
		for offset, warning := range ct.InOrder(map[time.Duration]string{14 * time.Hour: "14h0m0s ahead", -14 * time.Hour: "14h0m0s behind"}) {
			ct.Check(t, clocks[role].Set(offset))
			sent, got := s.deliver(s.file("frame", role), "--expires", "1h")
			s.wantState(sent.Delivery, s.bob, "complete")
			switch role {
			case "sender":
				ct.Fails(t, sent.Run, 0, warning)
			case "recipient":
				ct.Fails(t, got.Run, 0, warning)
			}
		}
		ct.Check(t, clocks[role].Set(0))
	}

	// Three copies on three relays: each must keep all of it.
	path, want := ct.Package(t, 0, 100_000, 1)
	sent := s.send(path, "--expires", "1h")
	ct.Check(t, clocks["relay"].Set(365*24*time.Hour))
	ct.Check(t, relay.Restart(t.Context()))
	ct.Eventually(t, stepTimeout, func() error {
		return ct.Want("the relay's warning", strings.Contains(relay.LogTail(1<<20), "8760h0m0s ahead"), true)
	})
	for _, other := range s.Relays()[1:] {
		ct.Check(t, other.Kill())
	}
	ct.Receive(t, s.bob, sent.Delivery, want)
}
