package versions_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestEveryoneSeesThatADeliveryIsReplacedAndTheSenderSeesWhoHasWhich(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1 := s.send("--to", "bob,carol,dave", "--title", "Reel 1", "--note", "embargo", "--copies", "2", "--expires", "14d", "--keep", "3d")
		for _, user := range []*cluster.User{s.bob, s.carol, s.dave} {
			s.receive(user, v1.id, s.TempDir())
		}
		s.edit("revoke", v1.id, "--to", "dave")
		s.correct()
		s.run(s.alice, []string{"send", s.reel, "--replaces", v1.id, "--dry-run"}, "For 2 recipients", "bob", "carol")
		v2 := s.send("--replaces", v1.id)
		equal(s, "lineage", [2]any{v2.Version, v2.Replaces}, [2]any{2, v1.Delivery})
		s.receive(s.bob, v2.id, s.TempDir())

		now := s.status(s.alice, v2.id)
		equal(s, "terms", fmt.Sprint(now.Copies, now.ExpiresSeconds/86400, now.KeepSeconds/86400, len(now.Recipients)), "2 14 3 2")
		equal(s, "who has which", whoHas(now), "bob=2 carol=1 dave=1")
		equal(s, "the same by the first", whoHas(s.status(s.alice, v1.id)), "bob=2 carol=1 dave=1")
		equal(s, "what carol sees", s.status(s.carol, v1.id).ReplacedBy, v2.Delivery)
		equal(s, "the others that carol sees", len(s.status(s.carol, v2.id).Others), 0)
		s.run(s.carol, []string{"inbox"}, "replaced", "version 2")
		s.run(s.carol, []string{"show", v2.id}, "Reel 1", "embargo", "replaces "+v1.Delivery.Short())
		s.run(s.carol, []string{"receive", v1.id, "--out", s.TempDir()}, "has replaced delivery")
		s.run(s.alice, []string{"log"}, "new_version", "by "+v2.Delivery.Short())
		ct.Fails(s, s.dave.Run(s.Context(), "receive", v2.id, "--out", s.TempDir()), 3)

		page := filepath.Join(s.TempDir(), "report.html")
		s.edit("report", v1.id, "--out", page)
		html, table := string(ct.Must(os.ReadFile(page))(s)), string(ct.Must(os.ReadFile(strings.TrimSuffix(page, "html")+"csv"))(s))
		equal(s, "the report names the later version", strings.Contains(html, "Who has which version") && strings.Contains(html, v2.id), true)
		equal(s, "rows with version 2", strings.Count(table, ",1,"+v2.id+",2,,,false,\r\n"), 1)
	})
}

func TestAVersionIsReplacedOnlyOnceAndOnlyByItsSender(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1 := s.send("--to", "bob,carol", "--keep", "0")
		s.receive(s.bob, v1.id, s.TempDir())
		s.receive(s.carol, v1.id, s.TempDir())
		s.awaitRelease(v1.id)
		ct.Fails(s, s.bob.Run(s.Context(), "send", s.reel, "--replaces", v1.id), 3, "not yours")
		ct.Fails(s, s.alice.Run(s.Context(), "send", s.TempDir(), "--replaces", v1.id), 5, "holds no data")
		s.correct()
		v2 := s.send("--replaces", v1.id)
		again := s.send("--replaces", v1.id)
		equal(s, "a rerun", [2]any{again.id, again.Repeated}, [2]any{v2.id, true})
		s.receive(s.bob, v2.id, s.TempDir())
		s.render(frame(1))
		ct.Fails(s, s.alice.Run(s.Context(), "send", s.reel, "--replaces", v1.id), 2, "--replaces "+v2.Delivery.Short())

		s.edit("revoke", v2.id, "--to", "bob")
		s.edit("cancel", v2.id)
		v3 := s.send("--replaces", v1.id)
		now := s.status(s.alice, v3.id)
		equal(s, "after a cancelled version", fmt.Sprint(now.Version, len(now.Recipients), " ", whoHas(now)), "3 1 bob=2 carol=1")
		equal(s, "the mark", s.status(s.carol, v1.id).ReplacedBy, v3.Delivery)
	})
}

func TestARevocationDuringTheUploadIsCarriedOver(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1 := s.send("--to", "bob,carol", "--to-link", "North")
		s.correct()
		sending := s.alice.Start(s.Context(), "send", s.reel, "--replaces", v1.id, "--limit", "40kB")
		s.awaitUpload()
		sending.Kill()
		s.edit("revoke", v1.id, "--to", "carol,North")
		v2 := s.send("--replaces", v1.id)
		equal(s, "links", len(v2.Links), 0)
		equal(s, "those who must sign", baton.Names(s.status(s.alice, v2.id).Unsigned()), "bob")

		moved := filepath.Join(s.TempDir(), "other")
		ct.Check(s, os.Rename(s.reel, moved))
		ct.Fails(s, s.alice.Run(s.Context(), "send", moved, "--replaces", v2.id, "--to", "carol"), 1, "you have revoked carol")
	})
}

// awaitUpload returns the id of a delivery that has named its recipients, and is not handed off.
func (s *studio) awaitUpload() (id string) {
	s.Helper()
	ct.Eventually(s, time.Minute, func() error {
		all, err := s.alice.Sent(s.Context())
		at := slices.IndexFunc(all, func(d cluster.Status) bool { return d.State == "uploading" && len(d.Recipients) > 0 })
		if at < 0 {
			return fmt.Errorf("no upload among %v: %w", all, err)
		}
		id = all[at].Delivery
		return nil
	})
	return id
}

func TestALinksOwnerNeedsNoNewLinkAndAnUnusedOneKeepsItsTerms(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1, north, out := s.send("--to-link", "North"), s.guest(), s.TempDir()
		s.edit("add", v1.id, "--to-link", "South", "--link-passphrase", "--link-expires", "2d")
		s.receive(north, v1.Links[0].Secret, out)
		s.correct()
		v2 := s.send("--replaces", v1.id)
		if len(v2.Links) != 1 || v2.Links[0].Name != "South" || v2.Links[0].Passphrase == "" || v2.Links[0].Lapses.IsZero() {
			s.Fatalf("the new links are %+v", v2.Links)
		}
		s.receive(north, v2.id, out, "--overwrite")
		phrase := filepath.Join(s.TempDir(), "phrase")
		s.write(phrase, v2.Links[0].Passphrase)
		s.receive(s.guest(), v2.Links[0].Secret, s.TempDir(), "--link-passphrase-file", phrase)
		equal(s, "who has which", whoHas(s.status(s.alice, v2.id)), "North=2 South=2")
		equal(s, "the same beside the link that nobody has used", whoHas(s.status(s.alice, v1.id)), "North=2 South=0 South=2")
	})
}

func TestEverySignerOfATeamIsShownWithThatVersion(t *testing.T) {
	ct.Quick(t)
	inStudio(t, func(s *studio) {
		v1 := s.send("--to", "bob,dave")
		s.correct()
		v2 := s.send("--replaces", v1.id, "--to-any", "Sound=bob,dave")
		s.receive(s.bob, v2.id, s.TempDir())
		s.receive(s.dave, v2.id, s.TempDir())
		equal(s, "who has which", whoHas(s.status(s.alice, v1.id)), "bob=2 dave=2")
	})
}
