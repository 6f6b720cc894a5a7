package relay_test

import (
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/long"
	"baton/internal/lab/kit/lotkit"
	"baton/internal/storage/nodedir"
)

func TestTheUploadLimitCoversRecipientsAndRelays(t *testing.T) {
	long.Only(t)
	t.Parallel()
	const limit, downloaders = 1 << 20, 8
	const seconds = 30
	r := newRig(t, 1)
	a, b := r.add(nil, func(s *nodedir.RelaySettings) { s.UploadLimit = limit }), r.add(nil)
	p := r.parcel(1, 1, 128, 256<<10, 2)
	p.store(0, a)
	check(t, p.hold(b, 0, a))
	var got [downloaders]atomic.Int64
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for i := range got {
		key := r.NewKey()
		client, get := r.client(key), request{row: i, ticket: new(p.Ticket(key.ID()))}
		running.Go(func() {
			for t.Context().Err() == nil {
				if p.get(client, a, get) == nil {
					got[i].Add(int64(p.Geometry.SealedBytes()))
				}
			}
		})
	}
	// Each sample is timed from outside, so a slow test can only widen a window.
	type sample struct {
		before, after time.Time
		sent          int64
	}
	var samples []sample
	for range seconds + 1 {
		s := sample{before: time.Now(), sent: a.status().SentBytes}
		s.after = time.Now()
		samples = append(samples, s)
		time.Sleep(time.Second)
	}
	for window, most := range map[int]float64{1: 2, 10: 1.1} {
		for i, last := range samples[window:] {
			if rate := float64(last.sent-samples[i].sent) / last.after.Sub(samples[i].before).Seconds(); rate > most*limit {
				t.Errorf("from second %d, over %d s, the relay sent %.0f bytes a second", i, window, rate)
			}
		}
	}
	t.Logf("%d bytes in %s", samples[seconds].sent-samples[0].sent, samples[seconds].after.Sub(samples[0].before))
	for i := range got {
		if got[i].Load() < int64(p.Geometry.SealedBytes()) {
			t.Errorf("downloader %d got %d bytes", i, got[i].Load())
		}
	}
	if have, _ := p.have(b, 0); have.Rows.Len() == 0 {
		t.Error("the copy to the other relay did not advance")
	}
}

func TestMessagesThatNeverArriveKeepNoOthersOut(t *testing.T) {
	long.Only(t)
	t.Parallel()
	r := newRig(t, 1)
	a, p := r.add(nil), r.parcel(1, 1, 1, 4096, 1)
	var silent sync.WaitGroup
	for range 48 {
		body, feed := io.Pipe()
		req, err := transport.NewRequest(t.Context(), http.MethodPost, a.Peer, wire.OrderRepair.Path, body)
		check(t, err)
		req.ContentLength = wire.OrderRepair.MaxRequestBytes
		client := r.client(r.NewKey())
		silent.Go(func() {
			defer feed.Close()
			_, err := client.Send(req) //nolint:bodyclose // it is refused
			refused(t, "a message that stopped", wire.Malformed, err)
		})
		_, err = feed.Write(make([]byte, 20<<10))
		check(t, err)
	}
	p.store(0, a)
	large := wire.RepairRequest{Grant: p.Grant, Lots: slices.Repeat([]wire.RepairOrder{{LotOrder: wire.LotOrder{Peers: peers(a, a, a)}}}, 1000)}
	reply, err := transport.Do(t.Context(), r.client(a.Key), a.Peer, wire.OrderRepair, large)
	if err != nil || !reply.Accepted.Has(0) {
		t.Errorf("a large message: %v", err)
	}
	silent.Wait()
}

func liveBytes() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapInuse + stats.StackInuse
}

func descriptors() int {
	open, _ := os.ReadDir("/dev/fd")
	return len(open)
}

// It counts the whole process, so it does not run beside other tests.
func TestAStalledDiskAndAbandonedConnectionsExhaustNothing(t *testing.T) {
	long.Only(t)
	const uploaders, mostBytes = 50, 128 << 20
	r, disk := newRig(t, 1), lotkit.NewDisk()
	a := r.add(disk)
	kept, p := r.parcel(1, 1, 1, 4096, 1), r.parcel(1, 1, uploaders, 4<<20, 1)
	kept.store(0, a)
	check(t, errors.Join(p.hold(a, 0), p.put(a, 0, 0)))
	p.client.Close()
	idleBytes, idleGoroutines, idleDescriptors := liveBytes(), runtime.NumGoroutine(), descriptors()

	resume := make(chan struct{})
	disk.Before(func(op lotkit.Op, _ string) error {
		if op == lotkit.Write {
			<-resume
		}
		return nil
	})
	var busy atomic.Int64
	var uploads sync.WaitGroup
	for row := range uploaders {
		uploads.Go(func() {
			for err := p.put(a, 0, row); err != nil && t.Context().Err() == nil; err = p.put(a, 0, row) {
				if wire.Busy.Has(err) {
					busy.Add(1)
					time.Sleep(100 * time.Millisecond)
				}
			}
		})
	}
	eventually(t, "senders are told that it is busy", func() bool { return busy.Load() > 2*uploaders })
	check(t, kept.read(a, 0))
	stalledBytes := liveBytes()
	close(resume)
	uploads.Wait()
	p.await(a, 0)
	p.client.Close()

	// This process holds the other ends too, so it keeps only the latest.
	var conns [2000]net.Conn
	for i := range 10_000 {
		if old := conns[i%len(conns)]; old != nil {
			check(t, old.Close())
		}
		var err error
		conns[i%len(conns)], err = net.Dial("tcp", a.Addr)
		check(t, err)
	}
	check(t, kept.get(r.client(kept.Key), a, request{}))
	if n := runtime.NumGoroutine(); n > idleGoroutines+1100 || stalledBytes > idleBytes+mostBytes {
		t.Errorf("%d goroutines in the flood, and %d MiB more in the stall", n, (stalledBytes-idleBytes)>>20)
	}
	t.Logf("%d MiB more in the stall", (stalledBytes-idleBytes)>>20)
	eventually(t, "the relay has closed them all by itself", func() bool {
		return runtime.NumGoroutine() <= idleGoroutines+10 && descriptors() <= idleDescriptors+len(conns)+10
	})
	for _, conn := range conns {
		check(t, conn.Close())
	}
}
