package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"baton/internal/cli/units"
	"baton/internal/connect/transport"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/remote/chain"
	"baton/internal/remote/follow"
	"baton/internal/role/relay"
	"baton/internal/storage/nodedir"
	"baton/internal/system/disk"
	"baton/internal/system/wait"
)

const (
	sampledRelays  = 8
	leastFreeBytes = 100_000_000
	probeBytes     = 64 << 10
	slowSync       = time.Second
	enoughFlows    = 256 // enough to fill a long, lossy path without BBR
)

// probe finds the step at which connecting to a node fails.
func probe(ctx context.Context, n *network.Network, node network.Peer) error {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	return transport.NewUserClient(identity.NewKey(), new(transport.Line), n).Probe(ctx, node)
}

// checkRecords reports how many record nodes answer. Only if none does, it waits for the result of a [probe] on the
// channel way.
func checkRecords(n *network.Network, survey follow.Survey, way <-chan error) finding {
	n = n.Newest()
	up := 0
	var trouble error
	for _, answer := range survey.Nodes {
		if trouble = cmp.Or(trouble, answer.Err); answer.Err == nil {
			up++
		}
	}
	if up == 0 {
		trouble = cmp.Or(<-way, trouble)
	}
	f := finding{Check: "record nodes", Result: passed, Detail: fmt.Sprintf("%d of %d answer, and a quorum is %d", up, len(n.Records), n.Quorum())}
	if trouble != nil {
		f.Result, f.Detail = warned, f.Detail+"; "+trouble.Error()
	}
	if up < n.Quorum() {
		f.Result, f.Hint = problem, absenceHint(trouble, up)
	}
	return f
}

// absenceHint returns advice for a failed call to a record node. up is the number of record nodes that answer.
func absenceHint(trouble error, up int) string {
	const moved = chain.MovedHint
	switch {
	case errors.Is(trouble, transport.ErrWrongKey):
		return moved
	case errors.Is(trouble, transport.ErrOlder) || errors.Is(trouble, transport.ErrProxyRefused):
		return fault.Hint(trouble)
	case up > 0:
		return "this machine reaches some of them, so tell the network's operator; " + moved
	case notListening(trouble) && fault.Hint(trouble) == "":
		return "nothing listens there, so they are down, or " + moved
	}
	return cmp.Or(fault.Hint(trouble), "check this machine's connection") + "; or " + moved
}

// notListening reports whether a machine answered that its port is closed.
func notListening(err error) bool {
	const onWindows = syscall.Errno(10061)
	return errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, onWindows)
}

func checkClock(survey follow.Survey) finding {
	if warning := follow.ClockWarning(survey.ClockOffset); warning != "" {
		return finding{"clock", warned, warning, "turn on time synchronisation, so that records and logs show the right times"}
	}
	return finding{"clock", passed, "it agrees with the record nodes'", ""}
}

// checkRelays calls a sample of the relays, as a sender or a recipient would.
func checkRelays(ctx context.Context, n *network.Network, key *identity.Key, r *roster.Roster) finding {
	relays := r.Relays()
	if len(relays) == 0 {
		return finding{"relays", problem, "no relay is up", "ask the network's operator"}
	}
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	client := transport.NewUserClient(key, new(transport.Line), n).As(identity.NewKey())
	defer client.Close()
	errs := make([]error, min(len(relays), sampledRelays))
	var group sync.WaitGroup
	for i, pick := range rand.Perm(len(relays))[:len(errs)] {
		group.Go(func() { _, errs[i] = transport.Do(ctx, client, relays[pick].Peer(), wire.DialBack, wire.None{}) })
	}
	group.Wait()
	tried := len(errs)
	errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil })
	f := finding{Check: "relays", Result: passed, Detail: fmt.Sprintf("%d of %d tried answer, out of %d that are up", tried-len(errs), tried, len(relays))}
	if len(errs) > 0 {
		f.Result, f.Detail = warned, f.Detail+"; "+errs[0].Error()
	}
	if 2*len(errs) > tried {
		f.Result, f.Hint = problem, cmp.Or(fault.Hint(errs[0]), "a firewall may block the relays' ports; HTTPS_PROXY names a proxy")
	}
	return f
}

