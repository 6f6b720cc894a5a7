package e2e

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
	"baton/internal/lab/lies/front"
	"baton/internal/system/wait"
)

// A parcel is a delivery that waits for bob.
type parcel struct {
	*cluster.Cluster
	t         *testing.T
	bob       *cluster.User
	id        string
	want      sample.Manifest
	out, path string
}

func sendParcel(t *testing.T, c *cluster.Cluster, files int, bytes int64, flags ...string) *parcel {
	t.Helper()
	source, want := ct.Package(t, files, bytes, 7)
	sent := ct.Must(c.User("alice").Send(t.Context(), source, "bob", append([]string{"--keep", "0"}, flags...)...))(t)
	ct.Check(t, os.RemoveAll(source))
	out := t.TempDir()
	return &parcel{c, t, c.User("bob"), sent.Delivery, want, out, filepath.Join(out, filepath.Base(source))}
}

func (p *parcel) start(flags ...string) *cluster.Process {
	return p.bob.Start(p.t.Context(), append([]string{"receive", "--json", p.id, "--out", p.out}, flags...)...)
}

// arrives receives the parcel, and wants it whole, alone and signed for.
func (p *parcel) arrives(flags ...string) cluster.Transfer {
	p.t.Helper()
	got := ct.Must(p.bob.Receive(p.t.Context(), p.id, p.out, append(flags, "--timeout", "1m")...))(p.t)
	ct.Check(p.t, p.want.Check(p.path))
	ct.Check(p.t, ct.Want("entries in the destination", len(ct.Must(os.ReadDir(p.out))(p.t)), 1))
	p.wantState("complete")
	return got
}

func (p *parcel) state() string {
	p.t.Helper()
	return ct.Must(p.bob.Status(p.t.Context(), p.id))(p.t).Of(p.bob)
}

func (p *parcel) wantState(state string) {
	p.t.Helper()
	ct.Check(p.t, ct.Want("bob's state", p.state(), state))
}

func (p *parcel) wantNoFinalName() {
	p.t.Helper()
	if _, err := os.Lstat(p.path); err == nil {
		p.t.Fatalf("%s is there", p.path)
	}
}

// largestFile returns the largest file below dir.
func largestFile(t *testing.T, dir string) (largest string) {
	var most int64
	ct.Check(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Size() > most {
			largest, most = path, info.Size()
		}
		return err
	}))
	return largest
}

func invertByte(t *testing.T, path string, off int64) {
	file, b := ct.Must(os.OpenFile(path, os.O_RDWR, 0))(t), []byte{0}
	defer file.Close()
	ct.Must(file.ReadAt(b, off))(t)
	ct.Must(file.WriteAt([]byte{^b[0]}, off))(t)
}

// damage overwrites the pieces of every lot that a relay holds, and leaves the headers.
func damage(t *testing.T, relay *cluster.Node) {
	const header = 16 << 10
	for _, path := range relay.SignedLots() {
		size, file := ct.Must(os.Stat(path))(t).Size(), ct.Must(os.OpenFile(path, os.O_WRONLY, 0))(t)
		ct.Must(file.WriteAt(make([]byte, size-header), header))(t)
		ct.Check(t, file.Close())
	}
}

func restartAll(t *testing.T, nodes []*cluster.Node) {
	for _, node := range nodes {
		ct.Check(t, node.Restart(t.Context()))
	}
}

func TestReceiveResumesWithLittleFetchedTwice(t *testing.T) {
	resumeWithLittleFetchedTwice(t, "--limit", "200MB")
}

func TestReceiveWithNoLimitResumesWithLittleFetchedTwice(t *testing.T) {
	resumeWithLittleFetchedTwice(t)
}

