package studio

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func (s scene) knowing(user *cluster.User, passphrase string) *cluster.User {
	return with(user, "BATON_PASSPHRASE_FILE="+s.file("passphrase", passphrase+"\n"))
}

// lose backs up a user, deletes the home, and restores it on another machine.
func (s scene) lose(user *cluster.User) *cluster.User {
	backup := filepath.Join(s.t.TempDir(), "backup")
	s.run(s.knowing(user, "five random words"), line("key", "backup", "--out", backup))
	ct.Check(s.t, os.RemoveAll(user.Home))
	restored := *user
	restored.Home = filepath.Join(s.t.TempDir(), "new", "home")
	s.run(s.knowing(&restored, "five random words"), line("key", "restore", backup), user.ID)
	return &restored
}

func TestRestoredKeysCarryOn(t *testing.T) {
	s := newScene(t)
	old, wantOld := ct.Package(t, 5, 100_000, 1)
	released := ct.Must(s.alice.Send(t.Context(), old, "bob", "--title", "Old", "--keep", "0"))(t)
	kept := ct.Receive(t, s.bob, released.Delivery, wantOld).Path
	ct.Eventually(t, stepTimeout, func() error {
		return ct.Want("released", ct.Must(s.bob.Status(t.Context(), released.Delivery))(t).Released, true)
	})
	s.run(s.alice, line("sent"), "Old")
	path, want := ct.Package(t, 5, 100_000, 2)
	sent := s.send(path)
	s.run(s.alice, line("group", "add", "sound", "carol"))

	alice, bob := s.lose(s.alice), s.lose(s.bob)
	s.run(alice, line("add", sent.Delivery, "--to", "@sound"))
	ct.Receive(t, s.carol, sent.Delivery, want)
	s.run(bob, line("check", sent.Delivery, ct.Receive(t, bob, sent.Delivery, want).Path), "matches")
	s.run(bob, line("check", released.Delivery, kept), "matches")
	ct.Check(t, os.RemoveAll(filepath.Join(bob.Home, "work"))) // as after a backup that is older than the receipt
	ct.Fails(t, s.try(bob, "check", released.Delivery, kept), 3, "lacks its file list")
	ct.Check(t, ct.Must(bob.Send(t.Context(), path, "alice"))(t).Run.Err())
}

func TestAProtectedKeyNeedsItsPassphrase(t *testing.T) {
	s := newScene(t)
	keyFile := filepath.Join(s.bob.Home, "key")
	stored := func() string { return string(ct.Must(os.ReadFile(keyFile))(t)) }
	plain, first, second := stored(), s.knowing(s.bob, "the first one"), s.knowing(s.bob, "the second one")
	ct.Fails(t, s.try(s.knowing(s.bob, "short"), "key", "protect"), 2, "at least 8")
	s.run(first, line("key", "protect"))
	if strings.Contains(stored(), plain[20:40]) {
		t.Fatal("the key file still holds the key")
	}
	s.run(s.bob, line("id"), s.bob.ID)
	s.run(s.bob, line("contact", "list"), "alice")
	ct.Fails(t, s.try(s.bob, "inbox"), 2, "BATON_PASSPHRASE_FILE")
	ct.Fails(t, s.try(second, "inbox"), 2, "passphrase is wrong")

	s.run(first, line("key", "protect", "--new-passphrase-file", s.file("new", "\ufeffthe second one\r\n")))
	path, want := ct.Package(t, 0, 1000, 1)
	ct.Receive(t, second, s.send(path).Delivery, want)

	notes := s.file("notes", "my notes")
	ct.Fails(t, s.try(second, "key", "backup", "--out", notes), 5, "in the way")
	s.run(second, line("key", "backup", "--out", notes, "--overwrite"))
	ct.Fails(t, s.try(s.knowing(s.carol, "the second one"), "key", "restore", notes), 5, "never replaced")
	s.run(s.carol, line("id"), s.carol.ID)
	s.run(second, line("key", "unprotect"))
	ct.Check(t, ct.Want("the key file", stored(), plain))
}
