package units

import (
	"strings"
	"testing"
	"time"
)

const refused = -1

func check[T Size | Rate | Duration, P interface {
	*T
	Set(string) error
}](t *testing.T, cases map[string]T) {
	t.Helper()
	for text, want := range cases {
		var got T
		if err := P(&got).Set(text); err != nil {
			got = refused
		}
		if got != want {
			t.Errorf("%q reads as %d, want %d", text, got, want)
		}
	}
}

func TestSize(t *testing.T) {
	check(t, map[string]Size{
		"0": 0, "123": 123, "500MB": 500e6, "2TB": 2e12, "64MiB": 64 << 20, "1.5 gb": 1.5e9, "10k": 10e3, "8.2GB": 8.2e9,
		"": refused, "-1": refused, "MB": refused, "5Mbit": refused, "1,5GB": refused, "1e3": refused, "99999PB": refused,
	})
}

func TestRate(t *testing.T) {
	check(t, map[string]Rate{
		"0": 0, "200Mbit": 25e6, "25MB": 25e6, "25MB/s": 25e6, "1Gbit/s": 125e6, "80Mbps": 10e6, "1MiB": 1 << 20, "100mbps": 12.5e6, "8kbit": 1000, "25000": 25000,
		"200": refused, "1000": refused, "200B": 200,
		"200Mb": refused, "25mb": refused, "25mb/s": refused, "100M": refused, "1g/s": refused, "1mib": refused, "1bit": refused, "fast": refused, "5MB/h": refused, "": refused,
	})
}

func TestARateThatMayBeBitsOrBytesIsRefusedWithBothReadings(t *testing.T) {
	for _, text := range []string{"100mb", "100Mb/s", "100M", "100 m"} {
		const want = "write 100Mbit for 13 MB/s, or 100MB for 800 Mbit/s"
		if err := new(Rate).Set(text); err == nil || !strings.HasSuffix(err.Error(), want) {
			t.Errorf("%q gives %v", text, err)
		}
	}
}

func TestDuration(t *testing.T) {
	check(t, map[string]Duration{
		"0": 0, "90s": Duration(90 * time.Second), "7d": Duration(7 * day), "1d12h": Duration(36 * time.Hour),
		"0.5d": Duration(12 * time.Hour), "250ms": Duration(250 * time.Millisecond),
		"": refused, "5": refused, "d": refused, "-1h": refused, "1d-1h": refused, "1w": refused, "200000d": refused,
	})
}

func FuzzUnits(f *testing.F) {
	for _, seed := range []string{"1d12h", "64MiB", "200Mbit", "1h0m10s", "106751d23h", "9223372036854775807"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var size Size
		var rate Rate
		var first, second Duration
		_, _ = size.Set(text), rate.Set(text)
		if size < 0 || rate < 0 {
			t.Errorf("%q reads as %d and %d", text, size, rate)
		}
		if first.Set(text) == nil && (first < 0 || second.Set(first.String()) != nil || second != first) {
			t.Errorf("%q reads as %s, which reads as %s", text, first, second)
		}
	})
}
