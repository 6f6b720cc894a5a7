package sim

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"baton/internal/core/roster"
	"baton/internal/lab/cluster"
	"baton/internal/lab/kit/sample"
	"baton/internal/system/wait"
)

// A Trial is a scenario small enough for real processes too: one package is
// sent, some relays are killed, repair makes that good, and it is received.
type Trial struct {
	Relays, Killed, TimeScale       int
	Bytes                           int64
	RelayBandwidth, ClientBandwidth int64 // bytes a second, each way
}

// An Outcome is what a Trial measures.
type Outcome struct {
	Handoff     time.Duration `json:"handoff_ns"`
	Recovery    time.Duration `json:"recovery_ns"` // from the kill until every lot has its copies
	RepairBytes int64         `json:"repair_bytes"`
	Receive     time.Duration `json:"receive_ns"`
}

const (
	trialCopies  = 3
	trialDisk    = 10 * gb
	trialTimeout = 10 * time.Minute
)

// Simulate runs t in the simulator.
func (t Trial) Simulate(ctx context.Context, seed uint64) (Outcome, error) {
	r, err := Run(ctx, Scenario{
		Seed: seed, Duration: 3 * time.Hour, Tick: 100 * time.Millisecond, TimeScale: t.TimeScale,
		Relays: t.Relays, Classes: []RelayClass{{1, t.RelayBandwidth, trialDisk}},
		Outages: []Outage{{At: trialTimeout, Share: float64(t.Killed) / float64(t.Relays)}},
		Keepers: roster.KeeperCount, Copies: trialCopies, Hold: 2 * time.Hour, Coarse: 1,
		Jobs: []Job{{Bytes: t.Bytes, Bandwidth: t.ClientBandwidth, Recipients: 1, RecipientBandwidth: t.ClientBandwidth, CollectAfter: time.Hour}},
	}, nil)
	if err != nil {
		return Outcome{}, err
	}
	if len(r.Handoffs) == 0 || r.Handoffs[0].Wait > trialTimeout || r.RecipientStretch.Count == 0 {
		return Outcome{}, fmt.Errorf("the simulated package was not handed off in %s, or did not arrive", trialTimeout)
	}
	alone := max(seconds(t.Bytes, t.ClientBandwidth), leastWait)
	return Outcome{r.Handoffs[0].Wait, r.Outages[0].Recovery, r.RepairBytes, time.Duration(r.RecipientStretch.Max * float64(alone))}, nil
}

// Enact runs t on real processes of binary, in a folder that it removes again.
func (t Trial) Enact(ctx context.Context, binary string, seed uint64) (o Outcome, err error) {
	dir, err := os.MkdirTemp("", "batonlab-trial-")
	if err != nil {
		return o, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	ctx, cancel := context.WithTimeout(ctx, 3*trialTimeout)
	defer cancel()
	c, err := cluster.Start(ctx, cluster.Options{
		Binary: binary, Dir: filepath.Join(dir, "cluster"), Relays: t.Relays, Capacity: trialDisk, TimeScale: t.TimeScale,
	})
	if err != nil {
		return o, err
	}
	defer func() { err = errors.Join(err, c.Stop()) }()
	path, limit := filepath.Join(dir, "package"), strconv.FormatInt(t.ClientBandwidth, 10)+"B"
	if err := errors.Join(t.limitRelays(ctx, c), sample.File(path, t.Bytes, seed)); err != nil {
		return o, err
	}
	sent, err := c.User("alice").Send(ctx, path, "bob", "--limit", limit)
	if err != nil {
		return o, err
	}
	if o.Recovery, o.RepairBytes, err = t.killAndWait(ctx, c, sent.Delivery); err != nil {
		return o, err
	}
	got, err := c.User("bob").Receive(ctx, sent.Delivery, filepath.Join(dir, "out"), "--limit", limit)
	o.Handoff, o.Receive = sent.Run.Wall, got.Run.Wall
	return o, err
}

// limitRelays restarts each relay with its line, and waits until the roster shows that.
func (t Trial) limitRelays(ctx context.Context, c *cluster.Cluster) error {
	line := strconv.FormatInt(t.RelayBandwidth, 10) + "B"
	for _, relay := range c.Relays() {
		err := errors.Join(
			relay.Kill(),
			c.Operator().Run(ctx, "relay", "set", "--dir", relay.Dir, "--upload-limit", line, "--download-limit", line).Err(),
			relay.Restart(ctx))
		if err != nil {
			return err
		}
	}
	return wait.Sleep(ctx, 3*time.Second)
}

func (t Trial) killAndWait(ctx context.Context, c *cluster.Cluster, delivery string) (took time.Duration, moved int64, err error) {
	killed, left := c.Relays()[:t.Killed], c.Relays()[t.Killed:]
	before, start := cluster.DiskBytes(left), time.Now()
	for _, relay := range killed {
		if err := relay.Kill(); err != nil {
			return 0, 0, err
		}
	}
	for {
		custody, err := c.User("bob").Custody(ctx, delivery)
		if err == nil && custody.MinCopies >= trialCopies {
			return time.Since(start), cluster.DiskBytes(left) - before, nil
		}
		if err := wait.Sleep(ctx, 250*time.Millisecond); err != nil {
			return 0, 0, err
		}
	}
}
