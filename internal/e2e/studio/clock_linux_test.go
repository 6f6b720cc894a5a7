package studio

import (
	"encoding/binary"
	"os"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/chaos"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/clustertest"
)

// A clock is the offset of the processes that run with its variable.
type clock string

func (c clock) variable() string { return "BATON_LAB_CLOCK=" + string(c) }

func (c clock) set(t *testing.T, offset time.Duration) {
	file := ct.Must(os.OpenFile(string(c), os.O_WRONLY, 0))(t)
	defer file.Close()
	ct.Check(t, binary.Write(file, binary.NativeEndian, int64(offset/time.Second)))
}

func TestAClockThatIsOffStopsNothing(t *testing.T) {
	t.Parallel()
	s := startScene(t, cluster.Options{Relays: 3, Records: 4, TimeScale: 60})
	program := ct.Must(chaos.BuildWithClock(t.Context(), t.TempDir()))(t)
	clocks := map[string]clock{}
	for _, role := range line("sender", "recipient", "relay", "record") {
		clocks[role] = clock(s.file(role, string(make([]byte, 8))))
	}
	s.alice, s.bob = with(s.alice, clocks["sender"].variable()), with(s.bob, clocks["recipient"].variable())
	s.alice.Binary, s.bob.Binary = program, program
	relay := s.Relays()[0]
	for _, node := range []*cluster.Node{relay, s.Records()[0]} {
		node.Command = append(line("env", clocks[node.Role].variable(), program), node.Command[1:]...)
		ct.Check(t, node.Restart(t.Context()))
	}

	for _, role := range line("sender", "recipient", "relay", "record") {
		for offset, warning := range map[time.Duration]string{14 * time.Hour: "14h0m0s ahead", -14 * time.Hour: "14h0m0s behind"} {
			clocks[role].set(t, offset)
			sent, got := s.deliver(s.file("frame", role), "--expires", "1h")
			s.wantState(sent.Delivery, s.bob, "complete")
			switch role {
			case "sender":
				ct.Fails(t, sent.Run, 0, warning)
			case "recipient":
				ct.Fails(t, got.Run, 0, warning)
			}
		}
		clocks[role].set(t, 0)
	}

	// Three copies on three relays: each must keep all of it.
	path, want := ct.Package(t, 0, 100_000, 1)
	sent := s.send(path, "--expires", "1h")
	clocks["relay"].set(t, 365*24*time.Hour)
	ct.Check(t, relay.Restart(t.Context()))
	ct.Eventually(t, patience, func() error {
		return ct.Want("the relay's warning", strings.Contains(relay.LogTail(1<<20), "8760h0m0s ahead"), true)
	})
	for _, other := range s.Relays()[1:] {
		ct.Check(t, other.Kill())
	}
	ct.Receive(t, s.bob, sent.Delivery, want)
}
