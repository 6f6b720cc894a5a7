// Package bench times deliveries of new random data on a fresh cluster, and
// checks what arrives.
package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"baton/internal/lab/cluster"
	"baton/internal/lab/sample"
)

// patience turns a hang into a failure.
const patience = "2m"

// A Config is the work to time.
type Config struct {
	Binary     string `json:"-"`
	Dir        string `json:"-"` // an empty folder, which the caller removes
	Bytes      int64  `json:"bytes"`
	Files      int    `json:"files"` // 1 sends a file, and more a folder
	Relays     int    `json:"relays"`
	Deliveries int    `json:"deliveries"` // each of Bytes, with its own users, at the same time
	Recipients int    `json:"recipients"` // they fetch at the same time
	Limit      int64  `json:"limit"`      // each client's, in bytes a second; 0 is none
	Kill       int    `json:"killed"`     // of the fullest relays, between handoff and fetch
	Seed       uint64 `json:"seed"`
}

// A Report has the figures of one run. Those of senders and recipients are of the worst one.
type Report struct {
	Config
	HandoffSeconds float64 `json:"handoff_seconds"`
	FetchSeconds   float64 `json:"fetch_seconds"`
	SentBytes      int64   `json:"sent_bytes"`
	ReceivedBytes  int64   `json:"received_bytes"`
	StoredBytes    int64   `json:"stored_bytes"` // on all relays, at the handoff

	Sender      Cost `json:"sender"`
	Recipient   Cost `json:"recipient"`
	RelayCost   Cost `json:"relay"`
	RecordsCost Cost `json:"record_node"`
}

// A Cost is what processes used: the CPU time of all, and the memory of the largest.
type Cost struct {
	CPUSeconds float64 `json:"cpu_seconds"`
	PeakBytes  int64   `json:"peak_bytes"`
}

func (c *Cost) add(usage cluster.Usage) {
	c.CPUSeconds += usage.CPU.Seconds()
	c.PeakBytes = max(c.PeakBytes, usage.PeakBytes)
}

// raise makes c the worse of itself and usage.
func (c *Cost) raise(usage cluster.Usage) {
	*c = Cost{max(c.CPUSeconds, usage.CPU.Seconds()), max(c.PeakBytes, usage.PeakBytes)}
}

type run struct {
	Report
	cluster *cluster.Cluster
	jobs    []*job
}

// A job is one delivery, with users of its own.
type job struct {
	sender     string
	recipients []string
	source     string
	want       sample.Manifest
	sent       cluster.Transfer
}

// Run fails unless every recipient gets exactly the package and the record says
// so. Starting the nodes, and making and checking the data, are not timed.
func Run(ctx context.Context, config Config, say func(step string)) (report Report, err error) {
	r := &run{Report: Report{Config: config}}
	var users []string
	for d := range config.Deliveries {
		j := &job{sender: fmt.Sprint("sender-", d), source: filepath.Join(config.Dir, fmt.Sprint("package-", d))}
		for i := range config.Recipients {
			j.recipients = append(j.recipients, fmt.Sprintf("recipient-%d-%d", d, i))
		}
		r.jobs, users = append(r.jobs, j), append(append(users, j.sender), j.recipients...)
	}
	say("starting the cluster")
	r.cluster, err = cluster.Start(ctx, cluster.Options{
		Binary: config.Binary, Dir: filepath.Join(config.Dir, "cluster"), Relays: config.Relays,
		Users: users, Capacity: 4*config.Bytes*int64(config.Deliveries) + 10e9,
	})
	if err != nil {
		return Report{}, err
	}
	defer func() { err = errors.Join(err, r.cluster.Stop()) }()
	for _, step := range []struct {
		name string
		do   func(context.Context) error
	}{{"writing the package", r.write}, {"sending", r.send}, {"receiving", r.receive}, {"checking", r.check}} {
		say(step.name)
		if err := step.do(ctx); err != nil {
			return Report{}, err
		}
	}
	return r.Report, nil
}

