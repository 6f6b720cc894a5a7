package chaos

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
)

// shaper shapes the loopback traffic of the run's own network namespace.
//
// A party is known by one number: a node's port, which is also its group id, or
// 0 for all clients. Each connection is marked with the group that opened it, so
// every packet shows both of its parties.
type shaper struct{ faults atomic.Int32 }

const clients = 0

func newShaper(ctx context.Context) (*shaper, error) {
	const marking = `table ip mark_connections { chain out { type filter hook output priority 0; }; }`
	err := errors.Join(run(ctx, marking+"\n"+punchRules, "nft", "-f", "-"), run(ctx, "", "tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb"))
	if err != nil {
		return nil, err
	}
	return new(shaper), nil
}

// enrol marks the connections that a node opens.
func (*shaper) enrol(ctx context.Context, party int) error {
	return run(ctx, fmt.Sprintf("add rule ip mark_connections out ct state new meta skgid %[1]d ct mark set %[1]d", party)+punchMarks(party), "nft", "-f", "-")
}

// A flow is all packets from some parties to others.
type flow struct{ from, to []int }

func (f flow) back() flow { return flow{f.to, f.from} }

// set returns the parties' numbers for nft, each with the given bits.
func set(parties []int, bits int) string {
	var numbers []string
	for _, party := range parties {
		numbers = append(numbers, strconv.Itoa(party|bits))
	}
	return "{ " + strings.Join(numbers, ", ") + " }"
}

func (f flow) rules(action string) string {
	return fmt.Sprintf("ct direction original ct mark %[1]s tcp dport %[2]s %[3]s; ct direction reply tcp sport %[1]s ct mark %[2]s %[3]s; ",
		set(f.from, 0), set(f.to, 0), action) + f.punchedRules(action)
}

// apply subjects flows to an action at a hook, until undo.
func (l *shaper) apply(ctx context.Context, hook, action string, flows []flow) (undo func() error, err error) {
	table := fmt.Sprint("fault", l.faults.Add(1))
	var rules strings.Builder
	for _, f := range flows {
		rules.WriteString(f.rules(action))
	}
	return func() error { return run(ctx, "", "nft", "delete", "table", "ip", table) },
		run(ctx, fmt.Sprintf("table ip %s { chain rules { type filter hook %s priority 10; %s}; }", table, hook, &rules), "nft", "-f", "-")
}

// drop loses a share of the packets on arrival, so that their sender can't tell.
func (l *shaper) drop(ctx context.Context, percent int, flows ...flow) (undo func() error, err error) {
	action := "drop"
	if percent < 100 {
		action = fmt.Sprintf("numgen random mod 100 < %d drop", percent)
	}
	return l.apply(ctx, "input", action, flows)
}

// slow queues flows behind one rate.
func (l *shaper) slow(ctx context.Context, kbit int, flows ...flow) (undo func() error, err error) {
	class := fmt.Sprintf("1:%x", l.faults.Add(1))
	added := run(ctx, "", "tc", "class", "add", "dev", "lo", "parent", "1:", "classid", class, "htb", "rate", fmt.Sprint(kbit, "kbit"), "quantum", "65536")
	unmark, err := l.apply(ctx, "output", "meta priority set "+strconv.Quote(class), flows)
	return func() error {
		return errors.Join(unmark(), run(ctx, "", "tc", "class", "change", "dev", "lo", "classid", class, "htb", "rate", "10gbit", "quantum", "65536"))
	}, errors.Join(added, err)
}
