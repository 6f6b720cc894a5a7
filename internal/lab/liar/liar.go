// Package liar has nodes and users that break the protocol on purpose, in dev
// clusters. docs/lab.md says what each lie is, and what must hold against it.
//
// A lying node is the real role on a hidden port, behind a front that answers
// at its public address. So its folder stays that of an honest node.
package liar

import (
	"context"
	"log/slog"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
	"baton/internal/lab/front"
	"baton/internal/mech/nodedir"
	"baton/internal/mech/transport"
	"baton/internal/role/recordnode"
	"baton/internal/role/relay"
)

// nodeLies has what each lie mounts in front of a node.
var nodeLies = map[nodedir.Role]map[string]func(*liar){
	nodedir.Relay: {
		"discard": discard, "garble": garble, "trickle": trickle, "hoard": hoard, "boast": boast, "replay": replay,
		"deny": deny, "idle": idle, "pad": pad, "mislead": mislead, "babble": babble,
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
	mux     *http.ServeMux
	callers *front.Callers
	honest  network.Peer // the real role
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
	if err := checkPrivate(node.Network); err != nil {
		return err
	}
	public, err := transport.Listen(ctx, node.Listen)
	if err != nil {
		return err
	}
	defer public.Close()
	if node.Listen, err = front.SpareAddr(ctx); err != nil {
		return err
	}
	l := &liar{Node: node, mux: http.NewServeMux(), callers: front.NewCallers(filepath.Dir(node.Dir))}
	defer l.callers.Close()
	l.honest = network.Peer{ID: node.Key.ID(), Addr: node.Listen}
	mount(l)
	slog.Info("lying", "role", node.Role, "lie", lie)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return front.Serve(ctx, public, node.Key, http.HandlerFunc(l.serve)) })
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

func checkPrivate(net *network.Network) error {
	if net == nil || !net.Private {
		return fault.Usage.Errorf("lies are for private test networks only")
	}
	return nil
}

// serve leaves to the real role whatever the lie has not mounted.
func (l *liar) serve(w http.ResponseWriter, r *http.Request) {
	if _, pattern := l.mux.Handler(r); pattern == "" {
		l.pass(w, r)
		return
	}
	l.mux.ServeHTTP(w, r)
}

func (l *liar) pass(w http.ResponseWriter, r *http.Request) { l.callers.Pass(l.honest, w, r) }

// truth returns what the real role answers to from.
func truth[Request, Reply any](ctx context.Context, l *liar, call wire.Call[Request, Reply], from identity.ID, request Request) (Reply, error) {
	return transport.Do(ctx, l.callers.As(from), l.honest, call, request)
}

// bend has edit change each successful reply to call.
func bend[Request, Reply any](l *liar, call wire.Call[Request, Reply], edit func(from identity.ID, request Request, reply *Reply)) {
	transport.Handle(l.mux, call, func(ctx context.Context, from identity.ID, request Request) (Reply, error) {
		reply, err := truth(ctx, l, call, from, request)
		if err == nil {
			edit(from, request, &reply)
		}
		return reply, err
	})
}

// invent answers call without the real role.
func invent[Request, Reply any](l *liar, call wire.Call[Request, Reply], answer func(from identity.ID, request Request) Reply) {
	transport.Handle(l.mux, call, func(_ context.Context, from identity.ID, request Request) (Reply, error) {
		return answer(from, request), nil
	})
}

// refuse answers every request to path with refusal.
func (l *liar) refuse(path string, refusal *wire.Refusal) {
	l.mux.HandleFunc(path, func(w http.ResponseWriter, _ *http.Request) { transport.Refuse(w, refusal) })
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
