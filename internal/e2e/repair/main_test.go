// Package repair tests repair and overload, mostly in fake time and with true timers.
package repair

import (
	"testing"

	"baton/internal/lab/kit/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }
