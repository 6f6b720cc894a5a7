package relay

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"baton/internal/core/allowance"
	"baton/internal/storage/nodedir"
)

// It needs the network to hear of releases, which free the disk.
func TestARelayWithALimitGoesOnCountingOnAFullDisk(t *testing.T) {
	const diskBytes, spent = 1 << 20, 10e6
	node := &nodedir.Node{Dir: t.TempDir()}
	node.Relay.MonthlyLimit = allowance.LeastLimit
	if err := unix.Mount("tmpfs", node.Dir, "tmpfs", 0, "size=1m"); err != nil {
		t.Skip("it can't mount a disk:", err)
	}
	defer func() { _ = unix.Unmount(node.Dir, unix.MNT_DETACH) }()
	m, err := openMeter(node)
	if err != nil {
		t.Fatal(err)
	}
	line := m.line(m.terms.Ceiling())
	if err := line.Toll(1); err != nil || os.WriteFile(filepath.Join(node.Dir, "film"), make([]byte, diskBytes), 0o600) == nil {
		t.Fatal("the disk was not filled:", err)
	}
	if err := line.Toll(spent); err != nil {
		t.Fatal(err)
	}
	if m, err = openMeter(node); err != nil || m.tally.Month() < spent {
		t.Errorf("after a crash: %+v, %v", m, err)
	}
}
