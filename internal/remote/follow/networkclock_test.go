package follow

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestASurveysRoundingDoesNotSetARightClockBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for offset, want := range map[time.Duration]time.Duration{900 * time.Millisecond: 0, time.Minute: time.Minute, -time.Second: -time.Second} {
			var c Clock
			if c.Set(heardNow(time.Now().Add(-offset).Round(0))); time.Since(c.FineGuess()) != want {
				t.Errorf("with an offset of %v the guess is %v behind", offset, time.Since(c.FineGuess()))
			}
		}
	})
}
