package dev

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/cli/operate"
	"baton/internal/connect/transport"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/remote/follow"
	"baton/internal/role/authority"
	"baton/internal/role/relay"
	"baton/internal/storage/nodedir"
	"baton/internal/system/wait"
)

const (
	readyTimeout = 3 * time.Minute
	askTimeout   = 2 * time.Second // so that a frozen record node holds nothing up for long
	pollEvery    = 10 * time.Millisecond
	logTailBytes = 1000
)

// launch starts nodes, which are part of c.Nodes, and page unless that is nil. It waits until they are ready,
// and calls finish. If any of that fails, it kills them.
func (c *Cluster) launch(ctx context.Context, dir string, nodes []Node, page *Node, finish func(context.Context, *authority.Authority) error) (err error) {
	operator, err := authority.Open(dir)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var started []*os.Process
	defer func() {
		for _, process := range started {
			if err != nil {
				_ = process.Kill() // it may have exited
			}
		}
	}()
	for i := range nodes {
		if runner := runnerOf(ctx); runner != nil {
			if err := runner.Start(nodes[i].Dir, nodes[i].Addr, nodes[i].Command); err != nil {
				return err
			}
			continue
		}
		process, err := start(nodes[i], nodes[i].Dir, cancel)
		if err != nil {
			return err
		}
		started, nodes[i].PID = append(started, process), process.Pid
	}
	if page != nil {
		process, err := start(*page, "", cancel) // the working folder may be in the source, from which the page is built
		if err != nil {
			return err
		}
		started, page.PID, nodes = append(started, process), process.Pid, append(slices.Clip(nodes), *page)
	}
	if err := c.save(dir); err != nil {
		return err
	}
	if err := awaitReady(ctx, operator, nodes); err != nil {
		return err
	}
	if err := finish(ctx, operator); err != nil {
		return errors.Join(err, context.Cause(ctx))
	}
	return c.save(dir)
}

// start runs a node in a session of its own, with none of the caller's files.
func start(node Node, workDir string, exited func(error)) (*os.Process, error) {
	logPath := filepath.Join(node.Dir, LogFile)
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, fault.Local.Wrap(err)
	}
	defer log.Close()
	cmd := exec.Command(node.Command[0], node.Command[1:]...) //nolint:noctx // the node outlives the call
	cmd.Stdout, cmd.Stderr, cmd.Dir, cmd.SysProcAttr = log, log, workDir, detached()
	if err := cmd.Start(); err != nil {
		return nil, fmt.Errorf("start %s: %w", node.Name, err)
	}
	go func() {
		_ = cmd.Wait()
		said, _ := os.ReadFile(logPath)
		exited(fmt.Errorf("%s ended (%s); its log ends:\n%s", node.Name, cmd.ProcessState,
			strings.TrimSpace(string(said[max(len(said)-logTailBytes, 0):]))))
	}()
	return cmd.Process, nil
}

// until repeats try until it succeeds, for readyTimeout at most.
func until(ctx context.Context, try func(context.Context) error) error {
	deadline := time.Now().Add(readyTimeout)
	for pause := pollEvery; ; pause += pause / 8 {
		call, cancel := context.WithTimeout(ctx, askTimeout)
		err := try(call)
		cancel()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fault.Later.Errorf("the cluster is not ready after %s: %w", readyTimeout, err)
		}
		if err := wait.Sleep(ctx, min(pause, time.Second)); err != nil {
			return err
		}
	}
}

func awaitReady(ctx context.Context, operator *authority.Authority, nodes []Node) error {
	client := transport.NewClient(operator.Key, new(transport.Line))
	defer client.Close()
	boots := make([]roster.Boot, len(nodes))
	var group errgroup.Group
	group.SetLimit(initsAtOnce)
	for i, node := range nodes {
		group.Go(func() error {
			return until(ctx, func(ctx context.Context) (err error) {
				if node.Role == nodedir.Record {
					return operate.RecordReady(ctx, client, node.Peer())
				}
				if node.Role == nodedir.Gateway {
					return gatewayReady(ctx, client, node)
				}
				boots[i], err = transport.Do(ctx, client, node.Peer(), wire.DialBack, wire.None{})
				if err != nil && isResting(ctx, node) {
					return nil
				}
				return err
			})
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return until(ctx, func(ctx context.Context) error {
		survey, err := follow.AskAll(ctx, operator.Network, client)
		if noQuorumToJoin(operator.Network, survey, nodes) {
			return nil
		} else if err != nil {
			return err
		}
		return allListed(survey, nodes, boots, func(at network.Peer, relay Node) bool {
			return isResting(ctx, relay) || isRefused(ctx, client, at, relay)
		})
	})
}

// isResting reports whether a relay is off the network for its hours or its monthly limit.
func isResting(ctx context.Context, node Node) bool {
	opened, err := nodedir.Inspect(node.Dir)
	if err != nil {
		return false
	}
	status, err := relay.QueryStatus(ctx, opened)
	return err == nil && status.Resting != ""
}

// isRefused reports whether a record node will never list a relay, as after the withdrawal of its invite.
func isRefused(ctx context.Context, client *transport.Client, at network.Peer, relay Node) bool {
	node, err := nodedir.Inspect(relay.Dir)
	if err != nil {
		return false
	}
	invite, err := node.Relay.Member.Check(node.Network, relay.ID, network.Relay)
	if err == nil {
		_, err = transport.Do(ctx, client, at, wire.RecordRelayInvite, invite)
	}
	return wire.Conflict.Has(err)
}

// noQuorumToJoin reports whether nodes are relays that can't join because too many record nodes are down. Such relays
// may still be added, and join once the record nodes are back.
func noQuorumToJoin(n *network.Network, survey follow.Survey, nodes []Node) bool {
	down := slices.DeleteFunc(slices.Clone(survey.Nodes), func(a follow.Answer) bool { return a.Err == nil || errors.Is(a.Err, context.DeadlineExceeded) })
	return nodes[0].Role == nodedir.Relay && len(n.Records)-len(down) < n.Quorum()
}

// allListed returns an error if a record node does not list one of the relays in nodes under its present boot, unless
// that relay is resting or is refused for good. A record node that does not answer is an error only if it is in
// nodes.
func allListed(survey follow.Survey, nodes []Node, boots []roster.Boot, refused func(network.Peer, Node) bool) error {
	for _, answer := range survey.Nodes {
		if answer.Err != nil {
			if among(nodes, answer.Peer.ID) {
				return answer.Err
			}
			continue
		}
		for i, node := range nodes {
			if node.Role == nodedir.Relay && answer.View[node.ID].Boot != boots[i] && !refused(answer.Peer, node) {
				return fmt.Errorf("the record node at %s does not list %s", answer.Peer.Addr, node.Name)
			}
		}
	}
	return nil
}

func among(nodes []Node, id identity.ID) bool {
	return slices.ContainsFunc(nodes, func(n Node) bool { return n.ID == id })
}
