package keeper

import (
	"github.com/prometheus/client_golang/prometheus"

	"baton/internal/core/delivery"
	"baton/internal/core/repair"
	"baton/internal/core/wire"
	"baton/internal/remote/holder"
)

type metrics struct {
	announcements, lookups prometheus.Counter
	probes, audits, orders *prometheus.CounterVec
}

func counter(name, help string) prometheus.CounterOpts {
	return prometheus.CounterOpts{Namespace: "baton", Subsystem: "keeper", Name: name, Help: help}
}

func newMetrics() metrics {
	result := []string{"result"}
	return metrics{
		announcements: prometheus.NewCounter(counter("announcements_total", "Records that holders announced.")),
		lookups:       prometheus.NewCounter(counter("lookups_total", "Lookups answered.")),
		probes:        prometheus.NewCounterVec(counter("probes_total", "Probes of holders and fellow keepers."), result),
		audits:        prometheus.NewCounterVec(counter("audits_total", "Slices that holders were asked to prove."), result),
		orders:        prometheus.NewCounterVec(counter("orders_total", "Copies of lots that were ordered."), result),
	}
}

func (m metrics) probed(spots int, answer holder.Answer, err error) {
	if err != nil && !wire.Unknown.Has(err) {
		m.probes.WithLabelValues("failed").Inc()
		return
	}
	m.probes.WithLabelValues("answered").Inc()
	m.audits.WithLabelValues("failed").Add(float64(len(answer.Failed)))
	m.audits.WithLabelValues("answered").Add(float64(spots - len(answer.Failed)))
}

// ordered counts an order's lots, and returns how many were taken.
func (m metrics) ordered(o repair.Order, accepted delivery.LotSet) (taken int) {
	for _, lotOrder := range o.Lots {
		result := "refused"
		if accepted.Has(lotOrder.Lot) {
			if taken, result = taken+1, "copy"; len(lotOrder.Peers) == 0 {
				result = "rebuild"
			}
		}
		m.orders.WithLabelValues(result).Inc()
	}
	return taken
}

// Collectors returns the keeper's metrics, for the caller to register.
func (k *Keeper) Collectors() []prometheus.Collector {
	gauge := func(name, help string, value func() int) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts(counter(name, help)), func() float64 { return float64(value()) })
	}
	m := k.metrics
	return []prometheus.Collector{
		m.announcements, m.lookups, m.probes, m.audits, m.orders,
		gauge("deliveries", "Deliveries that this relay keeps.", func() int { return len(k.Deliveries()) }),
		gauge("backlog_lots", "Short lots for which this keeper comes first.", func() int { return k.Backlog().Lots }),
		gauge("endangered_lots", "Lots of the backlog with one sure source or none.", func() int { return k.Backlog().Endangered }),
		gauge("lost_lots", "Lots that can be neither copied nor rebuilt just now.", func() int { return k.Backlog().Lost }),
		gauge("endangered_deliveries", "Deliveries with an endangered lot and no lost one.", func() int { return k.Backlog().EndangeredDeliveries }),
		gauge("lost_deliveries", "Deliveries with a lost lot.", func() int { return k.Backlog().LostDeliveries }),
	}
}
