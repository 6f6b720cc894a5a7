package chaos

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
)

// A punched connection joins a client and a relay, and has no node's port. Its mark is
// the relay's number, with one of these for the end whose first packet came first.
const (
	clientFirst = 1 << 16
	relayFirst  = 2 << 16
)

// punchRules know a client's port by the first bytes of the note with which it asks for a punch. They
// then play a router, which is silent where the kernel would answer an early call with a reset.
const punchRules = `table ip mark_connections {
	set punching { type inet_service; flags timeout; timeout 6s; }
	counter punched {}
	chain early { type filter hook output priority raw;
		meta l4proto tcp @ih,0,32 0xb9000100 update @punching { tcp sport }
		tcp flags rst tcp sequence 0 tcp sport @punching drop
		tcp flags rst tcp sequence 0 tcp dport @punching drop
	}
}`

// punchMarks returns the rules that mark a node's punched connections, and count what it sends on them.
func punchMarks(party int) string {
	const rule = "\nadd rule ip mark_connections out meta skgid %[1]d "
	return fmt.Sprintf(rule+"tcp flags syn tcp sport != %[1]d tcp dport @punching ct direction reply ct mark set %[2]d"+
		rule+"tcp flags syn tcp dport @punching ct direction original ct mark set %[3]d"+
		rule+"ct mark { %[2]d, %[3]d } counter name punched", party, party|clientFirst, party|relayFirst)
}

// punchedRules is [flow.rules] for punched connections.
func (f flow) punchedRules(action string) (rules string) {
	add := func(relays []int, original, reply int) {
		rules += fmt.Sprintf("ct direction original ct mark %[1]s %[3]s; ct direction reply ct mark %[2]s %[3]s; ", set(relays, original), set(relays, reply), action)
	}
	if slices.Contains(f.from, clients) {
		add(f.to, clientFirst, relayFirst)
	}
	if slices.Contains(f.to, clients) {
		add(f.from, relayFirst, clientFirst)
	}
	return rules
}

// punchedBytes returns what the relays have sent on punched connections.
func (*shaper) punchedBytes(ctx context.Context) (bytes int64, _ error) {
	listed, err := exec.CommandContext(ctx, "nft", "list counter ip mark_connections punched").Output()
	if _, count, _ := strings.Cut(string(listed), "bytes"); err == nil {
		_, err = fmt.Sscan(count, &bytes)
	}
	return bytes, err
}
