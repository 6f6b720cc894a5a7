package versions_test

import (
	"path/filepath"
	"testing"
	"time"

	"baton"
	"baton/internal/core/identity"
	"baton/internal/core/statement"
	"baton/internal/home"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
	"baton/internal/lab/lies/front"
	"baton/internal/remote/quorum"
)

func TestALateDeputyAddsThoseWhoSignedToTheChangesAlone(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"before the correction", "after it"} {
		t.Run(when, func(t *testing.T) {
			inStudio(t, func(s *studio) {
				v1, carols := s.send("--to", "bob,carol", "--keep", "0"), s.TempDir()
				s.receive(s.bob, v1.id, s.TempDir())
				s.receive(s.carol, v1.id, carols)
				s.awaitEmptyRelays()
				if s.correct(); when == "before the correction" {
					s.edit("deputy", "add", "dave")
					ct.Fails(s, s.dave.Run(s.Context(), "status", v1.id), 3)
				}
				v2 := s.send("--replaces", v1.id, "--changes-only", "--to", "bob")
				if when == "after it" {
					s.edit("deputy", "add", "dave")
				}
				ct.Fails(s, s.dave.Run(s.Context(), "add", v2.id, "--to", s.dave.ID), 2, "these have not")
				ct.Fails(s, s.dave.Run(s.Context(), "add", v1.id, "--to", s.dave.ID), 1, "its data is released")
				s.run(s.dave, []string{"add", v2.id, "--to", "carol"})
				s.receive(s.carol, v2.id, carols, "--overwrite")
				equal(s, "who has what, to the deputy", whoHas(s.status(s.dave, v2.id)), "bob=1 carol=2")
				equal(s, "the first stays released", s.status(s.alice, v1.id).Released, true)
				s.edit("deputy", "remove", "dave")
				ct.Fails(s, s.dave.Run(s.Context(), "status", v1.id), 3)
			})
		})
	}
}

func TestOnlyTheSenderCarriesOverWhomAFormerDeputyHasAdded(t *testing.T) {
	inStudio(t, func(s *studio) {
		s.edit("deputy", "add", "dave")
		v1, secondHome := s.send("--to", "bob"), s.guest()
		s.receive(secondHome, result[baton.Handoff](s, s.dave, "add", v1.id, "--to", "carol", "--to-link", "North").Links[0].Secret, s.TempDir())
		s.correct()
		v2 := s.send("--replaces", v1.id)
		equal(s, "the houses while she is a deputy", len(s.status(s.alice, v2.id).Recipients), 3)
		s.edit("cancel", v1.id)
		s.edit("deputy", "remove", "dave")
		s.render(frame(1))
		ct.Fails(s, s.alice.Run(s.Context(), "send", s.reel, "--replaces", v2.id), 2, "former deputy", "carol", ct.Must(home.Open(secondHome.Home))(s).ID().String())
		v3 := s.send("--replaces", v2.id, "--to", "bob,carol")
		s.render(frame(2))
		v4 := s.send("--replaces", v3.id)
		equal(s, "the houses from then on", len(s.status(s.alice, v4.id).Recipients), 2)
		ct.Fails(s, secondHome.Run(s.Context(), "status", v4.id), 3)
	})
}

func TestADeputyWhoHasCheckedTheFilesProvesWithThem(t *testing.T) {
	inStudio(t, func(s *studio) {
		s.edit("deputy", "add", "dave")
		checkAndProve := func(id string) {
			ct.Fails(s, s.dave.Run(s.Context(), "proof", id, "--with-files", "--out", filepath.Join(s.TempDir(), "proof")), 5, "baton check")
			logged := func() int {
				return len(ct.Must(cluster.Lines[baton.LogEntry](s.alice.JSON(s.Context(), "log", id)))(s))
			}
			before := logged()
			s.run(s.dave, []string{"check", id, s.reel})
			proof := filepath.Join(s.TempDir(), "proof")
			s.run(s.dave, []string{"proof", id, "--with-files", "--out", proof})
			s.run(s.guest(), []string{"verify", proof, "--network", s.NetworkFile, "--files", s.reel})
			equal(s, "the lines of the log", logged(), before)
			ct.Fails(s, s.dave.Run(s.Context(), "receive", id, "--out", s.TempDir()), 3)
		}
		v1 := s.send("--to", "bob", "--keep", "0")
		checkAndProve(v1.id)
		s.render(frame(5))
		ct.Fails(s, s.dave.Run(s.Context(), "check", v1.id, s.reel), 4, frame(5))
		v2 := s.patch(v1, v1)
		checkAndProve(v2.id)
		s.receive(s.bob, v2.id, s.TempDir())
		s.awaitRelease(v2.id)
		ct.Fails(s, s.dave.Run(s.Context(), "proof", v2.id, "--with-files", "--out", filepath.Join(s.TempDir(), "proof")), 3, "ask the sender or a recipient")
		s.edit("deputy", "remove", "dave")
		ct.Fails(s, s.dave.Run(s.Context(), "check", v1.id, s.reel), 3)
	})
}