func resumeWithLittleFetchedTwice(t *testing.T, flags ...string) {
	t.Parallel()
	const size = 1 << 30
	c := ct.Start(t, cluster.Options{})
	meddle := frontEveryNode(t, c)
	p := sendParcel(t, c, 0, size)
	var served atomic.Int64
	count := meddler(func(_ *cluster.Node, x *front.Exchange) {
		x.PassThrough(func(data []byte, send func([]byte) error) error {
			served.Add(int64(len(data)))
			return send(data)
		})
	})
	meddle.Store(&count)
	first := p.start(flags...)
	for served.Load() < size*6/10 {
		select {
		case <-first.Done():
			t.Fatal(first.Wait().Stderr)
		case <-time.After(time.Millisecond):
		}
	}
	first.Kill()
	p.wantNoFinalName()
	p.wantState("receiving")
	invertByte(t, largestFile(t, p.out), 5<<20)
	got := p.arrives()
	twice := served.Load() - size
	if t.Logf("%d bytes travelled twice", twice); twice > 64<<20 {
		t.Error("that is over 64 MiB")
	}
	if !strings.Contains(got.Run.Stderr, "1 of the pieces kept") {
		t.Errorf("the damaged piece went unmentioned:\n%s", got.Run.Stderr)
	}
	if n := recordOf(t, c, p.bob, p.id).Recipients[0].Statements; n > statement.ProgressSteps+2 { // steps 0 to 19, the key and the receipt
		t.Errorf("bob signed %d statements", n)
	}
}

// Each run is killed one request later than the one before: as the request
// arrives, or when it has taken effect and the answer is on its way.
func TestReceiveSurvivesAKillAtEveryRequest(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{})
	meddle := frontEveryNode(t, c)
	for _, takesEffect := range []bool{false, true} {
		p := sendParcel(t, c, 5, 600_000)
		kills := 0
		for ; p.killedAt(meddle, int32(kills), takesEffect); kills++ {
			if _, err := os.Lstat(p.path); err == nil || p.state() == "complete" {
				ct.Check(t, p.want.Check(p.path))
			}
		}
		t.Logf("%d kills", kills)
		p.arrives()
	}
}

func (p *parcel) killedAt(meddle *atomic.Pointer[meddler], request int32, takesEffect bool) bool {
	var seen atomic.Int32
	reached := make(chan struct{})
	hold := meddler(func(_ *cluster.Node, x *front.Exchange) {
		n := seen.Add(1) - 1
		if n < request {
			x.Pass()
			return
		}
		if takesEffect {
			x.PassThrough(func([]byte, func([]byte) error) error { return nil })
		}
		if n == request {
			close(reached)
		}
		_ = wait.Sleep(x.Context(), time.Second)
		x.HangUp()
	})
	meddle.Store(&hold)
	defer meddle.Store(nil)
	run := p.start()
	select {
	case <-reached:
	case <-run.Done():
	}
	result := run.Kill()
	if result.Code != -1 {
		ct.Check(p.t, result.Err())
	}
	return result.Code == -1
}

func TestReceiveOutlastsDamageToAllButOneCopy(t *testing.T) {
	ct.Quick(t)
	t.Parallel()
	c := ct.Start(t, cluster.Options{})
	p := sendParcel(t, c, 10, 50_000_000)
	for _, relay := range c.Fullest(2) {
		damage(t, relay)
	}
	p.arrives()
}

func TestReceiveFailsWhenEveryCopyIsDamaged(t *testing.T) {
	ct.Quick(t)
	t.Parallel()
	c := ct.Start(t, cluster.Options{})
	p := sendParcel(t, c, 10, 50_000_000)
	for _, relay := range c.Relays() {
		ct.Check(t, relay.Kill())
		damage(t, relay)
	}
	restartAll(t, c.Relays())
	ct.Fails(t, p.start("--timeout", "1m").Wait(), 4, "piece 0", "can't be recovered", "tried ", "127.0.0.1:")
	p.wantNoFinalName()
	p.wantState("failed")
}

func TestReceiveRebuildsLotsThatLostEveryCopy(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{})
	meddle := frontEveryNode(t, c)
	p := sendParcel(t, c, 10, 150_000_000)
	hide := meddler(func(_ *cluster.Node, x *front.Exchange) {
		if lot, _, ok := x.PieceAsked(); ok && slices.Contains([]int{0, 1, 17, 40, 63, 65}, lot) {
			x.Refuse(wire.Unknown.Refuse("no such lot"))
		} else {
			x.Pass()
		}
	})
	meddle.Store(&hide)
	p.arrives()
}

func TestReceiveWaitsForHoldersThatAreAway(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c := ct.Start(t, cluster.Options{})
		p := sendParcel(t, c, 3, 5_000_000)
		for _, relay := range c.Relays() {
			ct.Check(t, relay.Kill())
		}
		ct.Fails(t, p.start("--timeout", "5s").Wait(), 75, "can't be reached")
		p.wantState("receiving") // which holds off an expiry
		waiting := p.start("--timeout", "1m")
		restartAll(t, c.Relays())
		ct.Check(t, waiting.Wait().Err())
		ct.Check(t, p.want.Check(p.path))
	})
}

// Of three relays one sends the last piece at a byte a second, and one sends
// wrong bytes. None gives parity, which would stand in for the piece.
func TestReceiveGetsOrNamesTheLastPiece(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3})
	meddle := frontEveryNode(t, c)
	p := sendParcel(t, c, 0, 20_000_000)
	g := recordOf(t, c, p.bob, p.id).Admitted.Geometry
	lastLot, lastRow := g.Locate(g.Pieces() - 1)
	trickler, liar := c.Relays()[0], c.Relays()[1]
	var healthyIsGone atomic.Bool
	spoil := meddler(func(node *cluster.Node, x *front.Exchange) {
		lot, row, isPiece := x.PieceAsked()
		last := isPiece && lot == lastLot && row == lastRow
		switch {
		case last && node == trickler:
			x.Drip(1, time.Second)
		case last && node == liar:
			x.PassThrough(func(data []byte, send func([]byte) error) error { return send(make([]byte, len(data))) })
		case last && healthyIsGone.Load(), isPiece && g.Column(lot) >= g.Data:
			x.Refuse(wire.Unknown.Refuse("no such lot"))
		default:
			x.Pass()
		}
	})
	meddle.Store(&spoil)

	healthyIsGone.Store(true)
	run := p.start("--timeout", "30s").Wait()
	ct.Fails(t, run, 75, fmt.Sprint("piece ", g.Pieces()-1), trickler.Addr+" (stopped sending", liar.Addr+" (sent wrong bytes")
	if strings.Contains(run.Stderr, "100%") {
		t.Errorf("progress showed 100%%:\n%s", run.Stderr)
	}
	p.wantNoFinalName()

	healthyIsGone.Store(false)
	p.out = t.TempDir()
	p.path = filepath.Join(p.out, filepath.Base(p.path))
	ct.Must(p.bob.Receive(t.Context(), p.id, p.out, "--timeout", "15s"))(t)
	ct.Check(t, p.want.Check(p.path))
}

func TestReceiveOnlySomeFiles(t *testing.T) {
	t.Parallel()
	const size = 100_000_000
	c := ct.Start(t, cluster.Options{})
	source, _ := ct.Package(t, 30, size, 1)
	file := largestFile(t, source)
	sent, bob, out := ct.Must(c.User("alice").Send(t.Context(), source, "bob"))(t), c.User("bob"), t.TempDir()
	receive := func() cluster.Transfer {
		return ct.Must(bob.Receive(t.Context(), sent.Delivery, out, "--only", filepath.Base(file)))(t)
	}
	got := receive()
	copied := filepath.Join(got.Path, ct.Must(filepath.Rel(source, file))(t))
	ct.Check(t, ct.Must(sample.Describe(file))(t).Check(copied))
	if got.ReceivedBytes > size/2 {
		t.Errorf("%d bytes were fetched for a file of %d", got.ReceivedBytes, got.Bytes)
	}
	ct.Check(t, ct.Want("bob's state", ct.Must(bob.Status(t.Context(), sent.Delivery))(t).Of(bob), "receiving"))
	receive()
	invertByte(t, copied, 0)
	ct.Fails(t, bob.Run(t.Context(), "receive", sent.Delivery, "--out", out, "--only", filepath.Base(file)), 5, filepath.Base(file))
}

func TestReceiveAgainChecksWhatIsThere(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c := ct.Start(t, cluster.Options{})
		kept := sendParcel(t, c, 20, 40_000_000, "--keep", "1h")
		kept.arrives()
		if again := kept.arrives(); again.ReceivedBytes > 1<<20 {
			t.Errorf("a rerun fetched %d bytes", again.ReceivedBytes)
		}
		file := largestFile(t, kept.path)
		invertByte(t, file, 1<<20)
		ct.Fails(t, kept.start().Wait(), 5, filepath.Base(file))
		kept.arrives("--overwrite")

		released := sendParcel(t, c, 20, 40_000_000)
		released.arrives()
		ct.AwaitRelease(t, released.bob, released.id)
		released.arrives()
		file = largestFile(t, released.path)
		invertByte(t, file, 1<<20)
		run := released.bob.Run(t.Context(), "check", released.id, released.path)
		ct.Fails(t, run, 4, filepath.Base(file))
		released.out = t.TempDir()
		ct.Fails(t, released.start().Wait(), 3, "deleted")
		ct.Check(t, ct.Want("entries left behind", len(ct.Must(os.ReadDir(released.out))(t)), 0))
	})
}

func TestCancelEndsARunningReceive(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{})
	p := sendParcel(t, c, 0, 200_000_000)
	run := p.start("--limit", "2MB")
	ct.Eventually(t, time.Minute, func() error { return ct.Want("bob's state", p.state(), "receiving") })
	ct.Check(t, c.User("alice").Run(t.Context(), "cancel", p.id).Err())
	ct.Fails(t, run.Wait(), 3, "cancelled")
	p.wantNoFinalName()
}

// Relays that are away, or have restarted since, can't show the release.
func TestCancelEndsAReceiveThatNoRelayTells(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3})
	p := sendParcel(t, c, 0, 7000)
	for _, relay := range c.Relays() {
		ct.Check(t, relay.Kill())
	}
	run := p.start("--timeout", "1m")
	ct.Eventually(t, time.Minute, func() error {
		return ct.Want("bob waits", strings.Contains(run.Stderr(), "no holder gives"), true)
	})
	ct.Check(t, c.User("alice").Run(t.Context(), "cancel", p.id).Err())
	ct.Fails(t, run.Wait(), 3, "cancelled")
}

func TestCustodyLeavesOutFrozenAndDeadHolders(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3})
	p := sendParcel(t, c, 0, 1_000_000)
	ct.Check(t, c.Relays()[0].Pause())
	ct.Check(t, c.Relays()[1].Kill())
	for _, user := range []*cluster.User{p.bob, c.User("alice")} {
		custody := ct.Must(user.Custody(t.Context(), p.id))(t)
		if custody.MinCopies != 1 || len(custody.Holders) != 1 || custody.Holders[0].ID != c.Relays()[2].ID {
			t.Errorf("got %+v", custody)
		}
	}
	p.arrives()
}

// A holder withdraws the lot in which an audit finds damage, which is no reason to believe it of the others.
func TestCustodyCountsNoHolderThatPassedNoAudit(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3})
	p := sendParcel(t, c, 0, 100_000)
	for _, relay := range c.Relays() {
		ct.Check(t, relay.Kill()) // so that none is healed from another's memory
		damage(t, relay)
	}
	restartAll(t, c.Relays())
	if custody := ct.Must(p.bob.Custody(t.Context(), p.id))(t); len(custody.Holders) > 0 {
		t.Errorf("every lot is damaged, and these count: %+v", custody.Holders)
	}
}
