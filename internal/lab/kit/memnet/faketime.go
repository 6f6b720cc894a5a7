package memnet

import (
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/system/disk"
)

// InFakeTime runs test in a synctest bubble, whose clock advances only while every goroutine waits.
// A goroutine that outlives the test by an hour of that time fails it.
// Call t.Parallel and t.Run outside, since a bubble allows neither.
func InFakeTime(t *testing.T, test func(*testing.T)) {
	t.Helper()
	startDiskQueue()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Hour) }) // for calls that go on without their callers until they time out
		test(t)
	})
}

// startDiskQueue is called outside any bubble, since that queue lasts as long as the process.
// A goroutine that waits for it then holds fake time still, so the disk's speed changes no result.
var startDiskQueue = sync.OnceFunc(func() {
	if file, err := os.Open(os.DevNull); err == nil {
		_ = disk.Async{File: file}.Sync() // only its first step matters
		_ = file.Close()
	}
})
