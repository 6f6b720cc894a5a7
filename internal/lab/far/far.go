// Package far times deliveries over long, lossy and broken links on one machine.
// Every process has a network namespace, and this process delays, drops and
// throttles the packets between them. It can time any build of baton.
package far

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/lab/rig/hosted"
	"baton/internal/lab/workload"
)

const (
	recordNodes = 5
	fastMbit    = 1000
	// Nodes send each other large packets, which spares the machine.
	nodeMTU = 9000
)

// volunteerMbit are the links of relays at sites, in turn.
var volunteerMbit = []float64{250, 100, 600, 250, 100, 250, 600, 250, 100, 250}

// Config describes a run.
type Config struct {
	hosted.Config
	Seed                uint64
	Bytes               int64
	Senders, Recipients int    // each sender has recipients of its own
	Source              string // a file to send in place of Bytes of new data
	Copies              int    // or 0
	SendOnly            bool
	Timeout             time.Duration // of one command

	// Each user has a link of its own like this.
	Mbit        float64
	Trip        time.Duration
	LossPercent float64 // each way
	MTU         int
	Cores       int // to which each user is held, or 0

	Queue      time.Duration // of every link
	Congestion string        // of every host

	Relays        int
	RelayMbit     float64 // 0 is 1,000, or at sites a mix of 100, 250 and 600
	Sites         bool
	BrokenPercent float64 // of the relays
	Kill          int     // relays, after the handoff
}

type run struct {
	Config
	network         *hosted.Network
	records, relays []*port
	parcels         []*parcel
}

// Run has all senders send at once, and then all recipients receive. It needs
// network and mount namespaces of its own. A wrong download is an error, and a
// command that fails is a [Transfer] that says so.
func Run(ctx context.Context, config Config) (report Report, err error) {
	r := &run{Config: config, network: &hosted.Network{Config: config.Config, TimeScale: 1}}
	if r.Kill > 0 {
		r.network.TimeScale = workload.TimeScale
	}
	f := &fabric{seed: r.Seed, trips: siteTrips, congestion: r.Congestion}
	f.bundling = r.Mbit > fastMbit && r.LossPercent == 0 && r.BrokenPercent == 0 // a loss would take a whole bundle
	desk := f.plan(place{sound: true}, fastMbit, r.Queue, nodeMTU)
	r.plan(f)
	stop, err := f.start(ctx)
	if err != nil {
		return report, err
	}
	defer stop()
	defer func() { err = errors.Join(err, r.network.Stop()) }()
	r.network.Desk = desk.Host
	if err := r.network.Start(ctx, hostsOf(r.records), hostsOf(r.relays)); err != nil {
		return report, err
	}
	if err := errors.Join(r.keepRoster(ctx), hosted.Each(len(r.parcels), func(i int) error {
		return r.parcels[i].prepare(ctx, r.network, r.Bytes, r.Seed<<16+uint64(i))
	})); err != nil {
		return report, err
	}

	report.Seed = r.Seed
	before := r.stored()
	if report.Sends, err = r.sendAll(ctx); err != nil {
		return report, err
	}
	report.Copies = round(float64(r.stored()-before) / float64(r.Bytes) / float64(r.Senders))
	if r.Kill > 0 {
		report.Repair, err = r.repair(ctx, f)
	}
	if !r.SendOnly && err == nil {
		report.Receives, err = r.receiveAll(ctx)
	}
	return report, errors.Join(err, ctx.Err())
}

