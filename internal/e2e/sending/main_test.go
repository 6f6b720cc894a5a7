// Package sending tests uploads that fail, stop and resume, on real processes.
package sending

import (
	"testing"

	"baton/internal/lab/kit/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }
