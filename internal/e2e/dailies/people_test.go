package dailies

// These tests check that a card reaches only those for whom it is meant.

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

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

func TestNoDisguiseUndoesAPersonsAct(t *testing.T) {
	t.Parallel()
	acts := map[string]func(s scene, id string){
		"cancelled": func(s scene, id string) { s.run(s.alice, "cancel", id) },
		"revoked":   func(s scene, id string) { s.run(s.alice, "revoke", id, "--to", "bob") },
		"by_hand": func(s scene, id string) {
			s.run(s.alice, "send", s.path("A001"), "--replaces", id, "--exclude", "fees.pdf")
		},
	}
	disguises := map[string]func(s scene){
		"renamed": func(s scene) { s.rename("A001", "new") },
		"renamed and touched": func(s scene) {
			s.needBirthTimes()
			s.rename("A001", "new")
			s.write(treetest.Files{"new/a": "another long clip"})
		},
		"filed": func(s scene) {
			s.write(treetest.Files{"new": treetest.Folder})
			s.rename("A001", "new/A001")
		},
	}
	for reason, act := range acts {
		for name, disguise := range disguises {
			t.Run(reason+", "+name, func(t *testing.T) {
				play(t, func(s scene) {
					s.write(treetest.Files{"A001/a": "a rather long clip", "A001/fees.pdf": "fees"})
					act(s, s.expect(s.once(), 0, "handed_off A001")[0].Delivery)
					disguise(s)
					s.expect(s.once("--to", "carol"), 5, "held new "+reason)
				})
			})
		}
	}
}

func TestACancelHoldsForAnUploadThatAutosendHasResumed(t *testing.T) {
	play(t, func(s scene) {
		s.write(treetest.Files{"A001/a": strings.Repeat("clip", 1e6)})
		sending := s.alice.Start(s.t.Context(), "send", s.path("A001"), "--to", "bob", "--copies", "1", "--limit", "100kB")
		time.Sleep(5 * time.Second)
		sending.Kill()
		running := s.alice.Start(s.t.Context(), s.command("--quiet", "0", "--limit", "100kB")...)
		time.Sleep(10 * time.Second)
		running.Kill()
		s.run(s.alice, "cancel", s.newest())
		s.expect(s.once(), 5, "held A001 cancelled")
	})
}

func TestWhatWasToStayAtHomeWaitsIfItComesBack(t *testing.T) {
	t.Parallel()
	for name, keep := range map[string]func(s scene){
		"cut by a consent": func(s scene) {
			s.expect(s.once(), 0, "handed_off A001")
			ct.Check(s.t, os.Remove(s.path("A001/contract.pdf")))
			s.expect(s.once(), 5, "held A001 lost_files")
			s.allow("A001")
		},
		"excluded by a lost pattern": func(s scene) {
			s.expect(s.once("--exclude", "*.pdf"), 0, "handed_off A001")
			ct.Check(s.t, os.Remove(s.path("A001/contract.pdf")))
			s.write(treetest.Files{"A001/b": "late"})
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s scene) {
				s.write(treetest.Files{"A001/a": "a rather long clip", "A001/contract.pdf": "secret"})
				keep(s)
				s.expect(s.once(), 0, "handed_off A001 2")
				s.write(treetest.Files{"A001/contract.pdf": "secret"})
				s.expect(s.once(), 5, "held A001 excluded")
				s.allow("A001")
				s.expect(s.once(), 0, "handed_off A001 3")
			})
		})
	}
}

func TestARenameLetsNoExcludedCardGo(t *testing.T) {
	play(t, func(s scene) {
		s.needBirthTimes()
		s.write(treetest.Files{"HR/salaries": "secret"})
		s.expect(s.once("--exclude", "HR"), 0)
		s.expect(s.once(), 5, "held HR excluded")
		s.rename("HR", "do not send")
		s.expect(s.once(), 5, "held do not send excluded")
	})
}

func TestAnOldCardDoesNotGoToTheNextClient(t *testing.T) {
	play(t, func(s scene) {
		s.write(treetest.Files{"spot/spot.mov": "the first render", "spot/quote": "100", "other/a": "renamed later"})
		s.expect(s.once(), 0, "handed_off other", "handed_off spot")
		s.write(treetest.Files{"spot/spot.mov": "the second render"})
		s.rename("other", "done")
		s.expect(s.onceFor("carol"), 5, "held done other_people", "held spot other_people")
	})
}