func (r *run) plan(f *fabric) {
	sites, links := 1, []float64{fastMbit}
	if r.Sites {
		sites, links = len(siteTrips), volunteerMbit
	}
	if r.RelayMbit > 0 {
		links = []float64{r.RelayMbit}
	}
	for i := range recordNodes {
		r.records = append(r.records, f.plan(place{site: i % sites, sound: true}, fastMbit, r.Queue, nodeMTU))
	}
	broken := int(math.Ceil(float64(r.Relays) * r.BrokenPercent / 100))
	for i, rank := range rand.New(rand.NewPCG(r.Seed, 0)).Perm(r.Relays) {
		r.relays = append(r.relays, f.plan(place{site: i % sites, broken: rank < broken}, links[i%len(links)], r.Queue, nodeMTU))
	}
	for i := range r.Senders {
		p := &parcel{path: filepath.Join(r.Dir, "sources", fmt.Sprint("package-", i))}
		for user := range 1 + r.Recipients {
			p.ports = append(p.ports, f.plan(place{site: (i + user) % sites, trip: r.Trip, loss: r.LossPercent / 100}, r.Mbit, r.Queue, r.MTU))
		}
		for _, user := range p.ports {
			user.Cores = r.Cores
		}
		if r.Source != "" {
			p.path, p.given = r.Source, true
		}
		r.parcels = append(r.parcels, p)
	}
}

func hostsOf(ports []*port) (hosts []*hosted.Host) {
	for _, p := range ports {
		hosts = append(hosts, p.Host)
	}
	return hosts
}

// keepRoster notes which relay is which, for readers of the logs.
func (r *run) keepRoster(ctx context.Context) error {
	if r.Logs == "" {
		return nil
	}
	var text strings.Builder
	for _, p := range r.relays {
		fmt.Fprintf(&text, "%s %s site=%d mbit=%.0f broken=%t\n", p.Name, p.Addr, p.site, p.Mbit, p.broken)
	}
	text.WriteString(r.network.Operate(ctx, "status", "--json").Stdout)
	return os.WriteFile(filepath.Join(r.Logs, "relays.txt"), []byte(text.String()), 0o644)
}

func (r *run) stored() (bytes int64) {
	for _, n := range r.network.Relays {
		bytes += n.DiskBytes()
	}
	return bytes
}

func (r *run) sendAll(ctx context.Context) ([]Transfer, error) {
	var group errgroup.Group
	sends := make([]Transfer, len(r.parcels))
	for i, p := range r.parcels {
		group.Go(func() (err error) {
			args := []string{"send", p.path, "--to", p.recipients(), "--keep", "0", "--verbose"}
			if r.Copies > 0 {
				args = append(args, "--copies", strconv.Itoa(r.Copies))
			}
			sends[i], err = r.time(ctx, p, 0, args...)
			if p.delivery = sends[i].delivery; p.given {
				return err
			}
			return errors.Join(err, os.Remove(p.path))
		})
	}
	return sends, group.Wait()
}

func (r *run) receiveAll(ctx context.Context) ([]Transfer, error) {
	var group errgroup.Group
	sent := slices.DeleteFunc(slices.Clone(r.parcels), func(p *parcel) bool { return p.delivery == "" })
	receives := make([]Transfer, len(sent)*r.Recipients)
	for i := range receives {
		p, user := sent[i/r.Recipients], 1+i%r.Recipients
		out := filepath.Join(r.Dir, "downloads", p.ports[user].Name)
		group.Go(func() (err error) {
			receives[i], err = r.time(ctx, p, user, "receive", p.delivery, "--out", out)
			if err == nil && receives[i].Failure == "" {
				err = p.manifest.Check(filepath.Join(out, filepath.Base(p.path)))
			}
			return errors.Join(err, os.RemoveAll(out))
		})
	}
	return receives, group.Wait()
}

// time runs one user's command.
func (r *run) time(ctx context.Context, p *parcel, user int, args ...string) (Transfer, error) {
	at := p.ports[user]
	wire := &at.received
	if user == 0 {
		wire = &at.sent
	}
	before, usual := wire.Load(), usualRate(wire)
	result, done, failure := within(ctx, p.people[user], r.Timeout, args...)
	t := r.measure(at, result, max(done.SentBytes, done.ReceivedBytes), wire.Load()-before)
	t.Usual = round(usual() * 8 / 1e6 / r.Mbit)
	t.delivery, t.Failure = done.Delivery, failure
	return t, r.network.KeepLog(args[0], at.Host, result.Stderr)
}
