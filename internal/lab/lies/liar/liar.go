// Package liar has nodes and users that break the protocol on purpose, in dev
// clusters. journal/lying-nodes.md says what each lie is, and what must hold against it.
//
// A lying node is the real role on a hidden port, behind a front that answers
// at its public address. So its folder stays that of an honest node.
package liar

import (
	"context"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
	"baton/internal/lab/lies/front"
	"baton/internal/role/recordnode"
	"baton/internal/role/relay"
	"baton/internal/storage/nodedir"
)

// nodeLies has what each lie mounts in front of a node.
var nodeLies = map[nodedir.Role]map[string]func(*liar){
	nodedir.Relay: {
		"discard": discard, "garble": garble, "trickle": trickle, "hoard": hoard, "boast": boast, "replay": replay,
		"deny": deny, "idle": idle, "pad": pad, "mislead": mislead, "feign": feign, "babble": babble,
		"gulp": gulp, "spoil": spoil, "shirk": shirk, "nibble": nibble, "antique": antique,
		"strand": strand, "meddle": meddle, "smudge": smudge,
	},
	nodedir.Record: {"stale": stale, "withhold": withhold, "two-faced": twoFaced, "babble": babble},
}

// Lies returns the lies that a node of role can tell, in order.
func Lies(role nodedir.Role) []string { return slices.Sorted(maps.Keys(nodeLies[role])) }

// Command returns the command line that runs the node in dir as a liar, given
// the batonlab program.
func Command(batonlab, dir, lie string) []string {
	return []string{batonlab, "lie", "node", lie, "--dir", dir}
}

// A liar is the front of one node.
type liar struct {
	*nodedir.Node
	front *front.Front
	actor *front.Actor // the node's own voice
}

// Run is the node in dir, which must be in a dev cluster's folder, telling lie
// until ctx ends.
func Run(ctx context.Context, dir, lie string) error {
	node, err := nodedir.Open(dir)
	if err != nil {
		return err
	}
	defer node.Close()
	mount, err := choose(nodeLies[node.Role], lie)
	if err != nil {
		return err
	}
	actor, err := front.NewActor(node.Key, node.Network, node.Relay.Member)
	if err != nil {
		return err
	}
	defer actor.Close()
	callers := front.NewCallers(filepath.Dir(node.Dir))
	defer callers.Close()
	l := &liar{Node: node, actor: actor}
	if l.front, err = front.Listen(ctx, callers, node.Key, node.Listen); err != nil {
		return err
	}
	node.Listen = l.front.Node.Addr
	mount(l)
	slog.Info("lying", "role", node.Role, "lie", lie)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return l.front.Serve(ctx) })
	group.Go(func() error {
		if node.Role == nodedir.Relay {
			return relay.Run(ctx, relay.Config{Node: node, Log: slog.Default()})
		}
		return recordnode.Run(ctx, recordnode.Config{Node: node, Log: slog.Default()})
	})
	return group.Wait()
}

func choose[T any](lies map[string]T, name string) (T, error) {
	lie, known := lies[name]
	if !known {
		return lie, fault.Usage.Errorf("%q is none of %s", name, strings.Join(slices.Sorted(maps.Keys(lies)), ", "))
	}
	return lie, nil
}

// bend has edit change each successful reply to call.
func bend[Request, Reply any](l *liar, call wire.Call[Request, Reply], edit func(from identity.ID, request Request, reply *Reply)) {
	front.Handle(l.front, call, func(ctx context.Context, from identity.ID, request Request) (Reply, error) {
		reply, err := front.Truth(ctx, l.front, call, from, request)
		if err == nil {
			edit(from, request, &reply)
		}
		return reply, err
	})
}

// invent answers call without the real role.
func invent[Request, Reply any](l *liar, call wire.Call[Request, Reply], answer func(from identity.ID, request Request) Reply) {
	front.Handle(l.front, call, func(_ context.Context, from identity.ID, request Request) (Reply, error) {
		return answer(from, request), nil
	})
}

func sign[T signed.Body](l *liar, body T) signed.Message {
	return signed.Sign(l.Key, l.Network.ID, body)
}

// A memory keeps the first value that it is given for each key.
type memory[K comparable, V any] struct{ values sync.Map }

func (m *memory[K, V]) first(key K, value V) V {
	kept, _ := m.values.LoadOrStore(key, value)
	return kept.(V)
}

func (m *memory[K, V]) recall(key K) (value V, known bool) {
	kept, known := m.values.Load(key)
	value, _ = kept.(V)
	return value, known
}
