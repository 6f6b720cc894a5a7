package dest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/lab/kit/treetest"
)

// retouch changes a file's bytes, and leaves its size and modification time as they were.
func retouch(t *testing.T, path string, random *rand.Rand) {
	t.Helper()
	info, err := os.Stat(path)
	must(t, err)
	must(t, os.WriteFile(path, fmt.Appendf(nil, "%0*d", info.Size(), random.IntN(1e8)), 0o600))
	must(t, os.Chtimes(path, info.ModTime(), info.ModTime()))
}

// A worker agrees to every refusal, and goes on working: between two runs, and just before a run's moves.
type worker struct {
	*testing.T
	*parcel
	random         *rand.Rand
	out            string
	edits          int   // that are still to come
	there, givenUp files // what the worker has last written, and has agreed to lose
}

func newWorker(t *testing.T, seed uint64) *worker {
	w, sent := &worker{T: t, random: rand.New(rand.NewPCG(seed, 1)), there: files{}}, files{}
	for i := range 1 + w.random.IntN(2*fewDoubts) {
		name := fmt.Sprintf("film/%02d", i)
		sent[name] = "as was sent!"
		w.there[name] = []string{sent[name], sent[name], "the user's  ", "the user's own"}[w.random.IntN(4)]
	}
	w.parcel, w.out, w.edits = pack(t, sent), treetest.Write(t, t.TempDir(), w.there), w.random.IntN(4)
	w.there = treetest.Read(t, w.out)
	return w
}

func (w *worker) work(context.Context) error {
	if w.edits > 0 && w.random.IntN(2) == 0 {
		w.edits--
		retouch(w.T, filepath.Join(w.out, w.listing.Path(1+w.random.IntN(len(w.listing.Entries)-1))), w.random)
		w.there = treetest.Read(w.T, w.out)
	}
	return nil
}

func (w *worker) run(consent Consent) error {
	_, err := w.receive(w.Context(), w.out, Options{Consent: consent, Proceed: w.work}, disk{})
	now := treetest.Read(w.T, w.out)
	for name := range w.files {
		if had := w.there[name]; now[name] != had && (err != nil || w.givenUp[name] != had) {
			w.Fatalf("%s has lost %q, and %q was given up; the run ended with %v", name, had, w.givenUp[name], err)
		}
	}
	return err
}

func (w *worker) agree(refusal *InTheWay) Consent {
	w.givenUp = files{}
	for _, i := range refusal.Entries {
		name := w.listing.Path(i)
		if w.givenUp[name] = w.there[name]; !strings.Contains(refusal.Error(), name) || w.there[name] == w.files[name] {
			w.Fatalf("%s holds %q, and is asked about in these words: %v", name, w.there[name], refusal)
		}
	}
	must(w.T, w.work(w.Context()))
	return Consent{Seen: refusal.Stamps}
}

func TestConsentIsForTheNamedFilesAsTheyWere(t *testing.T) {
	treetest.NotOnWindows(t, treetest.NeedsWriters)
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, consent := newWorker(t, seed), Consent{}
			for round, err := 0, w.run(consent); err != nil; round, err = round+1, w.run(consent) {
				if refusal, is := errors.AsType[*InTheWay](err); is && round < 10 {
					consent = w.agree(refusal)
				} else if !errors.As(err, new(*Changed)) {
					t.Fatalf("round %d: %v", round, err)
				}
			}
			expect(t, filepath.Join(w.out, "film"), treetest.Read(t, filepath.Join(w.dir, "film")))
		})
	}
}

func TestAFileThatIsNamedByItsPathIsGivenUpAsTheRunFindsIt(t *testing.T) {
	p := pack(t, files{"film/a": "sent", "film/b": "sent"})
	for _, name := range []string{"film/a", "film/b"} { // one is edited, and one is new
		out := treetest.Write(t, t.TempDir(), files{"film/a": "old"})
		d, err := Open(t.Context(), out, p.listing, Options{Consent: Consent{Replace: []int{1, 2}}})
		must(t, err)
		must(t, d.WriteAt(p.contents, 0))
		treetest.Write(t, out, files{name: "new work"})
		_, err = d.Commit(t.Context(), p.check)
		must(t, d.Close())
		refused(t, err, filepath.FromSlash(name)+": has changed since it was named")
		if got := treetest.Read(t, out)[name]; got != "new work" {
			t.Errorf("%s holds %q", name, got)
		}
	}
}

func TestConsentForOneFolderIsNoneForAnother(t *testing.T) {
	p, out := pack(t, files{"film/a": "sent"}), treetest.Write(t, t.TempDir(), files{"one/film/a": "old"})
	_, err := p.receive(t.Context(), filepath.Join(out, "one"), Options{}, disk{})
	refusal, _ := errors.AsType[*InTheWay](err)
	must(t, os.Rename(filepath.Join(out, "one"), filepath.Join(out, "other")))
	_, err = p.receive(t.Context(), filepath.Join(out, "other"), Options{Consent: Consent{Seen: refusal.Stamps}}, disk{})
	refused(t, err, "has changed since it was named")
}
