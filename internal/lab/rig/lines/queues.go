package lines

import (
	"context"
	"os"
)

// inQueues returns a way to give a device bundles on several cores, as a fast card does.
// The kernel does TCP's work in the write. Each peer's bundles stay in order.
func (n *Net) inQueues(ctx context.Context, device *os.File) func(bundle []byte) {
	const lastOfSource = prefixBytes + 15
	var queues [4]chan []byte
	for i := range queues {
		queues[i] = make(chan []byte, devicePackets)
		n.workers.Go(func() {
			for {
				select {
				case bundle := <-queues[i]:
					inject(device, bundle)
				case <-ctx.Done():
					return
				}
			}
		})
	}
	return func(bundle []byte) {
		select {
		case queues[int(bundle[lastOfSource])%len(queues)] <- bundle:
		default: // lost
		}
	}
}
