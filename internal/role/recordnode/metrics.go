package recordnode

import (
	"errors"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/wire"
)

// A peer that has not merged from a node for so many rounds, and this much longer, does not reach it.
const (
	missedMerges = 4
	leastSilence = 15 * time.Second
)

type metrics struct {
	calls      *prometheus.CounterVec
	busy       *prometheus.CounterVec
	merges     *prometheus.CounterVec
	commits    prometheus.Counter
	releases   prometheus.Counter
	collectors []prometheus.Collector
}

func newMetrics(n *node) *metrics {
	counter := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: "baton_record_" + name, Help: help}
	}
	gauge := func(name, help string, value func(figures) float64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "baton_record_" + name, Help: help}, func() float64 { return value(n.live.figures()) })
	}
	m := &metrics{
		calls:    prometheus.NewCounterVec(counter("calls_total", "Calls served, by call and by outcome."), []string{"call", "outcome"}),
		busy:     prometheus.NewCounterVec(counter("busy_total", "Handshakes and calls that were turned away for lack of CPU."), []string{"step"}),
		merges:   prometheus.NewCounterVec(counter("merges_total", "Merges from other record nodes, by outcome."), []string{"outcome"}),
		commits:  prometheus.NewCounter(counter("commits_total", "Synced commits of the store.")),
		releases: prometheus.NewCounter(counter("releases_total", "Live deliveries that were released.")),
	}
	m.collectors = []prometheus.Collector{
		m.calls, m.busy, m.merges, m.commits, m.releases,
		gauge("live_deliveries", "Deliveries that are admitted and not released.", func(f figures) float64 { return float64(f.deliveries) }),
		gauge("promised_bytes", "Space that live deliveries take on relays.", func(f figures) float64 { return float64(f.stored) }),
		gauge("waiting_offers", "Offers that wait for room.", func(f figures) float64 { return float64(f.waiting) }),
		gauge("quorum", "Record nodes that make a quorum.", func(figures) float64 { return float64(n.now().Quorum()) }),
		gauge("ready", "1 while the node has caught up, can vote and write, and is reached by enough others to make a majority.", func(figures) float64 {
			if n.stage(n.tenure.Load()) == wire.Serving && n.trouble() == nil && n.reached() {
				return 1
			}
			return 0
		}),
	}
	return m
}

func (m *metrics) noteCall(name string, err error) {
	outcome := outcomeOf(err)
	if refusal, ok := errors.AsType[*wire.Refusal](err); ok {
		outcome = string(refusal.Code) // the node's own, so one of a fixed few
	}
	m.calls.WithLabelValues(name, outcome).Inc()
}

// reached reports whether the node's peers call it, or its tenure has only just begun.
func (n *node) reached() bool {
	t := n.tenure.Load()
	return t.began.After(n.lately()) || n.called(t)
}

// called reports whether the node and those that merge from it are a majority.
func (n *node) called(t *tenure) bool {
	return 1+n.callers.since(n.lately(), t.net.Records) > len(t.net.Records)/2
}

func (n *node) lately() time.Time {
	return time.Now().Add(-missedMerges*n.net.Timers.Gossip - leastSilence)
}

// callers has when each peer last began a merge from the node. The zero value is ready.
type callers struct {
	mu   sync.Mutex
	last map[identity.ID]time.Time
}

func (c *callers) note(peer identity.ID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.last == nil {
		c.last = map[identity.ID]time.Time{}
	}
	c.last[peer] = time.Now()
}

// since returns how many of peers have called after a time.
func (c *callers) since(at time.Time, peers []network.Peer) (called int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, peer := range peers {
		if c.last[peer.ID].After(at) {
			called++
		}
	}
	return called
}

func (m *metrics) noteMerge(err error) { m.merges.WithLabelValues(outcomeOf(err)).Inc() }

func outcomeOf(err error) string {
	if err != nil {
		return "error"
	}
	return "ok"
}
