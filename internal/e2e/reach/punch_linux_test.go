package reach

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"baton/internal/core/wire"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/rig/hosted"
	"baton/internal/lab/rig/lines"
)

// punchable reports whether a recipient reaches a relay directly, by their routers.
func punchable(recipient, relay hosted.Router) bool {
	return relay != hosted.RandomPorts && (recipient != hosted.RandomPorts || relay == hosted.FullCone || relay == hosted.NoRouter)
}

// A house is a recipient whose kernel counts the bytes that come from each address.
type house struct {
	*hosted.Host
	user *cluster.User
	out  string
}

// counting leaves out packets that are too short for data.
const counting = `table ip count {
	set sources { type ipv4_addr; flags dynamic; counter; }
	chain input { type filter hook input priority 0; ip length > 100 add @sources { ip saddr }; }
}`

var counted = regexp.MustCompile(`([0-9.]+) counter packets \d+ bytes (\d+)`)

func (h *house) nft(ctx context.Context, command string) cluster.Result {
	return (&cluster.User{Binary: "nft", Prefix: h.Enter()}).Run(ctx, command)
}

// hasReached returns an error unless h has heard directly from every home that it can, and got pieces that way.
func (h *house) hasReached(ctx context.Context, homes []*hosted.Host) (err error) {
	bytes, direct := map[string]int{}, 0
	for _, match := range counted.FindAllStringSubmatch(h.nft(ctx, "list set ip count sources").Stdout, -1) {
		bytes[match[1]], _ = strconv.Atoi(match[2])
	}
	for _, home := range homes {
		if direct += bytes[home.Addr]; punchable(h.Router, home.Router) && bytes[home.Addr] == 0 {
			err = errors.Join(err, fmt.Errorf("the recipient behind %q does not reach the relay behind %q", h.Router, home.Router))
		}
	}
	if direct < 100_000 {
		err = errors.Join(err, fmt.Errorf("the recipient behind %q has got only %d bytes directly", h.Router, direct))
	}
	return err
}

// reach fetches until [house.hasReached], at a rate at which the download outlasts the test's
// patience. It starts anew now and then, since a download of this size tries each relay only once.
func (h *house) reach(ctx context.Context, delivery string, homes []*hosted.Host) (err error) {
	const runs = 4
	for range runs {
		download := h.user.Start(ctx, "receive", delivery, "--out", h.out, "--limit", "100kB")
		err = h.hasReached(ctx, homes)
		for began := time.Now(); err != nil && time.Since(began) < stepTimeout/runs; err = h.hasReached(ctx, homes) {
			time.Sleep(time.Second / 2)
		}
		if download.Kill(); err == nil {
			return nil
		}
		h.out += "-again"
	}
	return err
}

// A recipient behind each kind of router fetches a package that a relay behind each kind holds.
func TestPunchesThroughEveryKindOfRouter(t *testing.T) {
	needPrograms(t, "nft", "nsenter")
	t.Parallel()
	ct.Reserve(t, 25)
	if !hosted.InIsolation(t, "BATON_TEST_BINARY="+ct.Binary(t)) {
		return
	}
	ctx := t.Context()
	paths := &lines.Net{RoundTrips: [][]time.Duration{{10 * time.Millisecond}}, Congestion: "cubic"}
	server := func() *hosted.Host { return paths.Add(lines.Place{}, 400, time.Second, 16000).Host }
	behind := func(router hosted.Router) *hosted.Host {
		h := paths.Add(lines.Place{Trip: 40 * time.Millisecond}, 400, time.Second, 16000).Host
		h.OutboundOnly, h.Router = true, router
		return h
	}
	w := &hosted.Network{Config: hosted.Config{Baton: ct.Binary(t), Dir: t.TempDir()}, TimeScale: 12, Desk: server()}
	records, senderHost := []*hosted.Host{server(), server(), server(), server()}, server()
	var homes []*hosted.Host
	middles := []*hosted.Host{server()} // this one holds all, so no download needs a punch
	var houses []*house
	for _, router := range hosted.Routers() {
		middle := server() // each copy needs an open port, which may hold nothing
		middle.DiskBytes = 1000
		homes, middles, houses = append(homes, behind(router)), append(middles, middle), append(houses, &house{Host: behind(router), out: t.TempDir()})
	}
	paths.Deal()
	unlink := ct.Must(paths.Start(ctx))(t)
	t.Cleanup(func() { ct.Check(t, errors.Join(w.Stop(), unlink())) })
	ct.Check(t, w.Start(ctx, records, slices.Concat(homes, middles)))
	relaysSay := func(state wire.PunchState) {
		for _, relay := range w.Relays[:len(homes)] {
			want := state
			if relay.Host.Router == hosted.RandomPorts {
				want = wire.PunchImpossible
			}
			ct.Eventually(t, stepTimeout, func() error {
				reach, _ := w.Reach(ctx, relay)
				text := (&cluster.User{Binary: w.Baton, Prefix: relay.Host.Enter()}).Run(ctx, "relay", "status", "--dir", relay.Dir).Stdout
				return errors.Join(ct.Want(fmt.Sprintf("punching behind %q", relay.Host.Router), reach.Punching.State, want),
					ct.Want(text+"says so", strings.Contains(text, "Punching  "+string(want)), true))
			})
		}
	}
	relaysSay(wire.PunchUntried)

	var ids []string
	for _, h := range houses {
		h.user = ct.Must(w.Join(ctx, h.Host))(t)
		ids = append(ids, h.user.ID)
		ct.Check(t, h.nft(ctx, counting).Err())
	}
	path, manifest := ct.Package(t, 0, 32_000_000, 1)
	sender := ct.Must(w.Join(ctx, senderHost))(t)
	sent := ct.Must(sender.Send(ctx, path, strings.Join(ids, ","), "--copies", strconv.Itoa(len(homes)+1), "--timeout", stepTimeout.String()))(t)

	ct.Check(t, hosted.Each(len(houses), func(i int) error { return houses[i].reach(ctx, sent.Delivery, homes) }))
	relaysSay(wire.PunchWorks)
	ct.Receive(t, houses[hosted.RandomPorts].user, sent.Delivery, manifest)

	// In this download each hole closes without a word, once it has carried some pieces.
	h := houses[hosted.KeepsPorts]
	for _, home := range homes {
		ct.Check(t, h.nft(ctx, "add rule ip count input ip saddr "+home.Addr+" quota over 300 kbytes drop").Err())
	}
	began := time.Now()
	ct.Receive(t, h.user, sent.Delivery, manifest, "--limit", "4MB")
	t.Logf("with holes that close, 8 s of bytes took %.1f s", time.Since(began).Seconds())
}