func (r *run) flags() []string {
	return []string{"--timeout", patience, "--limit", strconv.FormatInt(r.Limit, 10)}
}

func (r *run) write(context.Context) (err error) {
	for i, j := range r.jobs {
		if seed := r.Seed + uint64(i); r.Files == 1 {
			err = sample.File(j.source, r.Bytes, seed)
		} else {
			err = sample.Tree(j.source, r.Files, r.Bytes, seed)
		}
		if err == nil {
			j.want, err = sample.Describe(j.source)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *run) send(ctx context.Context) error {
	if err := errors.Join(discount(&r.RelayCost, r.cluster.Relays()), discount(&r.RecordsCost, r.cluster.Records())); err != nil {
		return err
	}
	sends, ctx := errgroup.WithContext(ctx)
	for _, j := range r.jobs {
		sends.Go(func() (err error) {
			j.sent, err = r.cluster.User(j.sender).Send(ctx, j.source, strings.Join(j.recipients, ","), append(r.flags(), "--keep", "0")...)
			return err
		})
	}
	err := sends.Wait()
	if err != nil {
		return err
	}
	r.StoredBytes = cluster.DiskBytes(r.cluster.Relays())
	for _, relay := range r.cluster.Fullest(r.Kill) {
		err = errors.Join(err, charge(&r.RelayCost, relay), relay.Kill())
	}
	for _, j := range r.jobs {
		r.HandoffSeconds, r.SentBytes = max(r.HandoffSeconds, j.sent.Run.Wall.Seconds()), max(r.SentBytes, j.sent.SentBytes)
		r.Sender.raise(j.sent.Run.Usage)
		err = errors.Join(err, os.RemoveAll(j.source), os.RemoveAll(r.cluster.User(j.sender).Home))
	}
	return err
}

func (r *run) receive(ctx context.Context) error {
	got := make([]cluster.Transfer, r.Deliveries*r.Recipients)
	fetches, ctx := errgroup.WithContext(ctx)
	for d, j := range r.jobs {
		for i, name := range j.recipients {
			fetches.Go(func() (err error) {
				got[d*r.Recipients+i], err = r.cluster.User(name).Receive(ctx, j.sent.Delivery, filepath.Join(r.Dir, name), r.flags()...)
				return err
			})
		}
	}
	if err := fetches.Wait(); err != nil {
		return err
	}
	for _, one := range got {
		r.FetchSeconds = max(r.FetchSeconds, one.Run.Wall.Seconds())
		r.ReceivedBytes = max(r.ReceivedBytes, one.ReceivedBytes)
		r.Recipient.raise(one.Run.Usage)
	}
	if crashed := r.cluster.Crashed(); len(crashed) > 0 {
		return fmt.Errorf("%s ended by itself:\n%s", crashed[0].Name, crashed[0].LogTail(4000))
	}
	return errors.Join(charge(&r.RelayCost, cluster.Live(r.cluster.Relays())...), charge(&r.RecordsCost, r.cluster.Records()...))
}

func charge(cost *Cost, nodes ...*cluster.Node) error {
	for _, node := range nodes {
		usage, err := node.Usage()
		if err != nil && !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
		cost.add(usage)
	}
	return nil
}

// discount leaves out of cost the CPU time that nodes have used so far.
func discount(cost *Cost, nodes []*cluster.Node) error {
	err := charge(cost, nodes...)
	cost.CPUSeconds = -cost.CPUSeconds
	return err
}

func (r *run) check(ctx context.Context) error {
	for _, j := range r.jobs {
		for _, name := range j.recipients {
			if err := j.want.Check(filepath.Join(r.Dir, name, filepath.Base(j.source))); err != nil {
				return err
			}
		}
		status, err := r.cluster.User(j.recipients[0]).Status(ctx, j.sent.Delivery)
		if err != nil {
			return err
		}
		if status.State != "delivered" {
			return fmt.Errorf("the record says %s after every recipient was told that it is complete", status.State)
		}
	}
	return nil
}
