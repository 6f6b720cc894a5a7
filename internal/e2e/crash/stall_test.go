package crash

import (
	"context"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/system/disk"
)

// A stallingDisk calls stall before it replaces a send's attempt.
type stallingDisk struct {
	disk.System
	stall func()
}

func (d stallingDisk) Rename(from, to string) error {
	if filepath.Base(to) == "attempt" {
		d.stall()
	}
	return d.System.Rename(from, to)
}

func TestASendThatStallsAfterItsRollCallCountsAgain(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 4})
	d := newDesk(t, c)
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	loseAHolder := sync.OnceFunc(func() {
		ct.Check(t, c.Relays()[0].Kill())
		time.Sleep(11 * time.Second) // a receipt counts for 10 s
	})
	ct.Check(t, d.send(ctx, disk.Disk{Through: stallingDisk{stall: func() {
		if sent := ct.Must(c.User("alice").Sent(ctx))(t); len(sent) > 0 && sent[0].State == "in_custody" {
			loseAHolder()
		}
	}}}))
	if d.sent.Safe || d.sent.Copies != 2 || d.sent.Repeated {
		t.Fatalf("one of three holders is dead, and the send says %+v", d.sent)
	}
}
