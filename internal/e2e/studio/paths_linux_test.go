package studio

import (
	"os"
	"path/filepath"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/clustertest"
	"baton/internal/lab/treetest"
)

// in returns user in the folder dir, as a shell leaves it after `cd dir`.
func in(user *cluster.User, dir string) *cluster.User {
	moved := with(user, "PWD="+dir)
	moved.Dir = dir
	return moved
}

func TestDotDotMeansWhatItMeansToTheSystem(t *testing.T) {
	s := newScene(t)
	for _, c := range []struct{ dir, up string }{{"desk/job", "../"}, {"desk", "job/../"}} {
		top := treetest.Write(t, t.TempDir(), treetest.Files{
			"raid/job": treetest.Folder, "raid/Reel/a": "final", "raid/crew.txt": "bob", "raid/network.json": treetest.Link(s.NetworkFile),
			"raid/bob": treetest.Link(s.bob.Home), "raid/net": treetest.Link(s.Dir),
			"desk/job": treetest.Link("../raid/job"), "desk/Reel/a": "draft",
		})
		dir, desk := filepath.Join(top, c.dir), treetest.Read(t, filepath.Join(top, "desk"))
		alice, bob, operator := in(s.alice, dir), in(s.bob, dir), in(s.Operator(), dir)
		bob.Home = c.up + "bob"
		id := ct.Must(cluster.Last[cluster.Transfer](s.try(alice, "--json", "send", c.up+"Reel", "--to-file", c.up+"crew.txt", "--keep", "1h")))(t).Delivery
		s.run(bob, line("receive", id, "--out", c.up+"in", "--mhl", c.up+"in/list.mhl"))
		treetest.Expect(t, filepath.Join(top, "raid/in/Reel"), treetest.Files{"a": "final"})
		s.run(bob, line("check", id, c.up+"Reel"))
		s.run(bob, line("proof", id, "--out", c.up+"proof"))
		s.run(operator, line("verify", c.up+"proof", "--network", c.up+"network.json"))
		s.run(bob, line("report", id, "--out", c.up+"report.html"))
		s.run(operator, line("network", "status", "--dir", c.up+"net"))
		s.run(operator, line("relay", "status", "--dir", c.up+"net/relay-0"))
		s.run(operator, line("record", "init", "--dir", c.up+"node", "--store", c.up+"store", "--addr", "127.0.0.1:1"))
		for _, made := range line("in/list.mhl", "proof", "report.html", "node/identity", "store") {
			ct.Must(os.Stat(filepath.Join(top, "raid", made)))(t)
		}
		ct.Fails(t, s.try(alice, "send", c.up+"missing/../Reel", "--to", "bob"), 5, "missing")
		treetest.Expect(t, filepath.Join(top, "desk"), desk)
	}
}
