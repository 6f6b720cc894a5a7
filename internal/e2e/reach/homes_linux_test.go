package reach

import (
	"fmt"
	"net"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"baton/internal/core/wire"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/rig/hosted"
)

// A street is hosts on one switch, in this test's own namespace, which leads nowhere else.
type street struct {
	*hosted.Network
	t     *testing.T
	hosts int
}

func (s *street) host() *hosted.Host {
	s.hosts++
	h := hosted.NewHost(s.hosts, 100)
	ct.Check(s.t, h.Make(s.t.Context()))
	ct.Check(s.t, hosted.Script(s.t.Context(), fmt.Sprintf(`ip link add %[1]s master street up type veth peer name %[1]s netns %[1]s
		ip -n %[1]s address add %[2]s/16 dev %[1]s; ip -n %[1]s link set %[1]s up`, h.Name, h.Addr)))
	return h
}

// A home is a relay with default settings behind a router.
type home struct {
	*street
	*hosted.Host
	by     hosted.Mapping
	daemon *cluster.Process
	relay  *hosted.Node
}

func (h *home) startMapping() {
	h.daemon = ct.Must(h.StartMapping(h.t.Context(), h.Dir, h.by))(h.t)
}

// restartRouter leaves it with no mapping, no connection and no daemon.
func (h *home) restartRouter() error {
	h.daemon.Kill()
	return h.Forget(h.t.Context())
}

// await waits until the relay says that it is of a kind. A mapped port must take calls.
func (h *home) await(what string, kind wire.ReachKind) {
	began := time.Now()
	for err := h.is(kind); err != nil; err = h.is(kind) {
		if time.Sleep(200 * time.Millisecond); time.Since(began) > stepTimeout {
			router := h.daemon.Stderr()
			h.t.Errorf("%s, %s: %v\n%s\n%s", h.by, what, err, h.relay.LogTail(1<<20), router[max(len(router)-2000, 0):])
			return
		}
	}
	h.t.Logf("%s, %s: %s after %.1f s", h.by, what, kind, time.Since(began).Seconds())
}

func (h *home) is(kind wire.ReachKind) error {
	reach, err := h.Reach(h.t.Context(), h.relay)
	if err != nil || reach.Kind != kind || kind == wire.Mapped && (!strings.HasPrefix(reach.Addr, h.Addr+":") || !strings.HasSuffix(reach.Detail, string(h.by))) {
		return fmt.Errorf("it says %+v (%v), and should be %s at %s", reach, err, kind, h.Addr) //nolint:errorlint // it may be nil
	}
	if !strings.Contains(h.relay.LogTail(1<<20), "reach="+string(kind)) {
		return fmt.Errorf("its log does not say that it is %s", kind)
	}
	if kind != wire.Mapped {
		return nil
	}
	conn, err := (&net.Dialer{Timeout: time.Second}).DialContext(h.t.Context(), "tcp", reach.Addr)
	if err == nil {
		err = conn.Close()
	}
	return err
}

func needPrograms(t *testing.T, programs ...string) {
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
}

func TestRelaysBehindHomeRouters(t *testing.T) {
	needPrograms(t, "miniupnpd", "conntrack", "nft", "nsenter")
	t.Parallel()
	ct.Reserve(t, 13)
	if !hosted.InIsolation(t, "BATON_TEST_BINARY="+ct.Binary(t)) {
		return
	}
	ctx := t.Context()
	s := &street{t: t, Network: &hosted.Network{Config: hosted.Config{Baton: ct.Binary(t), Dir: t.TempDir()}, TimeScale: 60}}
	ct.Check(t, hosted.Prepare(ctx))
	ct.Check(t, hosted.Script(ctx, "ip link add street up type bridge; ip address add 198.18.0.1/16 dev street"))
	records, relays := []*hosted.Host{s.host(), s.host(), s.host(), s.host()}, []*hosted.Host{s.host(), s.host()}
	for range 3 { // five copies need five open ports
		h := s.host()
		h.DiskBytes, relays = 1000, append(relays, h)
	}
	var homes []*home
	for _, by := range []hosted.Mapping{hosted.UPnP, hosted.NATPMP, hosted.PCP} {
		h := &home{street: s, Host: s.host(), by: by}
		ct.Check(t, h.MakeHome(ctx, ""))
		h.startMapping()
		homes, relays = append(homes, h), append(relays, h.Host)
	}
	t.Cleanup(func() {
		ct.Check(t, s.Stop())
		for _, relay := range s.Relays {
			if t.Failed() {
				t.Logf("the log of %s:\n%s", relay.Host.Addr, relay.LogTail(1<<20))
			}
		}
	})
	ct.Check(t, s.Start(ctx, records, relays))
	for i, h := range homes {
		h.relay = s.Relays[5+i]
	}
	everyHome := func(what string, kind wire.ReachKind, change func(*home) error) {
		var group sync.WaitGroup
		for _, h := range homes {
			ct.Check(t, change(h))
			group.Go(func() { h.await(what, kind) })
		}
		if group.Wait(); t.Failed() {
			t.FailNow()
		}
	}

	everyHome("at its start", wire.Mapped, func(*home) error { return nil })
	everyHome("after a restart of the router", wire.Mapped, func(h *home) error {
		defer h.startMapping()
		return h.restartRouter()
	})
	everyHome("at a new address", wire.Mapped, func(h *home) error {
		old := h.Addr
		h.Addr = strings.Replace(old, "198.18.1.", "198.18.2.", 1)
		return hosted.Script(ctx, fmt.Sprintf("ip -n %[1]s address del %[2]s/16 dev %[1]s; ip -n %[1]s address add %[3]s/16 dev %[1]s", h.Name, old, h.Addr))
	})
	everyHome("once the router maps no more", wire.OutboundOnly, (*home).restartRouter)

	// With five copies every relay with room holds every lot.
	sender, recipient := ct.Must(s.Join(ctx, s.host()))(t), ct.Must(s.Join(ctx, s.host()))(t)
	path, manifest := ct.Package(t, 0, 3_000_000, 1)
	sent := ct.Must(sender.Send(ctx, path, recipient.ID, "--copies", "5", "--timeout", stepTimeout.String()))(t)
	held := ct.Must(sender.Custody(ctx, sent.Delivery))(t)
	for _, h := range homes {
		ct.Check(t, ct.Want("lots behind the router", len(h.relay.SignedLots()), held.Lots))
	}
	ct.Receive(t, recipient, sent.Delivery, manifest)

	everyHome("once it maps again", wire.Mapped, func(h *home) error { h.startMapping(); return nil })
}
