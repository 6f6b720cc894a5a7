// Package volunteer tests what a relay's volunteer sets and sees, on real processes.
package volunteer

import (
	"testing"

	"baton/internal/lab/kit/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }
