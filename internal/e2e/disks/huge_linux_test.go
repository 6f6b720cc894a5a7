package disks

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestAHugeFileInPlaceOfASmallOneIsRefusedUnread(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 1, Records: 1})
	alice, given, relay := *c.User("alice"), filepath.Join(t.TempDir(), "master.mov"), c.Relays()[0].Dir
	alice.Prefix = []string{"prlimit", "--data=2000000000"}
	ct.Check(t, os.WriteFile(given, nil, 0o600))
	for _, try := range []struct {
		file string
		args []string
	}{
		{given, []string{"network", "init", "--dir", t.TempDir(), given}},
		{given, []string{"network", "status", "--network", given}},
		{filepath.Join(alice.Home, "key"), []string{"id"}},
		{filepath.Join(alice.Home, "contacts.json"), []string{"contact", "list"}},
		{filepath.Join(relay, "identity", "node.json"), []string{"relay", "run", "--dir", relay}},
		{filepath.Join(relay, "identity", "key"), []string{"relay", "run", "--dir", relay}},
	} {
		size := ct.Must(os.Stat(try.file))(t).Size()
		ct.Check(t, os.Truncate(try.file, 1<<40))
		if run := alice.Run(t.Context(), try.args...); run.Code == 0 || !strings.Contains(run.Stderr, try.file+": it holds more than") {
			t.Errorf("%q: exit %d: %.200s", try.args, run.Code, run.Stderr)
		}
		ct.Check(t, os.Truncate(try.file, size))
	}
}
