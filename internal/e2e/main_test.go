// Package e2e tests baton as its users run it: real processes, real sockets and
// real files, driven through the command line.
package e2e

import (
	"testing"

	"baton/internal/lab/kit/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }
