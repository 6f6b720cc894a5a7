package receiving

import (
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestNobodyIsAddedPastTheExpiry(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 1, Users: []string{"alice", "bob", "carol"}})
	s := scene{c, t, c.User("alice"), c.User("bob")}
	edit := func(args ...string) cluster.Result { return s.start(s.alice, args...).Wait() }
	path, _ := ct.Package(t, 0, 30e6, 1)
	id := s.send(path)
	slow := s.start(s.bob, "receive", id, "--out", t.TempDir(), "--limit", "100kB")
	defer slow.Kill()
	s.awaitReceiving(id)
	ct.Check(t, edit("expire", id, "--expires", "1s").Err())
	time.Sleep(3 * time.Second) // the term, and the second to which it is rounded
	ct.Fails(t, edit("add", id, "--to", "carol"), 1, "baton expire")
	ct.Check(t, edit("add", id, "--to", "bob").Err())
	ct.Check(t, edit("expire", id, "--expires", "1h").Err())
	ct.Check(t, edit("add", id, "--to", "carol").Err())
}
