package versions_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/memnet"
)

// little is what a correction may move, all fixed costs included. The reel has three times as much.
const little = frames * frameBytes / 3

// furtherFrame is what a frame adds that has changed besides a correction: the two pieces that it lies in, with parity.
const furtherFrame = 2 * 84 << 10 * 21 / 16

func (s *studio) atMost(what string, got, most int64) {
	s.Helper()
	if got > most {
		s.Fatalf("%s: %d bytes, where at most %d are due", what, got, most)
	}
}

// patch sends the next version, and ends the test unless that borrows from lender.
func (s *studio) patch(replaced, lender handoff, flags ...string) handoff {
	s.Helper()
	return s.patchWithin(little, replaced, lender, flags...)
}

func (s *studio) patchWithin(most int64, replaced, lender handoff, flags ...string) handoff {
	s.Helper()
	sent := s.send(append(flags, "--replaces", replaced.id)...)
	equal(s, "its lender", sent.BorrowsFrom, lender.Delivery)
	s.atMost("uploaded", sent.SentBytes, most)
	return sent
}

func (s *studio) awaitEmptyRelays() {
	s.Helper()
	ct.Eventually(s, ct.Lease+10*time.Minute, func() error {
		return ct.Want("a relay has lots", slices.ContainsFunc(s.Relays(), func(n *cluster.Node) bool { return len(n.SignedLots()) > 0 }), false)
	})
}

func TestOnlyTheChangesGoAndEveryoneGetsTheWholeVersion(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1, bobs, carols := s.send("--to", "bob,carol"), s.TempDir(), s.TempDir()
		s.receive(s.bob, v1.id, bobs)
		s.receive(s.carol, v1.id, carols)
		s.correct()
		v2 := s.patch(v1, v1)
		equal(s, "its size", [2]int64{v2.Bytes, s.status(s.bob, v2.id).Bytes}, [2]int64{frames * frameBytes, frames * frameBytes})
		s.atMost("an update", s.receive(s.bob, v2.id, bobs, "--overwrite").ReceivedBytes, little)

		ct.Check(s, os.Remove(filepath.Join(carols, "reel", frame(12))))
		s.write(filepath.Join(carols, "reel", frame(35)), string(make([]byte, frameBytes)))
		s.atMost("a copy of a damaged one", s.receive(s.carol, v2.id, s.TempDir()).ReceivedBytes, little)

		s.edit("add", v2.id, "--to", "dave")
		equal(s, "what a newcomer finds", s.status(s.dave, v2.id).Custody, baton.Safe)
		daves := s.TempDir()
		s.run(s.dave, []string{"receive", v2.id, "--out", daves, "--only", "00[4-6].dpx"}, "only a part")
		s.receive(s.dave, v2.id, daves)
		link := result[baton.Handoff](s, s.alice, "add", v2.id, "--to-link", "North").Links[0].Secret
		s.run(s.guest(), []string{"show", link}, "030b.dpx", "replaces")
		s.receive(s.guest(), link, s.TempDir())
	})
}

func TestChecksProofsAndHashListsCoverTheWholeVersion(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1, dir := s.send("--to", "bob", "--keep", "0"), s.TempDir()
		s.correct()
		v2 := s.patch(v1, v1, "--mhl", filepath.Join(dir, "sent.mhl"))
		mine := s.receive(s.bob, v2.id, s.TempDir(), "--mhl", filepath.Join(dir, "got.mhl")).Path
		hashes := func(name string) []string {
			return regexp.MustCompile(`>[0-9a-f]{16,}</`).FindAllString(string(ct.Must(os.ReadFile(filepath.Join(dir, name)))(s)), -1)
		}
		equal(s, "the hash lists agree", len(hashes("sent.mhl")) >= frames && slices.Equal(hashes("sent.mhl"), hashes("got.mhl")), true)
		s.edit("cancel", v1.id)
		s.awaitEmptyRelays()

		s.run(s.bob, []string{"check", v2.id, mine})
		s.receive(s.bob, v2.id, filepath.Dir(mine))
		proof := filepath.Join(dir, "proof")
		verify := []string{"verify", proof, "--network", s.NetworkFile, "--files", mine}
		for _, party := range []*cluster.User{s.alice, s.bob} {
			s.run(party, []string{"proof", v2.id, "--with-files", "--out", proof})
			s.run(s.dave, verify)
		}
		s.write(filepath.Join(mine, frame(12)), string(make([]byte, frameBytes))) // which is borrowed
		ct.Fails(s, s.dave.Run(s.Context(), verify...), 4)
		ct.Fails(s, s.bob.Run(s.Context(), "check", v2.id, mine), 4, frame(12))
	})
}

func TestRenumberedFramesAndLaterVersionsBorrowFromTheFirst(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1, bobs, carols := s.send("--to", "bob,carol,dave"), s.TempDir(), s.TempDir()
		s.receive(s.bob, v1.id, bobs)
		s.receive(s.carol, v1.id, carols)
		for i := 3; i < frames-1; i++ {
			ct.Check(s, os.Rename(filepath.Join(s.reel, frame(i+1)), filepath.Join(s.reel, frame(i))))
		}
		v2 := s.patch(v1, v1)
		s.atMost("the second", s.receive(s.bob, v2.id, bobs, "--overwrite").ReceivedBytes, little)
		s.edit("cancel", v1.id)
		s.render(frame(30))
		ct.Check(s, os.Remove(filepath.Join(s.reel, frame(10))))
		v3 := s.patch(v2, v1)
		s.edit("cancel", v2.id)
		s.awaitRelease(v2.id)
		s.atMost("the third after the second", s.receive(s.bob, v3.id, bobs, "--overwrite").ReceivedBytes, little)
		s.atMost("the third after the first", s.receive(s.carol, v3.id, carols, "--overwrite").ReceivedBytes, little)
		s.receive(s.dave, v3.id, s.TempDir())
	})
}

// Whenever and however the earlier version ends, a house that never had it gets all of the new one, and then the relays keep nothing.
func TestTheEarlierVersionMayEndAtAnyStage(t *testing.T) {
	endings := map[baton.State]func(s *studio, id string, justBefore func()){
		baton.Cancelled: func(s *studio, id string, justBefore func()) {
			justBefore()
			s.edit("cancel", id)
		},
		baton.Expired: func(s *studio, id string, justBefore func()) {
			justBefore()
			s.edit("expire", id, "--expires", "1s")
		},
		baton.Delivered: func(s *studio, id string, justBefore func()) {
			justBefore()
			s.run(s.bob, []string{"receive", id, "--out", s.TempDir()})
		},
	}
	for state, end := range endings {
		for _, stage := range []string{"before", "at the start", "during", "after"} {
			t.Run(fmt.Sprint(state, " ", stage), func(t *testing.T) {
				inStudio(t, func(s *studio) {
					v1 := s.send("--to", "bob", "--keep", "0")
					s.correct()
					next := []string{"--replaces", v1.id, "--to", "carol"}
					switch stage {
					case "before":
						end(s, v1.id, func() {})
						s.awaitRelease(v1.id)
					case "at the start":
						var sending *cluster.Process
						end(s, v1.id, func() { sending = s.alice.Start(s.Context(), append([]string{"send", s.reel}, next...)...) })
						ct.Check(s, sending.Wait().Err())
					case "during":
						sending := s.alice.Start(s.Context(), append([]string{"send", s.reel, "--limit", "20kB"}, next...)...)
						s.awaitUpload()
						sending.Kill()
						end(s, v1.id, func() {})
						time.Sleep(time.Minute)
					}
					v2 := s.send(next...)
					if stage == "after" {
						end(s, v1.id, func() {})
					}
					time.Sleep(2 * time.Minute)
					borrows, first := v2.BorrowsFrom == v1.Delivery, s.status(s.bob, v1.id)
					equal(s, "it borrows", borrows, stage == "during" || stage == "after" || stage == "at the start" && borrows)
					equal(s, "the first", fmt.Sprint(first.State, first.Released, first.OnlyLent), fmt.Sprint(state, !borrows, borrows))
					ct.Fails(s, s.bob.Run(s.Context(), "receive", v1.id, "--out", s.TempDir()), 3)
					ct.Fails(s, s.alice.Run(s.Context(), "add", v1.id, "--to", "dave"), 1)
					s.receive(s.carol, v2.id, s.TempDir())
					s.awaitEmptyRelays()
					equal(s, "the first in the end", s.status(s.bob, v1.id).State, state)
				})
			})
		}
	}
}

