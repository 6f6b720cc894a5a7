package transport

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestBranchesKeepToOneLimitTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		trunk, began := NewLink(1000_000, 0), time.Now()
		var senders sync.WaitGroup
		for range 3 {
			senders.Go(func() {
				for branch, sent := trunk.Branch(), 0; sent < 1000_000; sent += 4000 {
					branch.up.take(4000, false, new(lead), nil)
				}
			})
		}
		if senders.Wait(); time.Since(began).Round(time.Second) != 3*time.Second {
			t.Errorf("3 MB took %s at 1 MB a second", time.Since(began))
		}
	})
}
