package chaos

import (
	"math/rand/v2"
	"slices"
	"time"

	"baton/internal/lab/lies/liar"
	"baton/internal/lab/rig/history"
	"baton/internal/storage/nodedir"
)

// castLiars makes some nodes lie in half of all runs: up to k-1 holders, up to
// three keepers, and up to f record nodes. They lie until all transfers are over.
// Most relays begin honest, or the senders' roll calls would leave them no lots.
func (l *lab) castLiars(random *rand.Rand) {
	if random.IntN(2) == 0 {
		return
	}
	draw := func(role nodedir.Role) string {
		lies := slices.DeleteFunc(liar.Lies(role), func(lie string) bool {
			return onlyAsMiddle(lie) || lie == "gulp" || // a boaster gulps too
				lie == "nibble" || lie == "smudge" || lie == "antique" // nothing holds against these
		})
		return lies[random.IntN(len(lies))]
	}
	for _, m := range l.relays[:2+random.IntN(4)] {
		if lie := draw(nodedir.Relay); !m.outboundOnly && (onlyAsKeeper(lie) || l.budget.spend(m)) {
			m.lie, m.honest = lie, l.Seed%3 != 0
		}
	}
	for _, m := range l.records[:min(l.faulty, random.IntN(4))] {
		m.lie = draw(nodedir.Record)
		l.budget.lyingRecords++
	}
}

// castMiddleLiar has one more relay lie, to the callers of the outbound-only ones.
func (l *lab) castMiddleLiar() {
	if i := slices.IndexFunc(l.relays, func(m *machine) bool { return m.lie == "" && !m.outboundOnly && !m.mapped }); i >= 0 {
		l.relays[i].lie = []string{"meddle", "strand"}[l.Seed%2]
	}
}

func onlyAsMiddle(lie string) bool { return lie == "meddle" || lie == "strand" }

func onlyAsKeeper(lie string) bool { return lie == "idle" || lie == "mislead" || lie == "pad" }

// commandLine needs the machine locked.
func (m *machine) commandLine() []string {
	if m.lie == "" || m.honest {
		return m.command
	}
	return liar.Command(m.lab.Lab, m.dir, m.lie)
}

func (m *machine) restartAs(honest bool) {
	m.hold()
	defer m.release()
	m.locked(func() error { m.honest = honest; return nil })
}

// turn makes a liar that began honest lie from now on.
func (m *machine) turn() {
	if m.lie != "" {
		m.restartAs(false)
	}
}

// reform restarts a node that may have lied since start as an honest one.
func (m *machine) reform(start time.Time) {
	if m.lie == "" {
		return
	}
	m.restartAs(true)
	m.lab.history.Add(history.Event{Start: start, Fault: &history.Fault{
		Kind: "lying " + m.role + " (" + m.lie + ")", Nodes: []string{m.name}, Liar: m.addr, Live: true, Loses: !onlyAsKeeper(m.lie) && !onlyAsMiddle(m.lie),
	}})
}
