package transport

import (
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/share"
)

// Twenty members keep a gateway busy, and one more exchanges the small messages of handshakes.
func TestSmallMessagesWaitOnlyForTheirOwnBytes(t *testing.T) {
	const rate, others, messages, messageBytes = 5_000_000, 20, 100, 200
	round := (others + 1) * spliceBytes * time.Second / rate
	for ownFlows, rounds := range map[int]int{0: 4, 50: 2 * messages} {
		synctest.Test(t, func(t *testing.T) {
			s := newSplices(rate)
			var running sync.WaitGroup
			t.Cleanup(running.Wait)
			connect := func(member byte, serve func(net.Conn)) net.Conn {
				user, caller := net.Pipe()
				target, node := net.Pipe()
				t.Cleanup(func() { _ = user.Close() })
				account := share.Sender(identity.ID{member})
				running.Go(func() {
					s.join(newSocket(caller, new(Line)), newSocket(target, new(Line)), func(bool) {}, payer{account, identity.ID{1}}, payer{account: account})
				})
				running.Go(func() { serve(node) })
				return user
			}
			for i := range others + ownFlows {
				user := connect(byte(min(i, others)), func(node net.Conn) {
					for piece, err := make([]byte, spliceBytes), error(nil); err == nil; {
						_, err = node.Write(piece)
					}
				})
				running.Go(func() { _, _ = io.Copy(io.Discard, user) })
			}
			time.Sleep(time.Second)
			user, began := connect(others, func(node net.Conn) { _, _ = io.Copy(node, node) }), time.Now()
			for range messages / 2 {
				message := make([]byte, messageBytes)
				_, _ = user.Write(message) // the read fails too
				if _, err := io.ReadFull(user, message); err != nil {
					t.Fatal(err)
				}
			}
			if took := time.Since(began); took > time.Duration(rounds)*round {
				t.Errorf("beside %d flows of the same member, the messages took %d rounds, want at most %d", ownFlows, took/round, rounds)
			}
		})
	}
}
