package gateways

import (
	"path/filepath"
	"testing"

	"baton/internal/core/network"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/memnet"
	"baton/internal/role/authority"
)

func TestAnOperatorWithdrawsThroughAGateway(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		o := newOffice(t, 1, memnet.Reject, cluster.Options{Relays: 3})
		succeed(t, o.stranger(), "network", "withdraw", "bob", "--dir", o.Dir, "--timeout", "30s")
		ct.Fails(t, o.User("bob").Run(t.Context(), "inbox"), 1, "withdrawn")
	})
}

func TestAFolderLearnsOfTheGatewaysBeforeItInvites(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		o, dir := newOffice(t, 2, memnet.Reject, cluster.Options{Relays: 3}), t.TempDir()
		backup, restored := filepath.Join(dir, "backup"), filepath.Join(dir, "restored")
		gateways := func() []network.Gateway {
			return ct.Must(authority.ReadNetwork(filepath.Join(restored, authority.NetworkFile)))(t).Gateways()
		}
		operate(t, o.Cluster, "network", "backup", "--out", backup)
		succeed(t, o.Operator(), "network", "restore", "--dir", restored, "--from", backup)
		operate(t, o.Cluster, "network", "gateways", "--remove", gateways()[0].Addr)
		for _, gateway := range o.Gateways() { // so that only the record nodes can tell
			gateway.Host.CutOff()
		}
		succeed(t, o.Operator(), "network", "invite", "--dir", restored, "--user", "ann")
		ct.Check(t, ct.Want("the gateways that the folder knows", len(gateways()), 1))
	})
}
