package operating

import (
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// `baton dev` starts processes, so this runs in real time. If it waited for the withdrawn relay, it would fail.
func TestDevUpResumesANetworkWithAWithdrawnRelay(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 4})
	op, dir := site{t, c.Operator()}, " --dir "+c.Dir
	op.must("network withdraw volunteer-1 --undrained" + dir)
	op.must("dev down" + dir)
	op.must("dev up" + dir)
	path, want := ct.Package(t, 0, 1000, 1)
	ct.Receive(t, c.User("bob"), ct.Must(c.User("alice").Send(t.Context(), path, "bob"))(t).Delivery, want)
}
