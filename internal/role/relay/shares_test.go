package relay_test

import (
	"bytes"
	"sync"
	"sync/atomic"
	"testing"

	"baton/internal/core/share"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/long"
	"baton/internal/lab/kit/lotkit"
	"baton/internal/storage/nodedir"
)

func TestOneSendersTinyDeliveriesLeaveRoomForOthers(t *testing.T) {
	long.Only(t)
	t.Parallel()
	const uploaders, batch = 8, 128
	r := newRig(t, 1)
	a, b := r.add(lotkit.NewDisk()), r.add(nil)
	key := r.NewKey()
	client, tiny := r.client(key), make(chan *parcel)
	var stored atomic.Int64
	var running sync.WaitGroup
	for range uploaders {
		running.Go(func() {
			for p := range tiny {
				if p.hold(a, 0) == nil && p.put(a, 0, 0) == nil {
					stored.Add(1)
				}
			}
		})
	}
	for i := range share.MaxDeliveries {
		if i%batch == 0 { // a put ends before its lot is signed for, so on a busy disk thousands would wait for that
			eventually(t, "the relay keeps up with its signing", func() bool { return a.status().Filling < batch })
		}
		tiny <- &parcel{r.NewDeliveryFrom(key, statement.Offer{Geometry: lotkit.Shape(1, 1, 1, 4096), Copies: 1, Time: int64(i)}), r, client}
	}
	close(tiny)
	running.Wait()
	if stored.Load() < share.MaxDeliveries/2 {
		t.Errorf("alone on the relay, a sender could store only %d deliveries", stored.Load())
	}
	r.parcel(1, 1, 1, 4096, 1).store(0, a)
	short := r.parcel(1, 1, 1, 4096, 2)
	short.store(0, b)
	check(t, short.orderRepair(b, a, wire.RepairOrder{LotOrder: wire.LotOrder{Peers: peers(b)}}))
	short.await(a, 0)
}

// A sender can name any number of keys as recipients.
func TestOneSendersRecipientsLeaveStreamsForOthers(t *testing.T) {
	long.Only(t)
	t.Parallel()
	r := newRig(t, 1)
	a := r.add(nil, func(s *nodedir.RelaySettings) { s.UploadLimit = 6 << 20 })
	hog, other := r.parcel(1, 1, 1, 4<<20, 1), r.parcel(1, 1, 1, 4096, 1)
	hog.store(0, a)
	other.store(0, a)
	for range 200 {
		key := r.NewKey()
		l, err := a.dial(r.client(key), bytes.Repeat(hog.want(request{ticket: new(hog.Ticket(key.ID()))}), 8))
		check(t, err)
		defer l.Close() // and never read
	}
	check(t, other.read(a, 0))
}
