package operate

import (
	"github.com/prometheus/client_golang/prometheus"

	"baton/internal/connect/transport"
)

// handshakeMetrics returns the counts of this process's handshakes.
func handshakeMetrics() []prometheus.Collector {
	total := func(side, result string, read func() int64) prometheus.Collector {
		return prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "baton_handshakes_total", Help: "TLS handshakes, by this node's side of them.",
			ConstLabels: prometheus.Labels{"side": side, "result": result},
		}, func() float64 { return float64(read()) })
	}
	client, server := &transport.ClientHandshakes, &transport.ServerHandshakes
	return []prometheus.Collector{
		total("client", "done", client.Done), total("client", "failed", client.Failed),
		total("server", "done", server.Done), total("server", "failed", server.Failed),
	}
}
