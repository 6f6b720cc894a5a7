package peak

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/lab/cluster"
	"baton/internal/lab/rig/hosted"
	"baton/internal/lab/sample"
	"baton/internal/system/progress"
)

// mostStretch is where a transfer is killed, and counts as unfinished.
const mostStretch = 4

type run struct {
	*world
	began time.Time

	mu        sync.Mutex
	transfers []Transfer
}

// A parcel is a delivery that is ready to go.
type parcel struct {
	Delivery
	path     string
	manifest sample.Manifest
	from     *hosted.Person
	to       []*hosted.Person
}

// Run plays a workload. It changes the network and the mounts that it runs in, so
// the process needs namespaces of its own. A wrong download is an error.
func Run(ctx context.Context, config hosted.Config, workload Workload) (report Report, err error) {
	r := &run{world: &world{Network: hosted.Network{Config: config, TimeScale: timeScale}}}
	defer func() { err = errors.Join(err, r.Stop()) }()
	if err := r.start(ctx, workload.Relays); err != nil {
		return report, err
	}
	parcels := make([]parcel, len(workload.Deliveries))
	if err := hosted.Each(len(parcels), func(i int) error {
		parcels[i] = parcel{Delivery: workload.Deliveries[i], path: filepath.Join(r.Dir, "sources", fmt.Sprint("package-", i))}
		return r.prepare(ctx, &parcels[i], workload.Seed<<16+uint64(i))
	}); err != nil {
		return report, err
	}

	var all readings
	var metering errgroup.Group
	meterCtx, stopMeter := context.WithCancel(ctx)
	metering.Go(func() (err error) {
		all, err = meter(meterCtx, r.hub.hosts)
		return err
	})
	r.began = time.Now().Add(2 * sampleEvery)
	err = r.play(ctx, parcels, workload.Leaves)
	_ = progress.Sleep(ctx, 2*sampleEvery) // for a last reading
	stopMeter()
	if err := errors.Join(err, metering.Wait(), ctx.Err()); err != nil {
		return report, err
	}
	return r.report(workload, all), nil
}

func (r *run) prepare(ctx context.Context, p *parcel, seed uint64) (err error) {
	if p.from, err = r.join(ctx, p.Sender.Link); err != nil {
		return err
	}
	for _, trip := range p.Recipients {
		recipient, err := r.join(ctx, trip.Link)
		if err != nil {
			return err
		}
		p.to = append(p.to, recipient)
	}
	if err := sample.File(p.path, p.Bytes, seed); err != nil {
		return err
	}
	p.manifest, err = sample.Describe(p.path)
	return err
}

func (r *run) play(ctx context.Context, parcels []parcel, leaves []Leave) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, leave := range leaves {
		group.Go(func() error {
			if err := r.await(ctx, leave.At); err != nil {
				return err
			}
			return r.leave(r.relays[leave.Relay], leave.Freezes)
		})
	}
	for _, p := range parcels {
		group.Go(func() error { return r.deliver(ctx, p) })
	}
	return group.Wait()
}

func (r *run) await(ctx context.Context, at time.Duration) error {
	return progress.Sleep(ctx, time.Until(r.began.Add(at)))
}

func (r *run) deliver(ctx context.Context, p parcel) error {
	var ids []string
	flags := []string{"--keep", "0"} // the relays have room for the live deliveries only
	for _, recipient := range p.to {
		ids = append(ids, recipient.ID)
	}
	if r.Logs != "" {
		flags = append(flags, "--verbose")
	}
	sent, err := r.travel(ctx, Sender, p.Sender, p.from, p.Bytes, func(ctx context.Context) (cluster.Transfer, error) {
		return p.from.Send(ctx, p.path, strings.Join(ids, ","), flags...)
	})
	if err := errors.Join(err, os.Remove(p.path)); err != nil || sent.Delivery == "" {
		return err
	}
	var group errgroup.Group
	for i, recipient := range p.to {
		group.Go(func() error {
			out := filepath.Join(r.Dir, "downloads", recipient.Host.Name)
			got, err := r.travel(ctx, Recipient, p.Recipients[i], recipient, p.Bytes, func(ctx context.Context) (cluster.Transfer, error) {
				return recipient.Receive(ctx, sent.Delivery, out)
			})
			if err == nil && got.Delivery != "" {
				err = p.manifest.Check(filepath.Join(out, filepath.Base(p.path)))
			}
			return errors.Join(err, os.RemoveAll(out))
		})
	}
	return group.Wait()
}

// travel times one command. If it is killed for taking too long, its result is empty.
func (r *run) travel(ctx context.Context, role Role, trip Trip, who *hosted.Person, bytes int64,
	command func(context.Context) (cluster.Transfer, error),
) (cluster.Transfer, error) {
	if err := r.await(ctx, trip.At); err != nil {
		return cluster.Transfer{}, err
	}
	needs := trip.Link.needs(bytes)
	ctx, cancel := context.WithTimeout(ctx, mostStretch*needs)
	defer cancel()
	var striking errgroup.Group
	if trip.Struck {
		striking.Go(func() error { return r.strike(ctx, needs/2) })
	}
	start := time.Now()
	done, err := command(ctx)
	unfinished := err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded)
	if unfinished {
		err = nil
	}
	err = errors.Join(err, striking.Wait(), r.KeepLog(string(role), who.Host, done.Run.Stderr))
	r.mu.Lock()
	defer r.mu.Unlock()
	r.transfers = append(r.transfers, Transfer{
		Role: role, Host: who.Host.Name, Link: trip.Link, Bytes: bytes, Unfinished: unfinished,
		At: round(start.Sub(r.began).Seconds()), Stretch: round(done.Run.Wall.Seconds() / needs.Seconds()),
		Moved: round(float64(max(done.SentBytes, done.ReceivedBytes)) / float64(bytes)),
		start: start, end: start.Add(done.Run.Wall), peakBytes: done.Run.PeakBytes,
	})
	return done, err
}

func (r *run) strike(ctx context.Context, after time.Duration) error {
	if err := progress.Sleep(ctx, after); err != nil {
		return err
	}
	r.mu.Lock()
	live := slices.DeleteFunc(slices.Clone(r.relays), func(n *node) bool { return n.left })
	r.mu.Unlock()
	held := map[*node]int64{}
	for _, n := range live {
		held[n] = n.DiskBytes()
	}
	slices.SortFunc(live, func(a, b *node) int { return cmp.Compare(held[b], held[a]) })
	return errors.Join(r.leave(live[0], true), r.leave(live[1], false))
}

func (r *run) leave(n *node, freezes bool) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if n.left = true; freezes {
		return n.Signal(cluster.Pause)
	}
	return n.Signal(os.Kill)
}
