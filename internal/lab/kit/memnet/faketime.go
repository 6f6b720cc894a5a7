package memnet

import (
	"testing"
	"testing/synctest"
	"time"
)

// InFakeTime runs test in a synctest bubble, whose clock advances only while every goroutine waits.
// A goroutine that outlives the test by an hour of that time fails it.
// Call t.Parallel and t.Run outside, since a bubble allows neither.
func InFakeTime(t *testing.T, test func(*testing.T)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Hour) }) // for calls that go on without their callers until they time out
		test(t)
	})
}
