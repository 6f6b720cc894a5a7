package versions_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	ct "baton/internal/lab/kit/clustertest"
)

func TestAWatchReceivesNoVersionAfterItsSuccessor(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1, out := s.send("--to", "bob"), s.TempDir()
		time.Sleep(time.Minute)
		s.correct()
		v2 := s.send("--replaces", v1.id, "--to", "carol")
		s.render(frame(1))
		v3 := s.send("--replaces", v2.id, "--to", "bob", "--urgent")
		watch := []string{"watch", "--from", "alice", "--out", out, "--once"}
		s.run(s.bob, watch, "received: delivery "+v3.Delivery.Short(), "ended: delivery "+v1.Delivery.Short(), "a later version")
		s.run(s.bob, watch)
		equal(s, "the packages", len(ct.Must(filepath.Glob(filepath.Join(out, "*", "reel")))(s)), 1)
	})
}

func TestNobodyIsReferredToACancelledVersion(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1 := s.send("--to", "bob")
		s.correct()
		s.edit("cancel", s.send("--replaces", v1.id).id)
		s.run(s.bob, []string{"receive", v1.id, "--out", s.TempDir()}, "has since cancelled that one")
	})
}

func TestAnUpdateIntoThePackageItselfIsRefused(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1, out := s.send("--to", "bob"), s.TempDir()
		copied := s.receive(s.bob, v1.id, out).Path
		s.correct()
		v2 := s.send("--replaces", v1.id)
		ct.Fails(s, s.bob.Run(s.Context(), "receive", v2.id, "--out", copied, "--overwrite"), 2, "own folder", out)
		current := filepath.Join(s.TempDir(), "current")
		ct.Check(s, os.Symlink(copied, current))
		ct.Fails(s, s.bob.Run(s.Context(), "receive", v2.id, "--out", current, "--overwrite"), 2, "own folder")
		equal(s, "the entries", len(ct.Must(os.ReadDir(copied))(s)), frames)
		s.receive(s.bob, v2.id, out, "--overwrite")
	})
}

func TestAReportIsNotCalledAForgedProof(t *testing.T) {
	inStudio(t, func(s *studio) {
		page := filepath.Join(s.TempDir(), "reel.html")
		s.edit("report", s.send("--to", "bob").id, "--out", page)
		ct.Fails(s, s.carol.Run(s.Context(), "verify", page, "--network", s.NetworkFile), 2, "is a report", "save the proof")
	})
}

func TestADeputysWatchNamesTheLateHouse(t *testing.T) {
	inStudio(t, func(s *studio) {
		s.edit("deputy", "add", "dave")
		s.send("--to-link", "North Post")
		time.Sleep(time.Minute)
		watch := []string{"watch", "--sent", "--overdue", "1s", "--once"}
		s.run(s.dave, watch, "overdue: North Post")
		time.Sleep(time.Minute)
		s.send("--to-link", "South Post")
		time.Sleep(time.Minute)
		told := s.dave.Run(s.Context(), append(watch, "--json")...).Stdout
		equal(s, "a hook's text has another user's words", !strings.Contains(told, `"text":"overdue: id`), false)
	})
}

func TestAPlainReceiveOfTheEarlierVersionPutsNoCutFileBack(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1, out := s.send("--to", "bob"), s.TempDir()
		ct.Check(s, os.Remove(filepath.Join(s.reel, frame(20))))
		v2 := s.send("--replaces", v1.id)
		copied := s.receive(s.bob, v2.id, out).Path
		back := []string{"receive", v1.id, "--out", out}
		ct.Fails(s, s.bob.Run(s.Context(), back...), 5, "got version 2", "--overwrite")
		equal(s, "the entries", len(ct.Must(os.ReadDir(copied))(s)), frames-1)
		s.run(s.bob, append(back, "--overwrite"))
		s.run(s.bob, back)
		equal(s, "the JSON says that the changes are the folder's", s.receive(s.bob, v2.id, out, "--overwrite").Changes.InFolder, true)
	})
}

func TestAnUnquotedPatternSendsNothing(t *testing.T) {
	inStudio(t, func(s *studio) {
		budget, fees := filepath.Join(s.reel, "budget.xlsx"), filepath.Join(s.reel, "fees.xlsx")
		s.write(budget, "sums")
		s.write(fees, "sums")
		ct.Fails(s, s.alice.Run(s.Context(), "send", s.reel, "--to", "bob", "--name", "Job", "--exclude", "budget.xlsx", fees), 2, "fees.xlsx", "in quotes")
		for _, name := range []string{"a.xlsx", "b.xlsx"} {
			s.write(filepath.Join(filepath.Dir(s.reel), name), "sums")
		}
		beside := ct.Must(filepath.Glob(filepath.Join(filepath.Dir(s.reel), "*.xlsx")))(s)
		ct.Fails(s, s.alice.Run(s.Context(), append([]string{"send", s.reel, "--to", "bob", "--name", "Job", "--exclude"}, beside...)...), 2, "a.xlsx")
	})
}

func TestASecondHookOfOneKindIsRefused(t *testing.T) {
	inStudio(t, func(s *studio) {
		ct.Fails(s, s.alice.Run(s.Context(), "watch", "--sent", "--once", "--exec", "true", "--exec", "false"), 2, "only once")
	})
}
