// Package operating tests the operators' commands, on real processes.
package operating

import (
	"testing"

	"baton/internal/lab/kit/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }
