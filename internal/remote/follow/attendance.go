package follow

import (
	"context"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/network"
	"baton/internal/core/wire"
)

// NoneAwaySince reports whether every relay that has left the roster since a time of the record
// nodes' is back on it. That takes the word of an honest node, so it is false if too few answer.
func NoneAwaySince(ctx context.Context, net *network.Network, client *transport.Client, since time.Time) bool {
	ctx, cancel := context.WithTimeout(ctx, locateTimeout)
	defer cancel()
	net = net.Newest()
	answers := make(chan bool, len(net.Records))
	for _, node := range net.Records {
		go func() {
			millis, err := transport.Do(ctx, client, node, wire.Attendance, wire.None{})
			answers <- err == nil && millis <= since.UnixMilli()
		}()
	}
	agreed := 0
	for range net.Records {
		if <-answers {
			agreed++
		}
		if agreed > net.Faulty {
			return true
		}
	}
	return false
}
