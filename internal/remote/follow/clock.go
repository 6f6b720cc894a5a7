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
	"baton/internal/system/wait"
)

// TellTime serves [wire.Clock].
func TellTime(context.Context, identity.ID, wire.None) (int64, error) {
	return time.Now().UnixMilli(), nil
}

// AskTime returns the time by the record nodes' clocks. It lies between those of two honest ones.
func AskTime(ctx context.Context, net *network.Network, client *transport.Client) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, locateTimeout)
	defer cancel()
	net = net.Newest()
	var times []int64
	var failure error
	for millis, err := range wait.Each(net.Records, func(node network.Peer) (int64, error) {
		return transport.Do(ctx, client, node, wire.Clock, wire.None{})
	}) {
		if err != nil {
			failure = err
		} else if times = append(times, millis); len(times) > 2*net.Faulty {
			slices.Sort(times)
			return time.UnixMilli(times[net.Faulty]), nil
		}
	}
	return time.Time{}, fmt.Errorf("only %d record nodes tell the time: %w", len(times), failure)
}
