// Package long divides the tests into a quick run and a long one, which has them
// all. The long run is asked for with -tags long. A test that is picked with -run
// is run in full too, so that it is never skipped unseen.
package long

import (
	"flag"
	"testing"
)

// Wanted reports whether this is the long run.
func Wanted() bool { return tagged || flag.Lookup("test.run").Value.String() != "" }

// Only skips a test in the quick run, and never a benchmark.
func Only(t testing.TB) {
	t.Helper()
	if _, isBenchmark := t.(*testing.B); !isBenchmark && !Wanted() {
		t.Skip("it is in the long run: -tags long")
	}
}

// Or returns full in the long run, and else quick: for seed := range long.Or(100, 10).
// Call it within a test.
func Or[T any](full, quick T) T {
	if Wanted() {
		return full
	}
	return quick
}
