package world

import (
	"testing"
	"time"
)

func TestWhatIsQueuedLeavesAtTheNewRate(t *testing.T) {
	var l direction
	l.set(0, 1200, 0) // a packet in 10 s
	l.carry(0, 0, 4, packetBytes)
	l.set(10*time.Second, 12e6, 0)
	if got := l.backlog(10 * time.Second).Round(time.Microsecond); got != 3*time.Millisecond {
		t.Errorf("the three packets that are left take %v", got)
	}
}
