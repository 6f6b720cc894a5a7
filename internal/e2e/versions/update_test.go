package versions_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton"
	ct "baton/internal/lab/kit/clustertest"
)

func TestAnUpdateSaysWhatChangedAndNeedsConsent(t *testing.T) {
	inStudio(t, func(s *studio) {
		s.render("old/take.wav")
		v1, out := s.send("--to", "bob"), s.TempDir()
		before := s.files(s.receive(s.bob, v1.id, out).Path)
		s.correct()
		ct.Check(s, os.RemoveAll(filepath.Join(s.reel, "old")))
		v2 := s.send("--replaces", v1.id)
		ct.Fails(s, s.bob.Run(s.Context(), "receive", v2.id, "--out", out), 5, "earlier version", "--overwrite")
		equal(s, "a refusal leaves the folder as it was", maps.Equal(before, s.files(filepath.Join(out, "reel"))), true)
		own := filepath.Join(out, "reel", "030b.dpx")
		s.write(own, "mine")
		ct.Fails(s, s.bob.Run(s.Context(), "receive", v2.id, "--out", out, "--overwrite"), 5, "030b.dpx", "may be your own")
		ct.Check(s, os.Remove(own))
		got := s.receive(s.bob, v2.id, out, "--overwrite").Changes
		equal(s, "changes", fmt.Sprint(*got), fmt.Sprint(baton.Changes{Since: v1.Delivery, Added: []string{"030b.dpx"}, Changed: []string{frame(5)}, Removed: []string{frame(20), "old/take.wav"}, InFolder: true}))
	})
}

func TestAnUpdateDeletesNothingOfTheUsersOwn(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1, out := s.send("--to", "bob"), s.TempDir()
		mine := s.receive(s.bob, v1.id, out).Path
		for _, cut := range []int{10, 20, 30} {
			ct.Check(s, os.Remove(filepath.Join(s.reel, frame(cut))))
		}
		v2 := s.send("--replaces", v1.id)
		ct.Fails(s, s.bob.Run(s.Context(), "receive", v2.id, "--out", out), 5, "has removed", "--overwrite")

		retouched := filepath.Join(mine, frame(10))
		delivered := ct.Must(os.Stat(retouched))(s).ModTime()
		s.write(retouched, strings.Repeat("x", frameBytes))
		ct.Check(s, os.Chtimes(retouched, delivered, delivered))
		s.write(filepath.Join(mine, "notes.txt"), "mine")
		want := s.files(mine)
		delete(want, string(filepath.Separator)+frame(20))
		delete(want, string(filepath.Separator)+frame(30))
		got := result[baton.Receipt](s, s.bob, "receive", v2.id, "--out", out, "--overwrite")
		equal(s, "only the frames that are as delivered have gone", maps.Equal(want, s.files(mine)), true)
		equal(s, "what is named as left", fmt.Sprint(got.Extra), fmt.Sprint([]string{retouched, filepath.Join(mine, "notes.txt")}))
	})
}

// Each run is killed a little later than the last, until one ends.
func TestSendsAndUpdatesSurviveKills(t *testing.T) {
	for _, flag := range []string{"--changes-only=false", "--changes-only"} {
		t.Run(flag, func(t *testing.T) {
			inStudio(t, func(s *studio) {
				v1, out := s.send("--to", "bob"), s.TempDir()
				mine := s.receive(s.bob, v1.id, out).Path
				old := s.files(mine)
				s.correct()
				s.insist(s.alice, func() {}, "send", s.reel, "--replaces", v1.id, flag)
				v2, now := s.status(s.bob, v1.id).ReplacedBy.String(), s.files(s.reel)
				s.insist(s.bob, func() {
					for name, data := range s.files(mine) {
						equal(s, name+" is of one version", data == old[name] || data == now[name], true)
					}
				}, "receive", v2, "--out", out, "--overwrite")
				equal(s, "the folder has the new version", maps.Equal(s.files(mine), now), true)
			})
		})
	}
}

