package studio

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	ct "baton/internal/lab/kit/clustertest"
)

func TestACrewIsImportedGroupedAndSentTo(t *testing.T) {
	s := newScene(t)
	path, want := ct.Package(t, 3, 10_000, 1)
	sheet := s.file("crew.csv", "Crew, reel 1;;\r\nName;Baton ID;Role\r\nBob Müller;"+s.bob.ID+";grade\r\n\"Smith, Carol\";"+s.carol.ID+";\r\n;;\r\n")
	s.run(s.alice, line("contact", "import", sheet), "Bob Müller", "Smith Carol")
	s.run(s.alice, line("contact", "import", sheet), "New contacts: 0")
	s.run(s.alice, line("group", "add", "crew", "--file", sheet), "@crew: Bob Müller, Smith Carol")
	ct.Fails(t, s.try(s.alice, "send", path, "--to", "crew"), 2, "write @crew")

	s.run(s.alice, line("group", "remove", "crew", "carol")) // by her other name
	sent := ct.Must(s.alice.Send(t.Context(), path, "@crew,bob", "--keep", "0"))(t)
	s.wantState(sent.Delivery, s.carol, "")
	s.run(s.alice, line("add", sent.Delivery, "--to-file", sheet))
	ct.Receive(t, s.bob, sent.Delivery, want)
	ct.Receive(t, s.carol, sent.Delivery, want)

	ct.Eventually(t, stepTimeout, func() error { return ct.Want("released", ct.Must(s.bob.Inbox(t.Context()))(t)[0].Released, true) })
	s.run(s.bob, line("contact", "add", "Alice Lee", s.alice.ID))
	s.run(s.bob, line("inbox"), "delivered, deleted  Alice Lee  complete") // a finished delivery follows the names

	s.run(s.alice, line("contact", "remove", "Bob Müller"))
	ct.Fails(t, s.try(s.alice, "send", path, "--to", "@crew"), 2, `in the group "crew"`, "Bob Müller")
	s.run(s.alice, line("group", "remove", "crew"), "removed")
	ct.Fails(t, s.try(s.alice, "send", path, "--to", "@crew"), 2, `no group "crew"`)
}

func TestAnIDIsReadHoweverItWasSaved(t *testing.T) {
	s := newScene(t)
	path, id := s.file("frame", "one frame"), s.bob.ID
	typo := id[:20] + map[bool]string{true: "b", false: "a"}[id[20] == 'a'] + id[21:]
	ct.Fails(t, s.try(s.alice, "send", path, "--to-file", s.file("ids", "carol\n\n"+typo+"\n")), 2, "line 3", "checksum")

	secret := strings.TrimSpace(string(ct.Must(os.ReadFile(filepath.Join(s.bob.Home, "key")))(t)))
	for _, args := range [][]string{
		{"send", path, "--to", secret}, {"send", path, "--to", "@" + secret}, {"send", path, "--to-file", secret},
		{"send", path, "--to-file", s.file("ids", "name,id\nBob,"+secret)}, {"send", path, "--to-file", filepath.Join(s.bob.Home, "key")},
		{"contact", "import", s.file("ids", secret+","+id)}, {"group", "add", secret, "bob"}, {"group", "remove", secret}, {"key", "restore", secret},
	} {
		run := s.try(s.alice, args...)
		ct.Fails(t, run, 2)
		if strings.Contains(strings.ToUpper(run.Stdout+run.Stderr), secret[20:40]) {
			t.Errorf("baton %s repeats the secret key", args[0])
		}
	}
	s.wantNothingSent()

	utf16 := ct.Must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(id + "\r\n"))(t)
	args := line("send", path)
	for _, saved := range []string{"  " + id + "  ", id + "\r\n", "\u00a0" + id, id[:9] + "\u200b" + id[9:], "\ufeff" + id, utf16} {
		args = append(args, "--to-file", s.file("id.txt", saved))
	}
	s.run(s.alice, args)
	sent := ct.Must(s.alice.Sent(t.Context()))(t)[0]
	if len(sent.Recipients) != 1 || sent.Recipients[0].ID != id {
		t.Errorf("the recipients are %v, want only %s", sent.Recipients, id)
	}
}
