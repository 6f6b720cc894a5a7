package web

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/system/progress"
	"baton/internal/system/wait"
)

func TestTheStepsOfAQueryShareItsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		_, err := query(t.Context(), func(ctx context.Context) (none struct{}, _ error) {
			_ = wait.Sleep(ctx, 9*time.Second)
			progress.From(ctx).Phase("asking the holders", 0)
			return none, wait.Sleep(ctx, 9*time.Second)
		})
		if took := time.Since(began); took != progress.QueryTime || err == nil {
			t.Errorf("it ended after %s with %v", took, err)
		}
	})
}
