package lines

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// A card is a TUN device that works as a very fast network card does. It has several queues, each served by one
// core, and those are polled: waking a reader for each bundle would cost the host more than sending it. See
// journal/ten-gigabit-send.md.
type card [4]struct {
	fd     int
	coming chan []byte
}

// A queue that had nothing rests for busyRest, or for idleRest once it has had nothing idleAfter times in a row.
const (
	busyRest, idleRest = 100 * time.Microsecond, time.Millisecond
	idleAfter          = 1000
)

func openCard(name string) (*card, error) {
	c := new(card)
	for i := range c {
		fd, err := open(name, bundlingFlags|unix.IFF_MULTI_QUEUE, bundlingOffloads)
		if err != nil {
			for _, opened := range c[:i] {
				err = errors.Join(err, unix.Close(opened.fd))
			}
			return nil, err
		}
		c[i].fd, c[i].coming = fd, make(chan []byte, devicePackets)
	}
	return c, nil
}

// give hands the host a bundle, which may be lost. Each peer's bundles stay in order.
func (c *card) give(bundle []byte) {
	const lastOfSource = prefixBytes + 15
	select {
	case c[int(bundle[lastOfSource])%len(c)].coming <- bundle:
	default:
	}
}

// serve works one queue in both directions until ctx ends, and then closes it. sent gets what the host sends.
func (c *card) serve(ctx context.Context, queue int, sent func(bundle []byte)) {
	q, buffer := c[queue], make([]byte, bundleBytes)
	defer unix.Close(q.fd)
	for empty := 0; ctx.Err() == nil; {
		empty++
		for range min(len(q.coming), 16) {
			bundle := <-q.coming
			_, _ = unix.Write(q.fd, bundle) // the kernel does TCP's work in this
			reuse(bundle)
			empty = 0
		}
		for range 64 {
			size, err := unix.Read(q.fd, buffer)
			if err != nil {
				break
			}
			sent(buffer[:size])
			empty = 0
		}
		if rest := busyRest; empty > 0 {
			if empty > idleAfter {
				rest = idleRest
			}
			_ = unix.Nanosleep(new(unix.NsecToTimespec(rest.Nanoseconds())), nil) // Go's timers are too coarse
		}
	}
}
