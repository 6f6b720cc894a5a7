package holder

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type counter struct{ atomic.Int64 }

func (c *counter) Received() int64 { return c.Load() }

func TestOnlyAHolderThatIsSilentOnABusyLinkIsAskedAgain(t *testing.T) {
	for bytesEachTick, want := range map[int64]int{0: 1, 25_000: 2} {
		synctest.Test(t, func(t *testing.T) {
			line, tries := &counter{}, 0
			NewWindow(line).Do(t.Context(), 2*time.Second, 0, func(context.Context) bool {
				for range 20 {
					time.Sleep(100 * time.Millisecond)
					line.Add(bytesEachTick)
				}
				tries++
				return false
			})
			if tries != want {
				t.Errorf("beside %d bytes a tick it is asked %d times", bytesEachTick, tries)
			}
		})
	}
}
