package disk

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAPathThatHangsIsAskedOnlyOnceUntilItAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		back, began := make(chan struct{}), time.Now()
		read := func() int { <-back; return 7 }
		for range 3 {
			if _, answered := AskWithin("/share", time.Second, read); answered || time.Since(began) != time.Second {
				t.Errorf("answered is %v after %s", answered, time.Since(began))
			}
		}
		close(back)
		synctest.Wait()
		if got, answered := AskWithin("/share", time.Second, read); got != 7 || !answered {
			t.Errorf("once it is back: %d, %v", got, answered)
		}
	})
}
