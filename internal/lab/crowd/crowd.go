// Package crowd runs many deliveries at once on many real relays, kills the
// fullest, and measures what a relay costs its volunteer meanwhile.
package crowd

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/lab/cluster"
	"baton/internal/lab/sample"
	"baton/internal/system/progress"
)

const (
	copies = 3
	// patience turns a hang into a failure.
	patience = 15 * time.Minute
)

// A Config is the work to do.
type Config struct {
	Binary     string        `json:"-"`
	Dir        string        `json:"-"` // an empty folder, which the caller removes
	Relays     int           `json:"relays"`
	Deliveries int           `json:"deliveries"` // each has its own sender and recipient
	Bytes      int64         `json:"bytes"`      // of each
	Kill       int           `json:"killed"`
	TimeScale  int           `json:"time_scale"`
	Rest       time.Duration `json:"-"` // for how long idle relays are watched
}

// A Report has the figures of one run.
type Report struct {
	Config
	Phases []cluster.Phase `json:"phases"`
	// MendedSeconds is from the kill until every lot was seen with all its copies again.
	MendedSeconds float64 `json:"mended_seconds"`
}

type parcel struct {
	source, out, delivery string
	sender, recipient     *cluster.User
	want                  sample.Manifest
}

type run struct {
	Report
	cluster  *cluster.Cluster
	parcels  []*parcel
	killedAt time.Time
}

// Run fails unless every recipient gets exactly its package after the kill, the
// record says so, and every lot gets all its copies back. It needs Linux.
func Run(ctx context.Context, config Config, done func(cluster.Phase)) (report Report, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience+4*config.Rest)
	defer cancel()
	r := &run{Report: Report{Config: config}}
	var users []string
	for i := range config.Deliveries {
		users = append(users, fmt.Sprint("sender-", i), fmt.Sprint("recipient-", i))
	}
	r.cluster, err = cluster.Start(ctx, cluster.Options{
		Binary: config.Binary, Dir: filepath.Join(config.Dir, "cluster"), Relays: config.Relays, Users: users, TimeScale: config.TimeScale,
	})
	if err != nil {
		return Report{}, err
	}
	defer func() { err = errors.Join(err, r.cluster.Stop()) }()
	if err := r.write(users); err != nil {
		return Report{}, err
	}
	// The connections of the uploads close within two minutes, while the relays settle.
	rest := func(ctx context.Context) error { return progress.Sleep(ctx, config.Rest) }
	r.Phases, err = cluster.Measure(ctx, r.cluster.Nodes(), done,
		cluster.Step{Name: "idle, empty", Do: rest},
		cluster.Step{Name: "send", Do: r.each(r.send)},
		cluster.Step{Name: "settle", Do: func(ctx context.Context) error { return progress.Sleep(ctx, 2*config.Rest) }},
		cluster.Step{Name: "idle, holding", Do: rest},
		cluster.Step{Name: "kill", Do: r.kill},
		cluster.Step{Name: "receive", Do: r.each(r.receive)},
		cluster.Step{Name: "mend", Do: r.mend},
	)
	return r.Report, err
}

func (r *run) write(users []string) (err error) {
	for i := range r.Deliveries {
		p := &parcel{
			source: filepath.Join(r.Dir, fmt.Sprint("package-", i)), out: filepath.Join(r.Dir, fmt.Sprint("out-", i)),
			sender: r.cluster.User(users[2*i]), recipient: r.cluster.User(users[2*i+1]),
		}
		if err := sample.File(p.source, r.Bytes, uint64(i)); err != nil {
			return err
		}
		if p.want, err = sample.Describe(p.source); err != nil {
			return err
		}
		r.parcels = append(r.parcels, p)
	}
	return nil
}

// each returns a step that does something with all parcels at once.
func (r *run) each(do func(context.Context, *parcel) error) func(context.Context) error {
	return func(ctx context.Context) error {
		group, ctx := errgroup.WithContext(ctx)
		for _, p := range r.parcels {
			group.Go(func() error { return do(ctx, p) })
		}
		return group.Wait()
	}
}

// send has the lots kept after the receipt, so that their repair can be watched.
func (r *run) send(ctx context.Context, p *parcel) error {
	sent, err := p.sender.Send(ctx, p.source, p.recipient.ID, "--keep", "24h")
	p.delivery = sent.Delivery
	return errors.Join(err, os.Remove(p.source))
}

func (r *run) kill(context.Context) error {
	r.killedAt = time.Now()
	for _, relay := range r.cluster.Fullest(r.Kill) {
		if err := relay.Kill(); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) receive(ctx context.Context, p *parcel) error {
	if _, err := p.recipient.Receive(ctx, p.delivery, p.out); err != nil {
		return err
	}
	if err := p.want.Check(filepath.Join(p.out, filepath.Base(p.source))); err != nil {
		return err
	}
	status, err := p.sender.Status(ctx, p.delivery)
	if err == nil && status.State != "delivered" {
		return fmt.Errorf("the record of %s says %s after its recipient was told that it is complete", p.delivery, status.State)
	}
	return errors.Join(err, os.RemoveAll(p.out))
}

// mend first waits on one delivery, since each question calls all its holders.
func (r *run) mend(ctx context.Context) error {
	if err := r.awaitCopies(ctx, r.parcels[0]); err != nil {
		return err
	}
	if err := r.each(r.awaitCopies)(ctx); err != nil {
		return err
	}
	r.MendedSeconds = time.Since(r.killedAt).Seconds()
	if crashed := r.cluster.Crashed(); len(crashed) > 0 {
		return fmt.Errorf("%s ended by itself:\n%s", crashed[0].Name, crashed[0].LogTail(4000))
	}
	return nil
}

func (r *run) awaitCopies(ctx context.Context, p *parcel) error {
	for {
		found, err := p.sender.Custody(ctx, p.delivery)
		if err == nil && found.MinCopies >= copies {
			return nil
		}
		if stopped := progress.Sleep(ctx, max(20*time.Second/time.Duration(r.TimeScale), time.Second)); stopped != nil {
			return errors.Join(fmt.Errorf("a lot of %s still has %d copies: %w", p.delivery, found.MinCopies, stopped), err)
		}
	}
}