func TestACancelNamesWhatStaysAndALoanOutlastsItsRecordNodes(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1 := s.send("--to", "bob,carol")
		s.correct()
		v2 := s.patch(v1, v1)
		s.run(s.alice, []string{"revoke", v2.id, "--to", "carol"}, "is still for carol")
		s.run(s.alice, []string{"cancel", v1.id}, "stays on the relays", v2.Delivery.Short())
		for _, node := range s.Records() {
			ct.Check(s, node.Kill())
			ct.Check(s, node.Restart(s.Context()))
		}
		time.Sleep(2 * time.Minute)
		s.receive(s.bob, v2.id, s.TempDir())
		s.edit("cancel", v2.id)
		s.awaitEmptyRelays()
	})
}

func TestSafeCoversTheBorrowedLots(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1 := s.send("--to", "bob")
		s.correct()
		sending := s.alice.Start(s.Context(), "send", s.reel, "--replaces", v1.id, "--limit", "20kB")
		id := s.awaitUpload()
		sending.Kill()
		lose := func() {
			for _, relay := range s.Relays() {
				for _, file := range relay.Files(v1.id + "-15-*") {
					ct.Check(s, relay.Kill())
					ct.Check(s, os.Remove(file))
					ct.Check(s, relay.Restart(s.Context()))
				}
			}
		}
		copies := func() (n int) {
			for _, relay := range s.Relays() {
				n += len(relay.Files(v1.id + "-15-*.lot"))
			}
			return n
		}
		equal(s, "copies at first", copies(), 3)
		lose()
		equal(s, "the upload that goes on", s.send("--replaces", v1.id).id, id)
		equal(s, "it has waited for the repair", copies() >= 3, true)

		lose()
		equal(s, "the verdict", s.status(s.alice, id).Custody, baton.Endangered)
		s.receive(s.bob, id, s.TempDir()) // from the lender's parity
	})
}

func TestASendUploadsEverythingIfItsLenderIsLost(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1 := s.send("--to", "bob")
		s.correct()
		sending := s.alice.Start(s.Context(), "send", s.reel, "--replaces", v1.id, "--limit", "20kB")
		id := s.awaitUpload()
		sending.Kill()
		for _, relay := range s.Relays() {
			ct.Check(s, relay.Kill())
			for _, file := range relay.Files(v1.id + "-1?-*") {
				ct.Check(s, os.Remove(file))
			}
		}
		for _, relay := range s.Relays() {
			ct.Check(s, relay.Restart(s.Context()))
		}
		v2 := s.send("--replaces", v1.id)
		equal(s, "its lender", v2.BorrowsFrom, baton.DeliveryID{})
		equal(s, "the first try", s.status(s.alice, id).State, baton.Cancelled)
		s.receive(s.bob, v2.id, s.TempDir())
	})
}

func TestARerunNoticesAChangeAmongTheBorrowedBytes(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1 := s.send("--to", "bob")
		s.correct()
		sending := s.alice.Start(s.Context(), "send", s.reel, "--replaces", v1.id, "--limit", "20kB")
		id := s.awaitUpload()
		sending.Kill()
		path := filepath.Join(s.reel, frame(12))
		before := ct.Must(os.Stat(path))(s).ModTime()
		s.render(frame(12))
		ct.Check(s, os.Chtimes(path, before, before))
		s.receive(s.bob, s.patchWithin(little+furtherFrame, v1, v1).id, s.TempDir())
		equal(s, "the first try", s.status(s.alice, id).State, baton.Cancelled)
	})
}