func openPortHint(node *nodedir.Node) string {
	return fmt.Sprintf("let TCP connections in to %s: forward the port in the router, and open it in the firewall", node.Listen)
}

// checkRecordReached asks whether others can call a running record node. Its peers' calls decide that, since a
// router need not let a machine call its own public address.
func checkRecordReached(ctx context.Context, node *nodedir.Node, survey follow.Survey) finding {
	const check = "reachability"
	at := slices.IndexFunc(survey.Nodes, func(a follow.Answer) bool { return a.Peer.ID == node.Key.ID() })
	state, err := provenState(ctx, node)
	if err = cmp.Or(err, checkState(node.Network.Newest(), node.Local(), state)); err != nil || at < 0 { // the fault is in the node, not in the network path
		return finding{"service", problem, cmp.Or(err, errors.New(stageText(wire.Retired))).Error(), "`baton network status` says what to do next"}
	}
	self, hint := survey.Nodes[at], openPortHint(node)
	if _, port, _ := net.SplitHostPort(self.Peer.Addr); !strings.HasSuffix(node.Listen, ":"+port) {
		hint = fmt.Sprintf("its address has another port than it listens on, so run `baton record set --dir %s --addr %s` and restart it; or %s", node.Dir, self.Peer.Addr, hint)
	}
	if state.Unreached {
		return finding{check, problem, errUnreached.Error() + " at " + self.Peer.Addr, hint}
	} else if f, wrong := judgeReach(ctx, node, survey, self.Err, hint); wrong {
		return f
	} else if state.Unproven {
		return finding{check, warned, "it has only just started, and the other record nodes have not called it yet", "run this again in a minute"}
	}
	return finding{check, passed, fmt.Sprintf("it answers at %s, and %d relays have checked in", self.Peer.Addr, len(self.View)), ""}
}

// checkGatewayReached asks whether a running gateway can be called at the address that users are given.
func checkGatewayReached(ctx context.Context, node *nodedir.Node, survey follow.Survey) finding {
	const check = "reachability"
	all := listedIn(node.Network)
	at := slices.IndexFunc(all, func(g listed) bool { return g.ID == node.Key.ID() })
	if at < 0 {
		return finding{check, problem, "the network does not list this gateway", "give its card to the network's operator, for `baton network gateways --add`"}
	}
	own := all[at]
	if own.Addr != "" {
		if f, wrong := judgeReach(ctx, node, survey, probe(ctx, node.Network, own.Peer()), openPortHint(node)); wrong {
			return f
		}
	}
	if own.Web != "" {
		if err := probeAsBrowser(ctx, node.Network, network.Peer{ID: own.ID, Addr: own.Web}); err != nil {
			return finding{check, problem, "this machine can't reach it at " + own.Web + " as a browser would: " + cmp.Or(errors.Unwrap(err), err).Error(),
				"check its certificate and any reverse proxy; behind a router without NAT loopback, run `baton network status` from outside"}
		}
	}
	return finding{check, passed, "it answers at " + strings.Join(slices.DeleteFunc([]string{own.Addr, own.Web}, func(addr string) bool { return addr == "" }), " and "), ""}
}

// checkReachability asks whether others can call a running node.
func checkReachability(ctx context.Context, node *nodedir.Node, survey follow.Survey) finding {
	const check = "reachability"
	if node.Role == nodedir.Record {
		return checkRecordReached(ctx, node, survey)
	}
	if node.Role == nodedir.Gateway {
		return checkGatewayReached(ctx, node, survey)
	}
	status, err := queryRelay(ctx, node)
	if err != nil {
		return failed(check, err)
	}
	if status.Resting != "" {
		return finding{check, passed, "it is resting: " + status.Resting, ""}
	}
	if status.Refused {
		return finding{"invite", problem, status.Unreachable, "ask the network's operator; with a new invite, run `baton relay init` on another folder"}
	}
	if why := status.Unreachable; why != "" {
		return finding{check, problem, why, openPortHint(node)}
	}
	if status.Reach.Kind == wire.OutboundOnly {
		return finding{check, passed, reachText(status.Reach), ""}
	}
	entry, _ := survey.Roster.Get(node.Key.ID())
	return finding{check, passed, "the record nodes call it back at " + cmp.Or(entry.Addr, node.Relay.Addr), ""}
}

