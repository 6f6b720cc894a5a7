package relay

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"baton/internal/core/wire"
)

var priorityNames = [...]string{wire.Handoff: "handoff", wire.Wave: "wave", wire.Repair: "repair", wire.Receiving: "receiving", wire.Endangered: "endangered"}

type metrics struct {
	scrubbedBytes, trimmedBytes, yieldedBytes, releases prometheus.Counter
	repairs, requests                                   *prometheus.CounterVec
}

func options(name, help string) prometheus.Opts {
	return prometheus.Opts{Namespace: "baton", Subsystem: "relay", Name: name, Help: help}
}

func newMetrics() metrics {
	counter := func(name, help string) prometheus.Counter {
		return prometheus.NewCounter(prometheus.CounterOpts(options(name, help)))
	}
	vector := func(name, help, label string) *prometheus.CounterVec {
		return prometheus.NewCounterVec(prometheus.CounterOpts(options(name, help)), []string{label})
	}
	return metrics{
		scrubbedBytes: counter("scrubbed_bytes_total", "Bytes reread and found sound."),
		trimmedBytes:  counter("trimmed_bytes_total", "Bytes of surplus copies deleted."),
		yieldedBytes:  counter("made_way_bytes_total", "Bytes of copies beyond a lot's second that were deleted to make room for a lot with one copy or none."),
		releases:      counter("releases_total", "Deliveries deleted on a release."),
		repairs:       vector("mends_total", "Mends that have ended.", "outcome"),
		requests:      vector("requests_total", "Requests served.", "route"),
	}
}

func labelled(name, help, label string) *prometheus.Desc {
	return prometheus.NewDesc("baton_relay_"+name, help, []string{label}, nil)
}

var (
	piecesPut   = labelled("pieces_put_total", "Pieces that were written here.", "by")
	servedBytes = labelled("served_bytes_total", "Bytes of pieces served.", "priority")
	refusals    = labelled("refusals_total", "Requests and orders refused.", "code")
)

// machineCounts collects what the relay's machine has counted.
type machineCounts struct{ *relay }

func (machineCounts) Describe(out chan<- *prometheus.Desc) {
	out <- piecesPut
	out <- servedBytes
	out <- refusals
}

func (c machineCounts) Collect(out chan<- prometheus.Metric) {
	total := func(desc *prometheus.Desc, n int64, label string) {
		out <- prometheus.MustNewConstMetric(desc, prometheus.CounterValue, float64(n), label)
	}
	counts := c.counts()
	total(piecesPut, counts.Put, "sender")
	total(piecesPut, counts.Pulled, "peer")
	for priority, bytes := range counts.Served {
		total(servedBytes, bytes, priorityNames[priority])
	}
	for code, n := range counts.Refusals {
		total(refusals, n, string(code))
	}
}

// countRequests counts by mux's patterns, so a peer can't make up labels.
func (m metrics) countRequests(mux *http.ServeMux) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		mux.ServeHTTP(w, request)
		m.requests.WithLabelValues(request.Pattern).Inc()
	})
}

func (r *relay) collectors() []prometheus.Collector {
	gauge := func(name, help string, read func() int64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts(options(name, help)), func() float64 { return float64(read()) })
	}
	total := func(name, help string, read func() int64) prometheus.Collector {
		return prometheus.NewCounterFunc(prometheus.CounterOpts(options(name, help)), func() float64 { return float64(read()) })
	}
	flag := func(name, help string, read func() bool) prometheus.Collector {
		return gauge(name, help, func() int64 {
			if read() {
				return 1
			}
			return 0
		})
	}
	m := r.metrics
	return append(r.keeper.Collectors(),
		machineCounts{r}, m.scrubbedBytes, m.trimmedBytes, m.yieldedBytes, m.releases, m.repairs, m.requests,
		gauge("capacity_bytes", "Space that the operator gave.", func() int64 { return r.node.Relay.Capacity }),
		gauge("used_bytes", "Space stored and reserved.", func() int64 { return r.store.Usage().Bytes }),
		gauge("free_bytes", "Space on offer.", r.free),
		gauge("signed_lots", "Lots signed for.", func() int64 { return int64(r.store.Usage().Signed) }),
		gauge("filling_lots", "Lots reserved and not yet signed for.", func() int64 { return int64(r.store.Usage().Filling) }),
		gauge("damaged_lots", "Lots withdrawn and not yet healed.", func() int64 { return int64(r.store.Usage().Damaged) }),
		gauge("missing_lots", "Lots signed for that the store has no file of.", func() int64 { return int64(r.store.Usage().Missing) }),
		gauge("mending_lots", "Mends queued or running.", func() int64 { return int64(r.counts().Repairing) }),
		total("lost_lots_total", "Signed lots found deleted or damaged.", func() int64 { return int64(r.store.Usage().Lost) }),
		total("built_rows_total", "Rows whose parity was made here for their senders.", func() int64 { return r.counts().Built }),
		total("sent_bytes_total", "Socket bytes sent.", r.line.Sent),
		total("received_bytes_total", "Socket bytes received.", r.line.Received),
		gauge("month_bytes", "Traffic that counts against the monthly limit.", func() int64 { tally, _ := r.meter.read(); return tally.Month() }),
		total("spliced_bytes_total", "Bytes passed on as a middle relay.", r.reach.Rendezvous.SplicedBytes),
		flag("outbound_only", "1 while it is called through middle relays.", func() bool { return r.reach.Status().Kind == wire.OutboundOnly }),
		total("punches_tried_total", "Holes punched toward recipients.", func() int64 { return r.reach.Punching().Tried }),
		total("punches_worked_total", "Punches that made a connection.", func() int64 { return r.reach.Punching().Worked }),
		flag("punching_works", "1 while it is outbound-only, and recipients reach it directly.", func() bool { return r.reach.Status().Punching.State == wire.PunchWorks }),
		flag("disk_ok", "1 while the store takes lots.", func() bool { return r.store.Trouble() == nil && r.folderTrouble() == "" }),
		flag("reachable", "1 while the record nodes list the relay.", func() bool { return r.follower.Reachability() == nil }),
		flag("draining", "1 during a drain.", r.drain.active),
	)
}
