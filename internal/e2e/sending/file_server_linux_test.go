package sending

import (
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

func TestASendWaitsForAFileServerToGiveUpItsLease(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		func() {
			// Another test's child would hold the file open until it starts its program, and that forbids a lease.
			syscall.ForkLock.RLock()
			defer syscall.ForkLock.RUnlock()
			c.Write("film/clip", 1<<20)
		}()
		clip := ct.Must(os.Open(c.Path("film/clip")))(c)
		defer clip.Close()
		ct.Must(unix.FcntlInt(clip.Fd(), unix.F_SETLEASE, unix.F_WRLCK))(c)

		send := c.Start("alice send ./film --to bob --timeout 60s --json")
		for ct.Must(unix.FcntlInt(clip.Fd(), unix.F_GETLEASE, 0))(c) == unix.F_WRLCK { // until the send asks for the file
			c.Runs(send)
			time.Sleep(time.Millisecond)
		}
		time.Sleep(50 * time.Millisecond)
		ct.Must(unix.FcntlInt(clip.Fd(), unix.F_SETLEASE, unix.F_UNLCK))(c)

		c.Do("bob receive --out ./in", ct.Must(cluster.Last[cluster.Transfer](c.Finish(send, time.Minute)))(c).Delivery)
		c.Same("in/film", "film")
	})
}