// provenState waits until a record node that has just started can tell whether the others' calls arrive.
func provenState(ctx context.Context, node *nodedir.Node) (wire.NodeState, error) {
	const timeout, askEvery = time.Minute, time.Second / 4
	for began := time.Now(); ; {
		state, err := recordState(ctx, node)
		if err != nil || !state.Unproven || time.Since(began) > timeout || wait.Sleep(ctx, askEvery) != nil {
			return state, err
		}
	}
}

func checkStore(ctx context.Context, node *nodedir.Node, running bool) finding {
	check := node.CheckStore
	if node.Role == nodedir.Relay && !running { // a running relay reports on its own store
		check = func() error { return relay.CheckStore(node) }
	}
	if err := node.AskStore(check); err != nil {
		return failed("disk", err)
	}
	if err := disk.CheckInodes(node.DataDir()); err != nil {
		return finding{"disk", problem, err.Error(), "delete other small files there, or use another disk"}
	}
	need := int64(leastFreeBytes)
	if node.Role == nodedir.Relay && running {
		if status, err := queryRelay(ctx, node); err == nil && status.Trouble != "" {
			return finding{"disk", problem, status.Trouble, "the relay takes no new lots until that is mended"}
		} else if err == nil && status.Missing > 0 {
			return finding{"disk", problem, missingText(status), missingHint}
		} else if err == nil {
			need = node.Relay.Capacity - status.Used
		}
	}
	return checkDisk(node.DataDir(), need)
}

// checkDisk writes and syncs a small file in dir, which should have need bytes free.
func checkDisk(dir string, need int64) finding {
	began := time.Now()
	err := disk.Probe(dir, probeBytes)
	took := time.Since(began)
	free, freeErr := disk.Free(dir)
	if err := cmp.Or(err, freeErr); err != nil {
		return finding{"disk", problem, "can't write: " + err.Error(), "check that the disk has room, and is mounted for this user to write to"}
	}
	f := finding{Check: "disk", Result: passed, Detail: fmt.Sprintf("%s free, and a synced write takes %s", units.Size(free), took.Round(time.Millisecond/10))}
	if free < need {
		f.Result, f.Hint = warned, fmt.Sprintf("it may need %s; free some space, or lower a relay's --capacity", units.Size(need))
	} else if took > slowSync {
		f.Result, f.Hint = warned, "the disk is overloaded or failing"
	}
	return f
}

func checkCongestion(ctx context.Context) finding {
	const check = "congestion"
	switch name, err := transport.Congestion(ctx); {
	case err != nil:
		return finding{check, warned, "can't tell: " + err.Error(), ""}
	case name == "":
		return finding{check, passed, "the system's own; only Linux lets a program choose", ""}
	case name != "bbr":
		return finding{check, warned, "connections use " + name + ", which needs many more of them than BBR on a long link with loss",
			`as root: modprobe tcp_bbr && sysctl -w net.ipv4.tcp_allowed_congestion_control="reno cubic bbr"`}
	}
	return finding{check, passed, "connections use BBR", ""}
}

func checkOpenFiles() finding {
	f := finding{Check: "open files", Result: passed, Detail: fmt.Sprintf("the limit allows %d transfers at once", transport.MaxFlows())}
	if transport.MaxFlows() < enoughFlows {
		f.Result, f.Hint = warned, "raise the hard limit (`ulimit -Hn`) to 4096 or more"
	}
	return f
}
