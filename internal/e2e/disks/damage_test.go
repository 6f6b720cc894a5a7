package disks

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func edit(t *testing.T, path string, change func([]byte) []byte) {
	t.Helper()
	ct.Check(t, os.WriteFile(path, change(ct.Must(os.ReadFile(path))(t)), 0o600))
}

func TestADamagedRecordStoreIsNamedWithTheNextStep(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 1})
	path, _ := ct.Package(t, 0, 1000, 4)
	send(t, c, path)
	node := c.Records()[0]
	ct.Check(t, node.Kill())
	file, page := filepath.Join(node.Dir, "store", "record.db"), os.Getpagesize()
	sound := ct.Must(os.ReadFile(file))(t)
	for name, damage := range map[string]func([]byte) []byte{
		"zeroed": func(p []byte) []byte { clear(p[2*page:]); return p },
		"cut":    func(p []byte) []byte { return p[:4*page] },
		"junk":   func(p []byte) []byte { copy(p[2*page:], bytes.Repeat([]byte{0xa5}, len(p))); return p },
	} {
		t.Run(name, func(t *testing.T) {
			ct.Check(t, os.WriteFile(file, damage(slices.Clone(sound)), 0o600))
			ct.Fails(t, c.Operator().Run(t.Context(), "record", "run", "--dir", node.Dir), 5, file, "move it away")
		})
	}
}

func TestADamagedMarkerIsMendedAndTheStoreKept(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 1, Records: 1})
	path, want := ct.Package(t, 0, 100_000, 5)
	id, relay := send(t, c, path, "--copies", "1"), c.Relays()[0]
	marker := filepath.Join(relay.Dir, "store", "baton-store")
	ct.Check(t, relay.Kill())
	own := ct.Must(os.ReadFile(marker))(t)
	for _, damaged := range [][]byte{make([]byte, len(own)), nil, own[:len(own)-9]} {
		ct.Check(t, os.WriteFile(marker, damaged, 0o600))
		run := c.Operator().Run(t.Context(), "relay", "run", "--dir", relay.Dir)
		if ct.Fails(t, run, 5, "damaged", "relay restore"); strings.Contains(run.Stderr, "aside") {
			t.Fatal(run.Stderr)
		}
		ct.Check(t, c.Operator().Run(t.Context(), "relay", "restore", "--dir", relay.Dir).Err())
	}
	ct.Check(t, relay.Restart(t.Context()))
	ct.Receive(t, c.User("bob"), id, want)

	ct.Check(t, relay.Kill())
	ct.Check(t, os.WriteFile(marker, ct.Must(os.ReadFile(filepath.Join(c.Records()[0].Dir, "store", "baton-store")))(t), 0o600))
	ct.Fails(t, c.Operator().Run(t.Context(), "relay", "restore", "--dir", relay.Dir), 5, "not this node's store")
}
