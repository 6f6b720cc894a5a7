package punch

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/share"
	"baton/internal/core/wire"
)

var goodTicket = identity.Signature{1}

func admitTicket(_ context.Context, _ identity.ID, request wire.PunchRequest) (share.Account, error) {
	if request.Ticket != goodTicket {
		return share.Account{}, wire.Forbidden.Refuse("no ticket")
	}
	return share.Sender(identity.ID(request.Delivery)), nil
}

// A dryRelay notes its punches, and sends no packet.
type dryRelay struct {
	*Answerer
	holes   []transport.Hole
	outcome error
}

func newDryRelay() *dryRelay {
	r := new(dryRelay)
	r.Answerer = NewAnswerer(Config{Network: new(network.Network), Admit: admitTicket, Punch: func(_ context.Context, hole transport.Hole, _ wire.CallbackRequest, _ bool) error {
		r.holes = append(r.holes, hole)
		return r.outcome
	}})
	r.SetOutside(transport.Outside{IP: netip.MustParseAddr("11.0.0.1"), Steady: true})
	return r
}

func requestFrom(ip string) wire.PunchRequest {
	return wire.PunchRequest{Ticket: goodTicket, IP: netip.MustParseAddr(ip).As16(), Steady: true}
}

// callback gets a permit and uses it so many times. It returns how many punches came of that.
func (r *dryRelay) callback(t *testing.T, request wire.PunchRequest, middle string, times int) int {
	before := len(r.holes)
	given, _ := r.Serve(t.Context(), identity.ID{}, request)
	callback := wire.CallbackRequest{Caller: identity.ID(given.Permit)}
	for range times {
		if grant, ok := r.Granted(callback); ok {
			_ = r.Answer(t.Context(), middle, callback, grant)
		}
	}
	return len(r.holes) - before
}

func TestARelayPunchesOnlyForATicketAndTowardAPublicAddress(t *testing.T) {
	r, good := newDryRelay(), requestFrom("11.0.0.2")
	if r.callback(t, good, "middle", 1) != 1 || r.holes[0] != (transport.Hole{Middle: "middle", IP: netip.MustParseAddr("11.0.0.2")}) {
		t.Fatalf("a good request brings the punches %v", r.holes)
	}
	if r.callback(t, wire.PunchRequest{IP: good.IP, Steady: true}, "middle", 1) != 0 {
		t.Error("it punches without a ticket")
	}
	for _, ip := range []string{"127.0.0.1", "192.168.1.1", "::ffff:10.0.0.1", "100.64.0.1", "169.254.0.1", "224.0.0.1", "0.0.0.0", "::", "fd00::1"} {
		if r.callback(t, requestFrom(ip), "middle", 1) != 0 {
			t.Errorf("a relay of a public network punches toward %s", ip)
		}
	}
	if r.config.Network.Private = true; r.callback(t, requestFrom("192.168.1.1"), "middle", 1) != 1 {
		t.Error("a relay of a private network does not punch toward a private address")
	}
}

func TestAPermitEndsWithTheRightToFetch(t *testing.T) {
	r := newDryRelay()
	given, _ := r.Serve(t.Context(), identity.ID{}, requestFrom("11.0.0.2"))
	callback := wire.CallbackRequest{Caller: identity.ID(given.Permit)}
	grant, granted := r.Granted(callback)
	r.config.Admit = func(context.Context, identity.ID, wire.PunchRequest) (share.Account, error) {
		return share.Account{}, wire.Forbidden.Refuse("revoked")
	}
	if err := r.Answer(t.Context(), "middle", callback, grant); !granted || !wire.Forbidden.Has(err) || len(r.holes) > 0 {
		t.Errorf("after a revocation it punches %v: %v", r.holes, err)
	}
}

func TestPunchesComeAtABoundedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, request := newDryRelay(), requestFrom("11.0.0.2")
		burst := r.callback(t, request, "liar", 1000)
		time.Sleep(time.Second)
		if later := r.callback(t, request, "liar", 1000); burst != 2*addressRate || later != addressRate {
			t.Errorf("one address gets %d punches at once, and %d a second later", burst, later)
		}
		if r.callback(t, request, "honest", 1) != 1 {
			t.Error("one middle relay has used up the punches through another")
		}
		spread := 0
		for i := range 200 {
			request.IP[15] = byte(i + 3)
			spread += r.callback(t, request, "third", 10)
		}
		if spread != 2*senderRate {
			t.Errorf("one sender's recipients get %d punches at once", spread)
		}
		if request.Delivery[0]++; r.callback(t, request, "third", 1) != 1 {
			t.Error("one sender has used up the punches of another")
		}
	})
}

func TestARelaySaysWhetherPunchingWorks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newDryRelay()
		for _, step := range []struct {
			outcome error
			times   int
			want    wire.PunchStatus
		}{
			{transport.ErrElsewhere, 1, wire.PunchStatus{State: wire.PunchUntried}},
			{transport.ErrNoCrossing, 1, wire.PunchStatus{State: wire.PunchFails, Tried: 1}},
			{nil, 1, wire.PunchStatus{State: wire.PunchWorks, Tried: 2, Worked: 1}},
			{transport.ErrNoCrossing, failingAfter - 1, wire.PunchStatus{State: wire.PunchWorks, Tried: 1 + failingAfter, Worked: 1}},
			{transport.ErrNoCrossing, 1, wire.PunchStatus{State: wire.PunchFails, Tried: 2 + failingAfter, Worked: 1}},
		} {
			r.outcome = step.outcome
			for range step.times {
				time.Sleep(time.Second)
				r.callback(t, requestFrom("11.0.0.2"), "middle", 1)
			}
			if got := r.Status(); got != step.want {
				t.Errorf("after %d times %v it says %+v, want %+v", step.times, step.outcome, got, step.want)
			}
		}
		for outside, want := range map[transport.Outside]wire.PunchState{{}: wire.PunchUnknown, {IP: r.outside.IP}: wire.PunchImpossible} {
			r.SetOutside(outside)
			if punches := r.callback(t, requestFrom("11.0.0.2"), "middle", 1); r.Status().State != want || punches > 0 {
				t.Errorf("seen as %+v, it says %s and punches %d times", outside, r.Status().State, punches)
			}
		}
	})
}

// serve runs a relay on loopback that greets each stream. It returns its address.
func serve(t *testing.T, key *identity.Key, rendezvous *transport.Rendezvous, mux *http.ServeMux) string {
	listener, err := transport.Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := transport.Server{Key: key, Line: new(transport.Line), Handler: mux, MaxConns: 64, Rendezvous: rendezvous, Log: slog.Default()}
	server.Streams = func(stream *transport.Stream) { _ = stream.Write([]byte("hello")) }
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(t.Context(), listener) })
	t.Cleanup(serving.Wait)
	return listener.Addr().String()
}

func newRendezvous() (*identity.Key, *transport.Rendezvous) {
	key := identity.NewKey()
	return key, transport.NewRendezvous(key.ID(), transport.NewLocalClient(key), 1e9)
}

// A hiddenRelay is attached to three middle relays, all on loopback.
type hiddenRelay struct {
	network.Peer
	net        network.Network
	rendezvous *transport.Rendezvous
	answerer   atomic.Pointer[Answerer]
}

// restart forgets all permits.
func (r *hiddenRelay) restart(ip string) {
	a := NewAnswerer(Config{Network: &r.net, Admit: admitTicket, Punch: r.rendezvous.AnswerPunch, Listens: true})
	a.SetOutside(transport.Outside{IP: netip.MustParseAddr(ip), Steady: true})
	r.answerer.Store(a)
}

func newHiddenRelay(t *testing.T) *hiddenRelay {
	for _, name := range []string{"HTTPS_PROXY", "https_proxy", "NO_PROXY", "no_proxy"} {
		t.Setenv(name, "")
	}
	key, rendezvous := newRendezvous()
	r, mux, ctx := &hiddenRelay{rendezvous: rendezvous}, http.NewServeMux(), t.Context()
	r.net.Private = true
	r.restart("127.0.0.1")
	transport.Handle(mux, wire.Punch, func(ctx context.Context, from identity.ID, request wire.PunchRequest) (wire.PunchReply, error) {
		return r.answerer.Load().Serve(ctx, from, request)
	})
	serve(t, key, rendezvous, mux)
	var addrs []string
	for range 3 {
		middleKey, middle := newRendezvous()
		var addr atomic.Pointer[string]
		middle.RequestCallback = func(_ identity.ID, callback wire.CallbackRequest, _ netip.Prefix) bool {
			go func() {
				if grant, ok := r.answerer.Load().Granted(callback); ok {
					_ = r.answerer.Load().Answer(ctx, *addr.Load(), callback, grant)
				} else if callback.Caller == middleKey.ID() {
					_ = rendezvous.Answer(ctx, *addr.Load(), callback)
				}
			}()
			return true
		}
		addr.Store(new(serve(t, middleKey, middle, http.NewServeMux())))
		addrs = append(addrs, network.Via(*addr.Load()))
	}
	r.Peer = network.Peer{ID: key.ID(), Addr: strings.Join(addrs, ",")}
	return r
}

func (r *hiddenRelay) caller() *Caller {
	return NewCaller(&r.net, transport.NewClient(identity.NewKey(), new(transport.Line)), delivery.ID{}, goodTicket)
}

func TestAPunchedStreamPassesNoMiddleRelayAlsoAfterARestart(t *testing.T) {
	relay := newHiddenRelay(t)
	caller := relay.caller()
	for range 2 {
		stream, err := caller.Dial(t.Context(), relay.Peer)
		if err != nil {
			t.Fatal(err)
		}
		got, _ := io.ReadAll(stream)
		if other := stream.RemoteAddr().String(); string(got) != "hello" || strings.Contains(relay.Addr, other) {
			t.Errorf("%s says %q, and the relay is %s", other, got, relay.Addr)
		}
		stream.Close()
		relay.restart("127.0.0.1")
	}
}

func TestARecipientDialsOnlyWhereTheRelayAndItsMiddleRelayAgree(t *testing.T) {
	relay := newHiddenRelay(t)
	relay.restart("127.0.0.2")
	if _, err := relay.caller().Dial(t.Context(), relay.Peer); !errors.Is(err, transport.ErrElsewhere) {
		t.Errorf("the dial ends with %v", err)
	}
}

func TestARecipientInAPublicNetworkDialsNoPrivateAddress(t *testing.T) {
	relay := newHiddenRelay(t)
	caller := relay.caller()
	caller.net = new(network.Network)
	if _, err := caller.Dial(t.Context(), relay.Peer); err == nil || !strings.Contains(err.Error(), "private or loopback") {
		t.Errorf("the dial ends with %v", err)
	}
}

func TestBehindAProxyNothingIsTried(t *testing.T) {
	relay := newHiddenRelay(t)
	t.Setenv("HTTPS_PROXY", middlesOf(relay.Peer)[0])
	caller := relay.caller()
	if _, err := caller.Dial(t.Context(), relay.Peer); err == nil || caller.client.Line().Sent() > 0 {
		t.Errorf("the dial sends %d bytes, and ends with %v", caller.client.Line().Sent(), err)
	}
}
