package versions_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"baton"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

// A twin is a package whose correction is under way.
type twin struct {
	studio
	v1, v2 string
}

func (s *studio) newTwin(changedFrames int) *twin {
	w := &twin{studio: *s}
	w.reel = filepath.Join(s.TempDir(), "reel")
	ct.Check(s, os.CopyFS(w.reel, os.DirFS(s.reel)))
	w.v1 = w.send("--to", "bob,dave", "--expires", "2d", "--volunteers", ct.Volunteers(s, 0, 1, 2)).id
	for i := range changedFrames {
		w.render(frame(i))
	}
	return w
}

// Each seed makes the same edits, before and after the handoff, to a correction that borrows and to one that does
// not. Then all relays that first held them die.
func TestACorrectionThatBorrowsFaresAsOneThatIsWhole(t *testing.T) {
	t.Parallel()
	edits := []func(*twin){
		func(w *twin) { w.edit("add", w.v2, "--to", "carol") },
		func(w *twin) { w.edit("revoke", w.v2, "--to", "dave") },
		func(w *twin) { w.edit("expire", w.v2, "--expires", "30d") },
		func(w *twin) { w.edit("cancel", w.v1) },
		func(w *twin) {
			widen := []string{"widen", w.v2, "--volunteers", ct.Volunteers(w, 3, 4, 5)}
			if w.status(w.alice, w.v1).State != baton.Cancelled {
				widen = append(widen, w.v1)
			}
			w.edit(widen...)
		},
		func(w *twin) { equal(&w.studio, "the upload that goes on", w.send("--replaces", w.v1).id, w.v2) },
	}
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			inStudio(t, func(s *studio) {
				order, twins := rand.New(rand.NewPCG(seed, 0)).Perm(len(edits)), []*twin{s.newTwin(2), s.newTwin(frames)}
				for i, w := range twins {
					sending := s.alice.Start(s.Context(), "send", w.reel, "--replaces", w.v1, "--limit", "20kB")
					w.v2 = s.awaitUpload()
					sending.Kill()
					for _, at := range order {
						edits[at](w)
					}
					equal(s, "it borrows", s.status(s.alice, w.v2).BorrowsFrom.String() == w.v1, i == 0)
				}
				for _, relay := range s.Relays()[:3] {
					ct.Check(s, relay.Kill())
					time.Sleep(15 * time.Minute)
				}
				for _, w := range twins {
					s.hasTerms(w.send("--replaces", w.v1), 30*day, day, 6)
					equal(s, "the verdict", s.status(s.alice, w.v2).Custody, baton.Safe)
					ct.Fails(s, s.dave.Run(s.Context(), "receive", w.v2, "--out", s.TempDir()), 3)
					w.receive(s.carol, w.v2, s.TempDir())
					w.receive(s.bob, w.v2, s.TempDir())
				}
			})
		})
	}
}

func TestTheOperatorCountsACorrectionWhoseBorrowedLotsAreLost(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1 := s.send("--to", "bob")
		s.correct()
		s.patch(v1, v1)
		s.loseLots(v1.id)
		ct.Eventually(s, time.Hour, func() error {
			time.Sleep(time.Minute)
			return ct.Want("the lost deliveries", result[console.Network](s, s.alice, "network", "status").Lost, 2)
		})
	})
}
