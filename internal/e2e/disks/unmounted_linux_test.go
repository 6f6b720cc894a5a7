package disks

import (
	"cmp"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// The folder beneath the drive is a copy of it, so only the running relay can tell them apart.
func TestARunningRelayWaitsForTheDriveOfItsLots(t *testing.T) {
	t.Parallel()
	for name, held := range map[string]bool{"with the only copy": true, "with no lots yet": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := ct.Start(t, cluster.Options{Relays: 1, Records: 1, TimeScale: 60})
			relay, drive := c.Relays()[0], t.TempDir()
			lots := filepath.Join(relay.Dir, "store", "lots")
			mount := func() error { return syscall.Mount(drive, lots, "", syscall.MS_BIND, "") }
			path, want := ct.Package(t, 0, 100_000, 1)
			if held {
				earlier, _ := ct.Package(t, 0, 10_000, 2)
				send(t, c, earlier, "--copies", "1")
			}
			ct.Check(t, cmp.Or(relay.Kill(), os.MkdirAll(lots, 0o700), os.CopyFS(drive, os.DirFS(lots))))
			if err := mount(); err != nil {
				t.Skip("it needs to mount a folder:", err)
			}
			t.Cleanup(func() { _ = syscall.Unmount(lots, syscall.MNT_DETACH) }) // a failure may leave none
			ct.Check(t, relay.Restart(t.Context()))
			var id string
			if held {
				id = send(t, c, path, "--copies", "1")
			}
			type state struct {
				Trouble       string
				Free          int64
				Missing, Lost int
			}
			await := func(away bool) {
				t.Helper()
				ct.Eventually(t, stepTimeout, func() error {
					got, err := cluster.Last[state](c.Operator().JSON(t.Context(), "relay", "status", "--dir", relay.Dir))
					return cmp.Or(err, ct.Want("whether it misses its drive", strings.Contains(got.Trouble, "no longer mounted"), away),
						ct.Want("whether it offers room", got.Free > 0, !away), ct.Want("the lots given up", got.Missing+got.Lost, 0))
				})
			}
			await(false)
			beneath := func() int { return len(ct.Must(filepath.Glob(filepath.Join(lots, "*-*-*")))(t)) }
			ct.Check(t, syscall.Unmount(lots, syscall.MNT_DETACH))
			before := beneath()
			another, _ := ct.Package(t, 0, 100_000, 3)
			if run := c.User("alice").Run(t.Context(), "send", another, "--to", "bob", "--copies", "1", "--timeout", "12s"); run.Code == 0 || beneath() != before {
				t.Fatalf("without the drive a send exits %d, and leaves %d files beneath it", run.Code, beneath()-before)
			}
			await(true)
			if held {
				if verdict := ct.Must(c.User("bob").Custody(t.Context(), id))(t).Verdict; verdict == "lost" || verdict == "safe" {
					t.Errorf("the delivery is %s", verdict)
				}
			}
			ct.Check(t, mount())
			await(false)
			if !held {
				id = send(t, c, path, "--copies", "1")
			}
			ct.Receive(t, c.User("bob"), id, want)
		})
	}
}
