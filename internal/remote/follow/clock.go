package follow

import (
	"context"
	"fmt"
	"slices"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/wire"
)

// TellTime serves [wire.Clock].
func TellTime(context.Context, identity.ID, wire.None) (int64, error) {
	return time.Now().UnixMilli(), nil
}

// AskTime returns the time by the record nodes' clocks. The result lies between the times of two honest nodes.
func AskTime(ctx context.Context, net *network.Network, client *transport.Client) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, locateTimeout)
	defer cancel()
	net = net.Newest()
	type answer struct {
		millis int64
		err    error
	}
	answers := make(chan answer, len(net.Records))
	for _, node := range net.Records {
		go func() {
			millis, err := transport.Do(ctx, client, node, wire.Clock, wire.None{})
			answers <- answer{millis, err}
		}()
	}
	var times []int64
	var failure error
	for range net.Records {
		if a := <-answers; a.err != nil {
			failure = a.err
		} else if times = append(times, a.millis); len(times) > 2*net.Faulty {
			slices.Sort(times)
			return time.UnixMilli(times[net.Faulty]), nil
		}
	}
	return time.Time{}, fmt.Errorf("only %d record nodes tell the time: %w", len(times), failure)
}
