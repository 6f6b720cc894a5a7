package receiving

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gofrs/flock"

	"baton/internal/core/delivery"
	"baton/internal/home"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
	"baton/internal/lab/lies/front"
	"baton/internal/remote/quorum"
)

func TestAMergeThatWaitsForItsTurnRenewsItsHold(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 1, TimeScale: 180})
	s := scene{c, t, c.User("alice"), c.User("bob")}
	id, there := s.send(s.reel(treetest.Files{"v.mov": "the cut"})), s.reel(treetest.Files{"notes.txt": "mine"})
	lock := flock.New(there, flock.SetFlag(os.O_RDONLY))
	if err := lock.Lock(); err != nil {
		t.Skip("it needs to lock a folder:", err)
	}
	running := s.start(s.bob, "receive", id, "--out", filepath.Dir(there), "--add-beside")
	ct.Eventually(t, stepTimeout, func() error {
		return ct.Want("it says why it waits", strings.Contains(running.Stderr(), "has locked"), true)
	})
	bob := ct.Must(home.Open(s.bob.Home))(t)
	client := front.NewClient(bob.Key)
	defer client.Close()
	records := quorum.New(bob.Network, bob.Key, client)
	statements := func() int {
		line, _ := ct.Must(records.Read(t.Context(), ct.Must(delivery.ParseID(id))(t)))(t).Recipient(bob.Key.ID())
		return line.NextSeq
	}
	before := statements()
	ct.Eventually(t, stepTimeout, func() error { return ct.Want("it has signed three more", statements() >= before+3, true) })
	ct.Check(t, lock.Unlock())
	ct.Check(t, running.Wait().Err())
}