func TestAVersionBorrowsNothingThatIsHeldOnWeakerTerms(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1 := s.send("--to", "bob", "--copies", "2")
		s.correct()
		v2 := s.send("--replaces", v1.id, "--copies", "3")
		v3 := s.send("--replaces", v2.id, "--volunteers", ct.Volunteers(s, 0, 1, 2, 3))
		equal(s, "lenders", [2]baton.DeliveryID{v2.BorrowsFrom, v3.BorrowsFrom}, [2]baton.DeliveryID{})
		v4 := s.patch(v3, v3)
		ct.Fails(s, s.alice.Run(s.Context(), "widen", v3.id, "--volunteers", ct.Volunteers(s, 4)), 2, "baton widen "+v3.Delivery.Short()+" "+v4.Delivery.Short())
		s.receive(s.bob, v4.id, s.TempDir())
	})
}

func TestADeputyManagesAVersionThatBorrows(t *testing.T) {
	inStudio(t, func(s *studio) {
		s.edit("deputy", "add", "dave")
		v1 := s.send("--to", "bob")
		s.correct()
		v2 := s.patch(v1, v1)
		ct.Fails(s, s.dave.Run(s.Context(), "send", s.reel, "--replaces", v2.id), 3, "only its sender")
		s.run(s.dave, []string{"cancel", v1.id}, "stays on the relays")
		s.run(s.dave, []string{"add", v2.id, "--to", "carol"})
		s.receive(s.carol, v2.id, s.TempDir())
		equal(s, "what the deputy finds", s.status(s.dave, v2.id).Custody, baton.Safe)
	})
}

func TestAPatchNeverMixesTwoStatesOfItsSource(t *testing.T) {
	for _, name := range []string{frame(12), "030b.dpx"} { // one that is borrowed, and one that is new
		t.Run(name, func(t *testing.T) {
			inStudio(t, func(s *studio) {
				v1 := s.send("--to", "bob")
				s.correct()
				path := filepath.Join(s.reel, name)
				before := ct.Must(os.Stat(path))(s).ModTime()
				sending := s.alice.Start(s.Context(), "send", s.reel, "--replaces", v1.id, "--limit", "20kB")
				for !strings.Contains(sending.Stderr(), "asking the network for room") { // after the first read
					time.Sleep(time.Millisecond)
				}
				s.render(name)
				ct.Check(s, os.Chtimes(path, before, before))
				ct.Fails(s, sending.Wait(), 5, "the source changed")
				equal(s, "the first is replaced", s.status(s.bob, v1.id).Replaced(), false)
				s.receive(s.bob, s.patchWithin(little+furtherFrame, v1, v1).id, s.TempDir())
			})
		})
	}
}

// A count of a patch reads its record, and then what it borrows. The record nodes delete the latter at the release.
func TestAReleaseDuringACountIsNoError(t *testing.T) {
	inStudio(t, func(s *studio) {
		const roundTrip = 400 * time.Millisecond
		v1 := s.send("--to", "bob")
		s.correct()
		s.bob.Host.SetLine(memnet.Line{Delay: roundTrip / 2, Up: 1e8, Down: 1e8})
		for trips := 2; trips <= 4; trips++ { // one of these falls between the two reads
			id := s.send("--replaces", v1.id).id
			asking := s.bob.Start(s.Context(), "custody", id)
			time.Sleep(time.Duration(trips) * roundTrip)
			s.edit("cancel", id)
			ct.Check(s, asking.Wait().Err())
		}
	})
}

func TestAVersionThatIsMostlyCutIsDeletedAtItsCancel(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1 := s.send("--to", "bob")
		for i := frames / 4; i < frames; i++ {
			ct.Check(s, os.Remove(filepath.Join(s.reel, frame(i))))
		}
		v2 := s.send("--replaces", v1.id, "--again")
		equal(s, "its lender", v2.BorrowsFrom, baton.DeliveryID{})
		s.edit("cancel", v1.id)
		s.awaitRelease(v1.id)
		s.receive(s.bob, v2.id, s.TempDir())
	})
}
