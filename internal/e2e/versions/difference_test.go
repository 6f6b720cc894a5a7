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

// unsigned lists whom the sender still chases for each version.
func (s *studio) unsigned() string {
	var all []string
	for _, sent := range ct.Must(ct.Client(s.T, s.alice).Sent(s.alice.Context(s.Context())))(s) {
		all = append(all, fmt.Sprint(sent.Version, ":", baton.Names(sent.Unsigned())))
	}
	slices.Sort(all)
	return strings.Join(all, " ")
}

func TestWhomACorrectionLeavesOutIsNamedAndStillAwaited(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1 := s.send("--to", "bob,carol,dave", "--to-link", "Rome")
		s.edit("revoke", v1.id, "--to", "dave")
		s.correct()
		correction := []string{"send", s.reel, "--replaces", v1.id, "--to", "carol", "--to-link", "ROME", "--to-link", "New house"}
		s.run(s.alice, append(correction, "--dry-run"), "is not for bob, whom you have not named", "lacks 1 of the earlier one's files: 020.dpx", "adds 1 file: 030b.dpx")
		s.run(s.alice, correction, "is not for bob, whom you have not named")
		equal(s, "the first version's unsigned", strings.Fields(s.unsigned())[0], "1:bob")
		equal(s, "the same in its status", baton.Names(s.status(s.alice, v1.id).Unsigned()), "bob")
		time.Sleep(time.Minute)
		s.run(s.alice, []string{"watch", "--sent", "--overdue", "1s", "--once"}, "overdue: bob")
		s.edit("add", s.status(s.alice, v1.id).ReplacedBy.String(), "--to", "bob")
		equal(s, "once he is added", strings.Fields(s.unsigned())[0], "1:")
	})
}

func TestACancelledCorrectionEndsNoChase(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1 := s.send("--to", "bob,carol")
		s.correct()
		v2 := s.send("--replaces", v1.id)
		s.receive(s.carol, v2.id, s.TempDir())
		equal(s, "unsigned", s.unsigned(), "1: 2:bob")
		s.edit("cancel", v2.id)
		equal(s, "unsigned after the cancel", s.unsigned(), "1:bob 2:")
	})
}

func TestAWaitCountsReceiptsForLaterVersions(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1 := s.send("--to", "bob,carol")
		s.receive(s.carol, v1.id, s.TempDir())
		s.correct()
		v2 := s.send("--replaces", v1.id, "--to", "bob,dave")
		wait := []string{"status", v1.id, "--wait", "--timeout", "1m"}
		if run := s.alice.Run(s.Context(), wait...); run.Err() == nil {
			s.Fatal("the wait ends before bob has signed")
		}
		s.receive(s.bob, v2.id, s.TempDir())
		s.run(s.alice, wait, "is replaced by "+v2.Delivery.Short())
	})
}

func TestACorrectionThatLacksMostFilesAsksFirst(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1 := s.send("--to", "bob")
		s.receive(s.bob, v1.id, s.TempDir())
		for i := range frames {
			ct.Check(s, os.Rename(filepath.Join(s.reel, frame(i)), filepath.Join(s.reel, frame(100+i))))
		}
		s.run(s.alice, []string{"send", s.reel, "--replaces", v1.id, "--dry-run"}, "lacks 40", "adds 40")
		fix := filepath.Join(s.TempDir(), "reel")
		s.write(filepath.Join(fix, frame(7)), "mended")
		correction := []string{"send", fix, "--replaces", v1.id, "--changes-only"}
		ct.Fails(s, s.alice.Run(s.Context(), append(correction, "--dry-run")...), 2, "lacks 39")
		ct.Fails(s, s.alice.Run(s.Context(), correction...), 2, "lacks most", "--again")
		equal(s, "replaced", s.status(s.alice, v1.id).Replaced(), false)
		s.run(s.alice, append(correction, "--again"), "lacks 39")
	})
}

func TestAHousesNameInOtherCapitalsIsThatHouse(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1 := s.send("--to-link", "Rome Lab", "--to-link", "ROME LAB", "--to-any", "North=bob", "--link-passphrase")
		again := result[struct{ Links []baton.Link }](s, s.alice, "add", v1.id, "--to-link", "Rome lab", "--to-any", "north=carol")
		equal(s, "the link that add shows", fmt.Sprint(again.Links), fmt.Sprint(v1.Links))
		equal(s, "the houses", len(s.status(s.alice, v1.id).Recipients), 2)
		ct.Fails(s, s.alice.Run(s.Context(), "add", v1.id, "--to-link", "NORTH"), 2, "of a team and of a link")
		s.edit("add", v1.id, "--to", "dave", "--to-link", "Dave")
		s.edit("revoke", v1.id, "--to", "rome lab,NORTH,DAVE")
		_, named := s.status(s.alice, v1.id).Signed()
		equal(s, "those who are left", named, 0)

		var asked []cluster.Result
		for _, name := range []string{"Tokyo Lab", "tokyo lab"} {
			asked = append(asked, s.alice.Run(s.Context(), "request", name, "--max", "1GB"))
		}
		equal(s, "the upload link", asked[1].Stdout, asked[0].Stdout)
		s.edit("request", "TOKYO LAB", "--revoke")
	})
}

func TestARevokedLinkIsNotTakenForTheContactOfThatName(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1 := s.send("--to", "bob", "--to-link", "bob")
		s.edit("revoke", v1.id, "--to-link", "bob")
		s.correct()
		s.run(s.alice, []string{"send", s.reel, "--replaces", v1.id}, "is not for the link or team bob,")
	})
}

func TestConsentToMissingFilesLetsNoRevokedPersonIn(t *testing.T) {
	inStudio(t, func(s *studio) {
		s.write(filepath.Join(s.reel, "master.mov"), strings.Repeat("m", 2*frames*frameBytes))
		v1 := s.send("--to", "bob,carol")
		s.correct()
		v2 := s.send("--replaces", v1.id)
		s.edit("revoke", v1.id, "--to", "carol")
		s.write(filepath.Join(s.reel, "master.mov"), "")
		correction := []string{"send", s.reel, "--replaces", v2.id}
		ct.Fails(s, s.alice.Run(s.Context(), correction...), 2, "no data any more in master.mov")
		ct.Fails(s, s.alice.Run(s.Context(), append(correction, "--again", "--to", "bob,carol")...), 1, "you have revoked carol", "baton add")
		equal(s, "its recipients", baton.Names(s.status(s.alice, s.send("--replaces", v2.id, "--again").id).Recipients), "bob")
	})
}

func TestATeammatesReceiptIsNotThatOfOneWhoWasNamedAlone(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1 := s.send("--to", "bob,carol")
		s.correct()
		s.receive(s.bob, s.send("--replaces", v1.id, "--to-any", "Lab=bob,carol").id, s.TempDir())
		ct.Fails(s, s.alice.Run(s.Context(), "status", v1.id, "--wait", "--timeout", "1m"), 75)
	})
}

func TestTheSenderCanGoBackToAnEarlierVersionByAddingSomeone(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1, out := s.send("--to", "carol"), s.TempDir()
		s.correct()
		v2 := s.send("--replaces", v1.id, "--to", "bob,carol")
		watch := []string{"watch", "--from", "alice", "--out", out, "--once"}
		s.run(s.bob, watch, "received: delivery "+v2.Delivery.Short())
		s.edit("cancel", v2.id)
		s.edit("add", v1.id, "--to", "bob")
		equal(s, "those who are awaited", len(s.status(s.alice, v1.id).Unsigned()), 2)
		s.run(s.bob, watch, "received: delivery "+v1.Delivery.Short())
	})
}
