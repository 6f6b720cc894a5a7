package upgrade

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestAProgramThatUpgradesBeforeItsNetworkSaysWhoMust(t *testing.T) {
	t.Parallel()
	ct.Reserve(t, 8)
	dir := filepath.Join(t.TempDir(), "net")
	old := cluster.User{Binary: buildRelease(t, format1), Home: filepath.Join(dir, "users", "alice")}
	ctx, latest := t.Context(), cluster.User{Binary: ct.Binary(t), Home: old.Home}
	defer func() { ct.Check(t, latest.Run(ctx, "dev", "down", "--dir", dir).Err()) }()
	ct.Check(t, old.Run(ctx, "dev", "up", "--dir", dir, "--relays", "3").Err())
	path, _ := ct.Package(t, 0, 1000, 1)
	var commands sync.WaitGroup
	for _, args := range [][]string{{"sent", "--timeout", "5s"}, {"send", path, "--to", "bob", "--timeout", "5s"}, {"doctor"}, {"network", "status", "--dir", dir}} {
		commands.Go(func() {
			ran := latest.Run(ctx, args...)
			if said := ran.Stdout + ran.Stderr; ran.Code == 0 || !strings.Contains(said, "upgrade the nodes") || strings.Contains(said, "firewall") || strings.Contains(said, "machine's connection") {
				t.Errorf("%s exits %d, and says:\n%s", args[0], ran.Code, said)
			}
		})
	}
	commands.Wait()

	ct.Check(t, old.Run(ctx, "dev", "down", "--dir", dir).Err())
	ct.Check(t, latest.Run(ctx, "dev", "up", "--dir", dir).Err())
	ct.Check(t, latest.Run(ctx, "send", path, "--to", "bob").Err())
	if described := ct.Must(os.ReadFile(filepath.Join(dir, "cluster.json")))(t); strings.Contains(string(described), old.Binary) {
		t.Error("the cluster still names the old program")
	}
}
