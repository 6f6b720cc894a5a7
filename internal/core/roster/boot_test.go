package roster

import "testing"

func TestABootUpholdsOnlyWhatItsDiskHad(t *testing.T) {
	first := NewLife(Boot{})
	for name, c := range map[string]struct {
		boot    Boot
		counter uint64
		want    bool
	}{
		"the same start":               {first, 99, true},
		"a restart":                    {first.Next(7), 7, true},
		"other lots changed since":     {first.Next(9000), 7, true},
		"the counter's low bits wrap":  {first.Next(1<<counterBits + 2), 1<<counterBits - 2, true},
		"an old copy of the disk":      {first.Next(6), 7, false},
		"an old copy, across the wrap": {first.Next(1<<counterBits - 2), 1<<counterBits + 2, false},
		"an empty disk":                {NewLife(first), 1, false},
	} {
		if got := c.boot.Upholds(first, c.counter); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
