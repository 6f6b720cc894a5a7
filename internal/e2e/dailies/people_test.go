package dailies

// These tests check that a card reaches only those for whom it is meant.

import (
	"os"
	"slices"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

func (s scene) onceFor(who string, flags ...string) cluster.Result {
	args := s.command(append(flags, "--once")...)
	args[slices.Index(args, "bob")] = who
	return s.alice.Run(s.t.Context(), args...)
}

func TestTheNextCardInASlotGoesToItsOwnClient(t *testing.T) {
	play(t, func(s scene) {
		s.write(treetest.Files{"slot1/C0001.MP4": "bob's", "lone.mov": "bob's other"})
		s.expect(s.once(), 0, "handed_off lone.mov", "handed_off slot1")
		s.write(treetest.Files{"slot1/C0001.MP4": "carol's", "lone.mov": "carol's other"})
		next := s.expect(s.onceFor("carol"), 0, "handed_off lone.mov", "handed_off slot1")
		s.wantDelivery(s.carol, next[1], treetest.Files{"C0001.MP4": "carol's"})

		s.write(treetest.Files{"slot1/C0002.MP4": "bob's, in a slot that nobody has wiped"})
		s.expect(s.once(), 5, "held slot1 other_people")
		s.expect(s.onceFor("carol"), 0, "handed_off slot1 2")
	})
}

func TestARestartWithoutAPatternSendsNothingThatItKeptAtHome(t *testing.T) {
	play(t, func(s scene) {
		s.write(treetest.Files{"A001/a": "one", "A001/fees.pdf": "never sent", "A002/a": "second", "private/a": "not a card"})
		s.expect(s.once("--exclude", "*.pdf", "--exclude", "private"), 0, "handed_off A001", "handed_off A002")
		held := s.expect(s.once(), 5, "held A001 excluded", "held private excluded")
		ct.Check(s.t, ct.Want("whether the event names the file", strings.Contains(held[0].Error, "A001/fees.pdf: it was excluded"), true))

		s.rename("A001", "B001")
		s.write(treetest.Files{"A003/plan.pdf": "it has come under the new command"})
		s.expect(s.once(), 5, "handed_off A003", "held B001 excluded")
		s.allow("B001")
		s.expect(s.once("--exclude", "private"), 0, "handed_off B001")
	})
}

func TestNeitherASymlinkNorOldFilesAreACard(t *testing.T) {
	play(t, func(s scene) {
		other := treetest.Write(s.t, s.t.TempDir(), treetest.Files{"master.mov": "another client's"})
		s.write(treetest.Files{"archive": treetest.Symlink(other), "baton-old-files-ABCDEFGH/reel/cut.mov": "cut"})
		s.expect(s.once(), 5, "failed archive")
		s.wantSent(0)
		s.expect(s.once("--follow-links"), 0, "handed_off archive")
	})
}

func TestACancelDuringACorrectionStopsIt(t *testing.T) {
	playRace(t, func(r race) {
		running, _ := r.begin(r.auto())
		r.run(r.alice, "cancel", r.first)
		r.expect(running.Wait(), 5, "held A001 cancelled")
	})
}

func TestAnUploadEndsWhenItsCardIsRenamed(t *testing.T) {
	play(t, func(s scene) {
		begun := s.interrupt()
		s.rename("A001", "B001")
		s.expect(s.once(), 0, "handed_off B001")
		ct.Check(s.t, ct.Want("its state", ct.Must(s.alice.Status(s.t.Context(), begun))(s.t).State, "cancelled"))
	})
}

func TestACardThatWentByHandWithOtherOptionsIsHeld(t *testing.T) {
	play(t, func(s scene) {
		s.write(treetest.Files{"A001/a": "one"})
		s.run(s.alice, "send", s.path("A001"), "--to", "bob", "--copies", "1", "--title", "rush")
		s.expect(s.once(), 5, "held A001 same_files")
		s.allow("A001")
		s.expect(s.once(), 0, "handed_off A001")
	})
}

func TestEachCardThatFailsUnderOneNameHasAnEvent(t *testing.T) {
	play(t, func(s scene) {
		s.write(treetest.Files{"A001/monday": treetest.Symlink("/elsewhere")})
		s.expect(s.once(), 5, "failed A001")
		ct.Check(s.t, os.RemoveAll(s.path("A001")))
		s.write(treetest.Files{"A001/tuesday": treetest.Symlink("/elsewhere")})
		s.expect(s.once(), 5, "failed A001")
	})
}
