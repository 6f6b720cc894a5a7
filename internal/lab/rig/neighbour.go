package rig

import (
	"context"
	"net"
	"sync/atomic"
)

// neighbour runs one plain TCP connection between a user and the first relay, in the direction of the
// user's transfer. The function that it returns ends that, and gives the bytes that it has moved.
func (r *run) neighbour(ctx context.Context, t *traveller) (end func() int64) {
	var listener *net.TCPListener
	peer := r.relays[0]
	if err := peer.Inside(func() (err error) {
		listener, err = net.ListenTCP("tcp4", &net.TCPAddr{IP: peer.Spare().Addr().AsSlice()})
		return err
	}); err != nil {
		r.check(err)
		return func() int64 { return 0 }
	}
	ctx, stop := context.WithCancel(ctx)
	var moved atomic.Int64
	go servePlain(listener)
	go t.flowPlain(ctx, listener.Addr().String(), func(bytes int64) { moved.Add(bytes) })
	return func() int64 {
		stop()
		listener.Close()
		return moved.Load()
	}
}