func TestADeputySeesNoLessForBeingARecipient(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1 := s.send("--to", "bob,dave").id
		s.correct()
		v2 := s.stopPatch(v1)
		s.edit("add", v2, "--to", "dave") // in case the kill came first
		s.edit("deputy", "add", "dave")
		s.edit("cancel", v2)
		s.awaitRelease(v2)
		time.Sleep(time.Minute) // until every node knows
		equal(s, "her list", len(ct.Must(s.dave.Sent(s.Context()))(s)), 2)
		equal(s, "her inbox", len(ct.Must(s.dave.Inbox(s.Context()))(s)), 1)
		s.edit("revoke", v1, "--to", "dave")
		equal(s, "the verdict that she sees", s.status(s.dave, v1).Custody, baton.Safe)
	})
}

func TestADeputysAdditionStaysHersInLaterVersions(t *testing.T) {
	ct.Quick(t)
	console.Play(t, sixUsers, func(c console.Console) {
		addErin := func(c console.Console) string {
			c.Do("alice deputy add dave")
			v1 := sendFresh(c, "1", "--to bob").id
			c.Do("dave add", v1, "--to erin")
			return v1
		}
		c.Case("her removal lists it", func(c console.Console) {
			v1 := addErin(c)
			v2 := sendFresh(c, "2", "--replaces", v1).id
			c.Do("alice cancel", v1)
			listed := c.Do("alice deputy remove dave")
			c.Says(listed, "erin")
			c.Says(listed, v2[:12])
		})
		c.Case("she is removed while a correction is interrupted", func(c console.Console) {
			v1 := addErin(c)
			v2 := interruptCorrection(c, v1)
			c.Do("alice deputy remove dave")
			c.Says(c.Try("alice send ./2/film --replaces", v1).Stderr, "not for erin")
			console.Equal(c, "the heirs", standing(c, v2), "bob")
		})
		c.Case("her removal has an earlier date than a version that came before it", func(c console.Console) {
			v1, early := addErin(c), time.Now()
			v2, h := sendFresh(c, "2", "--replaces", v1).id, ct.Must(home.Open(c.User("alice").Home))(c)
			client := front.NewClient(h.Key)
			defer client.Close()
			removal := statement.Deputation{Deputy: ct.Must(identity.ParseID(c.User("dave").ID))(c), Time: early.UnixMilli(), Removed: true, Member: h.Member.Unnamed()}
			ct.Check(c, quorum.New(h.Network, h.Key, client).Depute(c.User("alice").Context(c.Context()), removal))
			ct.Fails(c, c.Try("alice send ./1/film --replaces", v2), 2, "former deputy", "erin")
		})
		c.Case("she is withdrawn, and so is a recipient", func(c console.Console) {
			v1, hers := addErin(c), sendFresh(c, "other", "--to bob,dave").id
			c.Do("operator network withdraw --dir $net dave")
			ct.Fails(c, c.Try("alice send ./1/film --replaces", v1), 2, "former deputy", "erin")
			console.Equal(c, "the heirs", standing(c, sendFresh(c, "2", "--replaces", hers).id), "bob")
		})
	})
}

// interruptCorrection kills the send of ./2/film once it has named its recipients, and returns its delivery.
func interruptCorrection(c console.Console, replaced string) (id string) {
	c.Write("2/film", 1_000_000)
	sending := c.Start("alice send ./2/film --limit 20kB --replaces", replaced)
	defer sending.Kill()
	return (&studio{T: c.T, alice: c.User("alice")}).awaitUpload()
}
