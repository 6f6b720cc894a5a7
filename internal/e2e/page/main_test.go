// Package page tests `baton ui` in a real browser, and `baton report`, against
// clusters of real processes.
package page

import (
	"testing"

	ct "baton/internal/lab/kit/clustertest"
)

func TestMain(m *testing.M) { ct.Main(m) }
