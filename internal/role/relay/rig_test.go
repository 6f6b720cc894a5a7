package relay_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/admission"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/lotkit"
	"baton/internal/lab/kit/memnet"
	"baton/internal/remote/holder"
	"baton/internal/role/registry"
	"baton/internal/role/relay"
	"baton/internal/storage/lotstore"
	"baton/internal/storage/nodedir"
)

var quiet = slog.New(slog.DiscardHandler)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func refused(t *testing.T, what string, code wire.Code, err error) {
	t.Helper()
	if !code.Has(err) {
		t.Errorf("%s: got %v, want a refusal as %s", what, err, code)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never happened: %s", what)
		}
	}
}

// A rig is real relays in this process, and one record node that has a real
// roster and whatever releases the test gives it.
type rig struct {
	*lotkit.World
	t        *testing.T
	registry *registry.Service
	ended    sync.Map // of delivery.ID to statement.Release
	down     atomic.Bool
	silent   atomic.Bool // it hangs up on every call
	asked    atomic.Int64
	promised atomic.Int64
	region   string // of the relays that are added
	newAddr  func() string
}

// everyone is a member, and has joined.
type everyone struct{}

func (everyone) Withdrawn(network.Serial) bool { return false }
func (everyone) Insider(identity.ID) error     { return nil }

func (everyone) Confirm(invite network.Issued) (network.Good, roster.RankKey, error) {
	good, err := invite.Confirm(func(network.Issued) error { return nil })
	return good, roster.RankKey(invite.Serial), err
}

func newRig(t *testing.T, scale int) *rig {
	return startRig(t, scale, "127.0.0.1:0", func() string { return freeAddr(t) })
}

// inFakeTime runs test beside others, on a rig for which no time passes while the disk or the machine stalls.
func inFakeTime(t *testing.T, scale int, test func(*testing.T, *rig)) {
	t.Parallel()
	newAddr := func() string { return memnet.NewHost().Addr(7400) }
	memnet.InFakeTime(t, func(t *testing.T) { test(t, startRig(t, scale, newAddr(), newAddr)) })
}

