package recordnode

import (
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"baton/internal/core/wire"
)

// A node from which no other has merged for so many rounds, and this much longer, is out of reach.
const (
	missedMerges = 4
	leastSilence = 15 * time.Second
)

type metrics struct {
	calls      *prometheus.CounterVec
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
		merges:   prometheus.NewCounterVec(counter("merges_total", "Merges from other record nodes, by outcome."), []string{"outcome"}),
		commits:  prometheus.NewCounter(counter("commits_total", "Synced commits of the store.")),
		releases: prometheus.NewCounter(counter("releases_total", "Live deliveries that were released.")),
	}
	n.noteCalled()
	m.collectors = []prometheus.Collector{
		m.calls, m.merges, m.commits, m.releases,
		gauge("live_deliveries", "Deliveries that are admitted and not released.", func(f figures) float64 { return float64(f.deliveries) }),
		gauge("promised_bytes", "Space that live deliveries take on relays.", func(f figures) float64 { return float64(f.stored) }),
		gauge("waiting_offers", "Offers that wait for room.", func(f figures) float64 { return float64(f.waiting) }),
		gauge("quorum", "Record nodes that make a quorum.", func(figures) float64 { return float64(n.now().Quorum()) }),
		gauge("ready", "1 while the node has caught up, can vote and write, and is reached by another.", func(figures) float64 {
			reached := time.Since(*n.store.health.merged.Load()) < missedMerges*n.net.Timers.Gossip+leastSilence
			if n.stage(n.term.Load()) == wire.Serving && n.trouble() == nil && reached {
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

func (n *node) noteCalled() { n.store.health.merged.Store(new(time.Now())) }

func (m *metrics) noteMerge(err error) { m.merges.WithLabelValues(outcomeOf(err)).Inc() }

func outcomeOf(err error) string {
	if err != nil {
		return "error"
	}
	return "ok"
}
