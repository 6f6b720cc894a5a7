package units

import "testing"

func TestCount(t *testing.T) {
	for want, got := range map[string]string{
		"0 relays": Count(0, "relay"), "1 relay": Count(1, "relay"),
		"1 delivery": Count(1, "delivery"), "2 deliveries": Count(2, "delivery"),
	} {
		if got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