func TestARevocationFollowsACardThroughARename(t *testing.T) {
	play(t, func(s scene) {
		s.write(treetest.Files{"cut.mov": "the first render"})
		s.run(s.alice, "revoke", s.expect(s.once("--to", "carol"), 0, "handed_off cut.mov")[0].Delivery, "--to", "carol")
		s.rename("cut.mov", "ep1.mov")
		s.expect(s.once("--to", "carol"), 0)
		s.write(treetest.Files{".render": "the second render"})
		s.rename(".render", "ep1.mov")
		s.expect(s.once("--to", "carol"), 5, "held ep1.mov revoked")
	})
}

func TestWhatCardsHaveInCommonMakesNoKin(t *testing.T) {
	play(t, func(s scene) {
		offload := func(card, clip string) {
			s.write(treetest.Files{card + "/show.cube": "lut"})
			if ct.Check(s.t, os.Chtimes(s.path(card+"/show.cube"), time.Time{}, time.Unix(1e9, 0))); clip != "" {
				s.write(treetest.Files{card + "/clip": clip})
			}
		}
		offload("A001", "")
		s.expect(s.once(), 0, "handed_off A001")
		offload("A001", "monday's clip")
		s.run(s.alice, "cancel", s.expect(s.once(), 0, "handed_off A001 2")[0].Delivery)
		ct.Check(s.t, os.RemoveAll(s.path("A001")))
		offload("A002", "tuesday's clip")
		s.expect(s.once(), 0, "handed_off A002")
	})
}

func TestAnotherFolderHasItsOwnPatternsAndPeople(t *testing.T) {
	play(t, func(s scene) {
		s.write(treetest.Files{"A001/proxy.mov": "small", "A001/clip.ari": "the original"})
		s.expect(s.once("--exclude", "*.ari"), 0, "handed_off A001")
		card := s.path("A001")
		s.dir = s.t.TempDir()
		s.write(treetest.Files{"A001": treetest.Folder})
		for _, name := range []string{"proxy.mov", "clip.ari"} { // as a copy that keeps the times
			ct.Check(s.t, os.Link(filepath.Join(card, name), s.path("A001/"+name)))
		}
		s.expect(s.onceFor("carol"), 0, "handed_off A001")
	})
}

func TestACardTakesItsPatternsAlongToAnotherFolder(t *testing.T) {
	play(t, func(s scene) {
		s.needBirthTimes()
		s.write(treetest.Files{"A001/a": "a clip", "A001/fees.pdf": "fees"})
		s.expect(s.once("--exclude", "*.pdf"), 0, "handed_off A001")
		card := s.path("A001")
		s.dir = s.t.TempDir()
		ct.Check(s.t, os.Rename(card, s.path("A001")))
		s.expect(s.once(), 5, "held A001 excluded")
	})
}

func TestACorrectionWaitsIfTheCommandHasDroppedARecipient(t *testing.T) {
	play(t, func(s scene) {
		s.write(treetest.Files{"spot/picture": "the same for each client", "spot/audio": "carol's"})
		s.expect(s.once("--to", "carol"), 0, "handed_off spot")
		s.write(treetest.Files{"spot/audio": "another's"})
		s.expect(s.once(), 5, "held spot other_people")
	})
}

func TestALikeNameChoosesNoRecipient(t *testing.T) {
	play(t, func(s scene) {
		s.write(treetest.Files{"A001/a": "one", "A002/a": "two"})
		s.expect(s.once(), 0, "handed_off A001", "handed_off A002")
		s.run(s.alice, "contact", "add", "bob-new", s.carol.ID)
		s.write(treetest.Files{"A001/b": "late", "A002/b": "later"})
		s.expect(s.onceFor("bob,carol"), 5, "held A001 key_changed", "held A002 key_changed")

		s.allow("A001")
		kept := s.expect(s.onceFor("bob,carol"), 5, "handed_off A001 2")[0]
		s.wantDelivery(s.bob, kept, treetest.Files{"a": "one", "b": "late"})
		ct.Fails(s.t, s.carol.Run(s.t.Context(), "receive", kept.Delivery, "--out", s.t.TempDir()), 3)

		s.expect(s.onceFor("bob-new"), 5, "held A002 other_people")
		s.allow("A002")
		s.expect(s.onceFor("bob-new"), 5) // it has told of the key already
		s.allow("A002")
		moved := s.expect(s.onceFor("bob-new"), 0, "handed_off A002 2")[0]
		s.wantDelivery(s.carol, moved, treetest.Files{"a": "two", "b": "later"})
		ct.Fails(s.t, s.bob.Run(s.t.Context(), "receive", moved.Delivery, "--out", s.t.TempDir()), 3)
	})
}
