// Package bench times one delivery of new random data on a fresh cluster, and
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
	Recipients int    `json:"recipients"` // they fetch at the same time
	Limit      int64  `json:"limit"`      // each client's, in bytes a second; 0 is none
	Kill       int    `json:"killed"`     // of the fullest relays, between handoff and fetch
	Seed       uint64 `json:"seed"`
}

// A Report has the figures of one run. Those of recipients are of the worst one.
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

type run struct {
	Report
	cluster    *cluster.Cluster
	recipients []string
	want       sample.Manifest
	delivery   string
}

// Run fails unless every recipient gets exactly the package and the record says
// so. Making and checking the data are not timed.
func Run(ctx context.Context, config Config, say func(step string)) (report Report, err error) {
	r := &run{Report: Report{Config: config}}
	for i := range config.Recipients {
		r.recipients = append(r.recipients, fmt.Sprintf("recipient-%d", i))
	}
	say("starting the cluster")
	r.cluster, err = cluster.Start(ctx, cluster.Options{
		Binary: config.Binary, Dir: filepath.Join(config.Dir, "cluster"), Relays: config.Relays,
		Users: append([]string{"sender"}, r.recipients...), Capacity: 4*config.Bytes + 10e9,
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

func (r *run) source() string { return filepath.Join(r.Dir, "package") }

func (r *run) flags() []string {
	return []string{"--timeout", patience, "--limit", strconv.FormatInt(r.Limit, 10)}
}

func (r *run) write(context.Context) (err error) {
	if r.Files == 1 {
		err = sample.File(r.source(), r.Bytes, r.Seed)
	} else {
		err = sample.Tree(r.source(), r.Files, r.Bytes, r.Seed)
	}
	if err == nil {
		r.want, err = sample.Describe(r.source())
	}
	return err
}

func (r *run) send(ctx context.Context) error {
	sender := r.cluster.User("sender")
	sent, err := sender.Send(ctx, r.source(), strings.Join(r.recipients, ","), r.flags()...)
	if err != nil {
		return err
	}
	r.delivery, r.HandoffSeconds, r.SentBytes = sent.Delivery, sent.Run.Wall.Seconds(), sent.SentBytes
	r.Sender.add(sent.Run.Usage)
	r.StoredBytes = cluster.DiskBytes(r.cluster.Relays())
	for _, relay := range r.cluster.Fullest(r.Kill) {
		if err := errors.Join(charge(&r.RelayCost, relay), relay.Kill()); err != nil {
			return err
		}
	}
	return errors.Join(os.RemoveAll(r.source()), os.RemoveAll(sender.Home))
}

func (r *run) receive(ctx context.Context) error {
	got := make([]cluster.Transfer, len(r.recipients))
	fetches, ctx := errgroup.WithContext(ctx)
	for i, name := range r.recipients {
		fetches.Go(func() (err error) {
			got[i], err = r.cluster.User(name).Receive(ctx, r.delivery, filepath.Join(r.Dir, name), r.flags()...)
			return err
		})
	}
	if err := fetches.Wait(); err != nil {
		return err
	}
	for _, one := range got {
		r.FetchSeconds = max(r.FetchSeconds, one.Run.Wall.Seconds())
		r.ReceivedBytes = max(r.ReceivedBytes, one.ReceivedBytes)
		r.Recipient = Cost{max(r.Recipient.CPUSeconds, one.Run.CPU.Seconds()), max(r.Recipient.PeakBytes, one.Run.PeakBytes)}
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

func (r *run) check(ctx context.Context) error {
	for _, name := range r.recipients {
		if err := r.want.Check(filepath.Join(r.Dir, name, filepath.Base(r.source()))); err != nil {
			return err
		}
	}
	status, err := r.cluster.User(r.recipients[0]).Status(ctx, r.delivery)
	if err == nil && status.State != "delivered" {
		return fmt.Errorf("the record says %s after every recipient was told that it is complete", status.State)
	}
	return err
}
