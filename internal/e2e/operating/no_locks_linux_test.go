package operating

import (
	"os"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// strace makes flock answer as it does on a share without locks, so this needs real processes.
func TestWithoutFileLocksACommandWorksOrNamesTheLockAndItsFolder(t *testing.T) {
	t.Parallel()
	ct.NeedPrograms(t, "strace")
	c := ct.Start(t, cluster.Options{Relays: 4, Records: 1})
	withoutLocks := func(user cluster.User) *cluster.User {
		user.Prefix = []string{"strace", "-D", "-f", "--seccomp-bpf", "-o", os.DevNull, "-e", "trace=flock", "-e", "inject=flock:error=EOPNOTSUPP"}
		return &user
	}
	alice, relay := c.User("alice"), c.Relays()[0]
	path, want := ct.Package(t, 0, 1e5, 1)
	ct.Receive(t, withoutLocks(*c.User("bob")), ct.Must(alice.Send(t.Context(), path, "bob"))(t).Delivery, want)
	ct.Fails(t, withoutLocks(*alice).Run(t.Context(), "send", path, "--to", "bob", "--again"), 5, "the lock", alice.Home)
	ct.Check(t, relay.Kill())
	ct.Fails(t, withoutLocks(*c.Operator()).Run(t.Context(), "relay", "run", "--dir", relay.Dir), 5, "the lock", relay.Dir)
}
