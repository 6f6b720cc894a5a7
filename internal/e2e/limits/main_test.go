// Package limits searches for commands that don't end, or cost too much, at the stated
// limits, on a slow link or on an old network. docs/design/development.md has its command.
package limits

import (
	"testing"

	"baton/internal/lab/kit/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }
