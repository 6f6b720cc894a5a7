package sim

import (
	"testing"
	"time"
)

// BenchmarkPeak runs six hours of the peak load with coarse lots, for profiles.
func BenchmarkPeak(b *testing.B) {
	s := Peak(2000)
	s.Tick, s.Coarse, s.Duration = 5*time.Minute, 32, 12*time.Hour
	for b.Loop() {
		r, err := Run(b.Context(), s, nil)
		if err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(float64(r.Repairs), "copies")
		b.ReportMetric(float64(r.RepairBytes), "bytes")
	}
}
