package receiving

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

// These cases need real processes, which have a umask, an environment and privileges of their own.
func TestWhatARecipientKeepsBesideThePackage(t *testing.T) {
	s := newScene(t)
	passphrase := filepath.Join(s.reel(treetest.Files{"pass": "a long enough passphrase"}), "pass")
	do := func(s scene, user *cluster.User, args ...string) {
		s.Helper()
		ct.Check(s, s.start(user, args...).Wait().Err())
	}
	copyOfBob := func() *cluster.User {
		user := &cluster.User{Binary: s.Binary, Home: t.TempDir()}
		ct.Check(t, os.CopyFS(user.Home, os.DirFS(s.bob.Home)))
		return user
	}

	s.play("lists, proofs and reports keep to the umask", func(s scene) {
		alice, bob, out := *s.alice, *s.bob, s.TempDir()
		alice.Dir, alice.Prefix = out, []string{"sh", "-c", `umask 077 && exec "$0" "$@"`}
		bob.Dir, bob.Prefix = out, alice.Prefix
		id := s.send(s.reel(treetest.Files{"plot.txt": "the butler did it"}))
		do(s, &bob, "receive", id, "--mhl", "reel.mhl", "--out", "in")
		do(s, &bob, "proof", id, "--with-files", "--out", "reel.proof")
		do(s, &alice, "report", id, "--out", "reel.html")
		for _, name := range []string{"in/reel/plot.txt", "reel.mhl", "reel.proof", "reel.html", "reel.csv"} {
			ct.Check(s, ct.Want("the mode of "+name, ct.Must(os.Stat(filepath.Join(out, name)))(s).Mode().Perm(), 0o600))
		}
	})

	owner, finder := copyOfBob(), copyOfBob()
	s.play("a key behind a symbolic link is protected where it lies", func(s scene) {
		id := s.send(s.reel(treetest.Files{"v.mov": "the cut"}))
		link, vault := filepath.Join(owner.Home, "key"), filepath.Join(finder.Home, "key")
		ct.Check(s, os.Rename(link, vault))
		ct.Check(s, os.Symlink(vault, link))
		do(s, owner, "key", "protect", "--new-passphrase-file", passphrase)
		ct.Fails(s, s.start(finder, "receive", id, "--out", s.TempDir()).Wait(), 2, "passphrase")
	})

	laptop, backup := *s.bob, filepath.Join(t.TempDir(), "backup")
	laptop.Env = []string{"BATON_PASSPHRASE_FILE=" + passphrase}
	do(s, &laptop, "key", "backup", "--out", backup)
	s.play("a key from an old backup receives by id, though it has used a link elsewhere", func(s scene) {
		ingest := &cluster.User{Binary: s.Binary, Home: s.TempDir(), Env: laptop.Env}
		do(s, ingest, "key", "restore", backup)
		sent := ct.Must(cluster.Last[struct {
			Delivery string
			Links    []struct{ Link string }
		}](s.start(s.alice, "send", s.reel(treetest.Files{"v.mov": "the cut"}), "--to-link", "North", "--json").Wait()))(s)
		do(s, &laptop, "receive", sent.Links[0].Link, "--out", s.TempDir())
		do(s, s.alice, "add", sent.Delivery, "--to", "bob")
		do(s, ingest, "receive", sent.Delivery, "--out", s.TempDir())
	})

	s.play("a proof owns the true files, though a tagger changed one as it arrived", func(s scene) {
		const head = "a frame of film "
		files := treetest.Files{"readme.txt": "do not edit"}
		for i := range 20 {
			files[fmt.Sprintf("clip%02d", i)] = strings.Repeat(head, 1e6/len(head))
		}
		source, out, bob := s.reel(files), s.TempDir(), *s.bob
		ct.Check(s, os.Chmod(filepath.Join(source, "readme.txt"), 0o444))
		if os.Geteuid() == 0 { // root obeys modes only without its privileges
			ct.NeedPrograms(s, "setpriv")
			bob.Prefix = []string{"setpriv", "--bounding-set", "-all", "--inh-caps", "-all"}
		}
		id, proof := s.send(source), filepath.Join(s.TempDir(), "proof")
		download := s.start(&bob, "receive", id, "--out", out, "--limit", "600kB")
		s.overwriteHead(s.arrived(out, "clip00", files["clip00"]))
		ct.Check(s, download.Wait().Err())
		treetest.Expect(s, filepath.Join(out, "reel"), files)
		do(s, s.bob, "proof", id, "--with-files", "--out", proof)
		do(s, s.bob, "verify", proof, "--network", s.NetworkFile, "--files", source)
	})
}
