package relay

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
)

func TestRequestsAreCountedByRouteAndNotByPath(t *testing.T) {
	m, mux := newMetrics(), http.NewServeMux()
	mux.HandleFunc("GET /piece/{index}", func(http.ResponseWriter, *http.Request) {})
	for _, path := range []string{"/piece/1", "/piece/2", "/made", "/up", "/paths"} {
		m.countRequests(mux).ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(m.requests)
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	got := map[string]float64{}
	for _, metric := range families[0].GetMetric() {
		got[metric.GetLabel()[0].GetValue()] = metric.GetCounter().GetValue()
	}
	if len(got) != 2 || got["GET /piece/{index}"] != 2 || got[""] != 3 {
		t.Errorf("counted %v, want 2 for the route and 3 for none", got)
	}
}