func startRig(t *testing.T, scale int, recordAddr string, newAddr func() string) *rig {
	r := &rig{World: lotkit.NewWorld(1, scale), t: t, region: "here", newAddr: newAddr}
	listener, err := transport.Listen(t.Context(), recordAddr)
	check(t, err)
	r.Network.Records[0].Addr = listener.Addr().String()
	r.Network.Timers.RelayDown = time.Hour // a starved test process is no outage
	node := &nodedir.Node{Role: nodedir.Record, Dir: t.TempDir(), Key: r.RecordKey, Network: r.Network, Listen: listener.Addr().String()}
	check(t, nodedir.Init(node))
	promised := func(*roster.Roster) admission.Promise { return admission.Promise{Bytes: r.promised.Load()} }
	r.registry = registry.New(registry.Config{Node: node, Client: r.client(r.RecordKey), Log: quiet, Members: everyone{}, Promised: promised})
	mux := http.NewServeMux()
	r.registry.Mount(mux)
	transport.Handle(mux, wire.RecordReleases, r.serveReleases)
	transport.Handle(mux, wire.RecordReaders, func(_ context.Context, _ identity.ID, request wire.ReadersRequest) (wire.ReadersReply, error) {
		return wire.ReadersReply{Readers: make([]record.Readers, len(request.Deliveries)), MostCopies: new(int)}, nil
	})
	handler := http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if r.silent.Load() {
			panic(http.ErrAbortHandler)
		}
		mux.ServeHTTP(w, request)
	})
	server := transport.Server{Key: r.RecordKey, Line: transport.NewLine(0, 0), Handler: handler, MaxConns: 1000, Log: quiet}
	var running sync.WaitGroup
	running.Go(func() { _ = server.Serve(t.Context(), listener) })
	running.Go(func() { _ = r.registry.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return r
}

func (r *rig) serveReleases(_ context.Context, _ identity.ID, request wire.ReleasesRequest) (reply wire.ReleasesReply, err error) {
	defer r.asked.Add(1)
	if r.down.Load() {
		return reply, wire.Unavailable.Refuse("down")
	}
	for _, id := range request.Deliveries {
		if release, ok := r.ended.Load(id); ok {
			reply.Released = append(reply.Released, wire.Ended{Delivery: id, Release: []signed.Message(release.(statement.Release))})
		}
	}
	return reply, nil
}

func (r *rig) client(key *identity.Key) *transport.Client {
	client := transport.NewClient(key, transport.NewLine(0, 0))
	r.t.Cleanup(client.Close)
	return client
}

// A node is one relay, which a test may stop and start again.
type node struct {
	*nodedir.Node
	network.Peer
	rig   *rig
	fs    lotstore.FS
	stop  func()
	ended chan error
}

// add starts a relay on fs, or on a real folder if that is nil.
func (r *rig) add(fs lotstore.FS, adjust ...func(*nodedir.RelaySettings)) *node {
	key, addr := r.NewKey(), r.newAddr()
	invite := network.Invite{Role: network.Relay, Volunteer: key.ID().Short(), Region: r.region}
	r.Fill(invite.Serial[:])
	settings := nodedir.RelaySettings{Addr: addr, Capacity: 1 << 30, Uplink: 1 << 30}
	settings.Member = network.NewToken(r.Network, r.NetworkKey, invite, r.NewKey()).Claim(key.ID())
	for _, change := range adjust {
		change(&settings)
	}
	n := &node{Peer: network.Peer{ID: key.ID(), Addr: addr}, rig: r, fs: fs}
	n.Node = &nodedir.Node{Role: nodedir.Relay, Dir: r.t.TempDir(), Key: key, Network: r.Network, Listen: addr, Relay: settings}
	check(r.t, nodedir.Init(n.Node))
	n.start()
	return n
}

var ports atomic.Int32

// freeAddr stays below the ports that outgoing connections take.
func freeAddr(t *testing.T) string {
	for range 1000 {
		addr := fmt.Sprintf("127.0.0.1:%d", 10000+(firstPort+int(ports.Add(1)))%10000)
		if listener, err := net.Listen("tcp", addr); err == nil {
			check(t, listener.Close())
			return addr
		}
	}
	t.Fatal("no free port")
	return ""
}

var firstPort = int(time.Now().UnixNano() % 10000)

func (n *node) start() {
	t := n.rig.t
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	ready, ended, stopped := make(chan struct{}), make(chan error, 1), make(chan struct{})
	go func() {
		defer close(stopped)
		checkEnded(t, traced(ctx, func(ctx context.Context) {
			ended <- relay.Run(ctx, relay.Config{Node: n.Node, Log: quiet, FS: n.fs, Ready: sync.OnceFunc(func() { close(ready) })})
		}))
	}()
	n.ended, n.stop = ended, func() { cancel(); <-stopped }
	t.Cleanup(n.stop)
	select {
	case <-ready:
	case err := <-ended:
		t.Fatal(err)
	}
	eventually(t, "the relay is on the roster", func() bool { return n.status().Unreachable == "" })
}

func (n *node) status() relay.Status {
	status, err := relay.QueryStatus(n.rig.t.Context(), n.Node)
	check(n.rig.t, err)
	return status
}

func (n *node) lotFile(d *parcel, lot int) string {
	names, err := filepath.Glob(filepath.Join(n.StoreDir, relay.LotsFolder, fmt.Sprintf("%s-%d-*", d.ID, lot)))
	if err != nil || len(names) != 1 {
		n.rig.t.Fatalf("lot %d has the files %q: %v", lot, names, err)
	}
	return names[0]
}

// A parcel is a delivery, and its sender's calls.
type parcel struct {
	*lotkit.Delivery
	rig    *rig
	client *transport.Client
}

func (r *rig) parcel(data, parity, rows, pieceBytes, copies int) *parcel {
	d := r.NewDelivery(lotkit.Shape(data, parity, rows, pieceBytes), copies)
	return &parcel{d, r, r.client(d.Key)}
}

func peers(nodes ...*node) (peers []network.Peer) {
	for _, n := range nodes {
		peers = append(peers, n.Peer)
	}
	return peers
}

func (p *parcel) ask(n *node, audit ...int) (holder.Answer, error) {
	auditor := holder.Auditor{Client: p.client, Network: p.rig.Network, Delivery: p.Admitted}
	return auditor.Ask(p.rig.t.Context(), n.Peer, holder.NewNonce(), audit...)
}

// orderRepair orders as keeper would.
func (p *parcel) orderRepair(keeper, n *node, order wire.RepairOrder) error {
	request := wire.RepairRequest{Grant: p.Grant, Lots: []wire.RepairOrder{order}}
	reply, err := transport.Do(p.rig.t.Context(), p.rig.client(keeper.Key), n.Peer, wire.OrderRepair, request)
	if err == nil && !reply.Accepted.Has(order.Lot) {
		return reply.Refusal
	}
	return err
}
