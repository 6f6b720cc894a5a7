package follow

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/epoch"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/memnet"
	"baton/internal/storage/nodedir"
	"baton/internal/system/wait"
)

var quiet = slog.New(slog.DiscardHandler)

// inBackground runs do until the test ends.
func inBackground(t *testing.T, do func(context.Context)) {
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { do(t.Context()) })
}

// serving starts a server on a host of its own.
func serving(t *testing.T, key *identity.Key, mux *http.ServeMux) network.Peer {
	listener, err := transport.Listen(t.Context(), memnet.NewHost().Addr(0))
	if err != nil {
		t.Fatal(err)
	}
	server := transport.Server{Key: key, Line: new(transport.Line), Handler: mux, MaxConns: 1000, Log: quiet}
	inBackground(t, func(ctx context.Context) { _ = server.Serve(ctx, listener) })
	return network.Peer{ID: key.ID(), Addr: listener.Addr().String()}
}

// playedNetwork has five record nodes, whose calls mount serves.
func playedNetwork(t *testing.T, mount func(*network.Network, *identity.Key, *http.ServeMux)) *network.Network {
	net := &network.Network{ID: identity.NewKey().ID(), Faulty: 1, Private: true, TimeScale: 1, Timers: network.DefaultTimers(1)}
	for range 5 {
		key, mux := identity.NewKey(), http.NewServeMux()
		mount(net, key, mux)
		net.Records = append(net.Records, serving(t, key, mux))
	}
	return net
}

func newFollower(t *testing.T, net *network.Network, key *identity.Key) *Follower {
	client := transport.NewClient(key, new(transport.Line))
	t.Cleanup(client.Close)
	return New(Config{
		Node: &nodedir.Node{Key: key, Network: net, StoreDir: t.TempDir()}, Client: client, Log: quiet,
		Report: func() Report { return Report{} }, Notice: func(Notice) {},
	})
}

// watch runs only f's polls and merges.
func watch(t *testing.T, f *Follower) {
	f.following.Store(&f.connections)
	inBackground(t, f.mergeLoop)
	for _, l := range f.connections {
		t.Cleanup(l.end)
		inBackground(t, func(ctx context.Context) { f.watchLoop(ctx, l) })
	}
}

func TestSlowRecordNodesStartNoSearchAtFirst(t *testing.T) {
	for name, fail := range map[string]func(context.Context) error{
		"busy": func(context.Context) error { return wire.Busy.Refuse("too many callers") },
		"late": func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
	} {
		t.Run(name, func(t *testing.T) {
			memnet.InFakeTime(t, func(t *testing.T) {
				var searches atomic.Int64
				net := playedNetwork(t, func(_ *network.Network, _ *identity.Key, mux *http.ServeMux) {
					transport.Handle(mux, wire.Watch, func(ctx context.Context, _ identity.ID, _ wire.WatchRequest) (wire.WatchReply, error) {
						return wire.WatchReply{}, fail(ctx)
					})
					transport.Handle(mux, wire.Epochs, func(context.Context, identity.ID, epoch.Number) (wire.Chain, error) {
						searches.Add(1)
						return wire.Chain{}, nil
					})
				})
				watch(t, newFollower(t, net, identity.NewKey()))
				if time.Sleep(net.Timers.RelayDown); searches.Load() > 0 {
					t.Errorf("%d calls searched for an epoch", searches.Load())
				}
				if time.Sleep(net.Timers.RelayDown); searches.Load() == 0 {
					t.Error("nodes that stay slow can hide a later epoch")
				}
			})
		})
	}
}

func TestOtherCallsToARecordNodeNeedNoHandshake(t *testing.T) {
	for _, rests := range []bool{false, true} {
		memnet.InFakeTime(t, func(t *testing.T) {
			var conns sync.Map
			net := playedNetwork(t, func(_ *network.Network, _ *identity.Key, mux *http.ServeMux) {
				calls := http.NewServeMux()
				transport.ServeEcho(calls)
				transport.Handle(calls, wire.Watch, func(ctx context.Context, _ identity.ID, q wire.WatchRequest) (wire.WatchReply, error) {
					if q.Wait && !rests {
						_ = wait.Sleep(ctx, roster.MaxCheckIn)
					}
					return wire.WatchReply{Interval: roster.MaxCheckIn, Rest: rests && q.Editions}, nil
				})
				mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
					if _, polled := conns.Load(r.RemoteAddr); r.URL.Path == wire.Echo.Path && !polled {
						t.Errorf("with rests %v, a call has a connection of its own", rests)
					}
					conns.Store(r.RemoteAddr, true)
					calls.ServeHTTP(w, r)
				})
			})
			f := newFollower(t, net, identity.NewKey())
			watch(t, f)
			client := f.config.Client.Preferring(f.ClientFor)
			for range 4 {
				time.Sleep(4*time.Minute + 3*time.Second)
				if _, err := transport.Do(t.Context(), client, net.Records[0], wire.Echo, nil); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}
