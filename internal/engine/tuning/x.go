package tuning

import (
	"os"
	"strconv"
	"strings"
)

var xs = func() map[string]float64 {
	m := map[string]float64{}
	for _, e := range os.Environ() {
		if k, v, _ := strings.Cut(e, "="); strings.HasPrefix(k, "X_") {
			m[k[2:]], _ = strconv.ParseFloat(v, 64)
		}
	}
	return m
}()

// X is for trials.
func X(name string, d float64) float64 {
	if v, ok := xs[name]; ok {
		return v
	}
	return d
}