func TestAWatchTellsOfANewVersionAndLeavesTheEarlierOne(t *testing.T) {
	inStudio(t, func(s *studio) {
		out := s.TempDir()
		watch := func(sent handoff) baton.Event {
			watching := s.bob.Start(s.Context(), "watch", "--from", "alice", "--out", out, "--json")
			s.edit("status", sent.id, "--wait", "--timeout", "10m")
			time.Sleep(time.Minute)
			events := strings.Split(strings.TrimSpace(watching.Kill().Stdout), "\n")
			var last baton.Event
			ct.Check(s, json.Unmarshal([]byte(events[len(events)-1]), &last))
			return last
		}
		v1 := s.send("--to", "bob")
		watch(v1)
		s.correct()
		last := watch(s.send("--replaces", v1.id, "--changes-only"))
		equal(s, "the last event", fmt.Sprint(last.Kind, last.Version, last.Replaces), fmt.Sprint(baton.EventReceived, 2, v1.Delivery))
		for name, copies := range map[string]int{frame(1): 2, frame(20): 1, "030b.dpx": 1} {
			equal(s, "the copies of "+name, len(ct.Must(filepath.Glob(filepath.Join(out, "*", "reel", name)))(s)), copies)
		}
	})
}

func TestTheChangesAreCountedFromAVersionThatWasSignedFor(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1, out := s.send("--to", "bob"), s.TempDir()
		s.receive(s.bob, v1.id, out)
		s.correct()
		v2 := s.send("--replaces", v1.id)
		s.run(s.bob, []string{"receive", v2.id, "--out", out, "--only", frame(1)})
		s.render(frame(9))
		got := s.receive(s.bob, s.send("--replaces", v2.id).id, out, "--overwrite").Changes
		equal(s, "changes", fmt.Sprint(got.Since, got.Changed, got.Removed), fmt.Sprint(v1.Delivery, []string{frame(5), frame(9)}, []string{frame(20)}))
	})
}

func TestAnUpdateNeverReplacesAFileThatTheSenderDidNotPutThere(t *testing.T) {
	for _, how := range []string{"replaced again", "moved", "cut and added again", "signed elsewhere", "the one before signed elsewhere"} {
		t.Run(how, func(t *testing.T) {
			inStudio(t, func(s *studio) {
				v1, out, name := s.send("--to", "bob"), s.TempDir(), "030b.dpx"
				mine := s.receive(s.bob, v1.id, out).Path
				s.correct()
				next := s.send("--replaces", v1.id)
				ct.Fails(s, s.bob.Run(s.Context(), "receive", next.id, "--out", out), 5)
				switch how {
				case "replaced again":
					s.send("--replaces", next.id)
				case "moved":
					out = s.TempDir()
					ct.Check(s, os.Rename(mine, filepath.Join(out, "reel")))
				case "cut and added again":
					s.receive(s.bob, next.id, out, "--overwrite")
					name = frame(20)
					s.render(name)
					next = s.send("--replaces", next.id)
				case "signed elsewhere":
					s.receive(s.bob, next.id, s.TempDir())
				default:
					s.receive(s.bob, next.id, s.TempDir())
					next = s.send("--replaces", next.id)
				}
				own := filepath.Join(out, "reel", name)
				s.write(own, "mine")
				for range 2 {
					ct.Fails(s, s.bob.Run(s.Context(), "receive", next.id, "--out", out, "--overwrite"), 5, name, "may be your own")
				}
				equal(s, "the user's file", string(ct.Must(os.ReadFile(own))(s)), "mine")
				ct.Check(s, os.Remove(own))
				s.receive(s.bob, next.id, out, "--overwrite")
				s.write(own, "damaged")
				ct.Fails(s, s.bob.Run(s.Context(), "receive", next.id, "--out", out, "--overwrite"), 5, name, "--replace")
				s.receive(s.bob, next.id, out, "--overwrite", "--replace", own)
			})
		})
	}
}
