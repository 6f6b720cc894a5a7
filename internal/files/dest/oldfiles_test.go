package dest

import (
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"baton/internal/lab/kit/treetest"
)

// commitAndClose ends a receive as one does whose receipt fails, and returns its folder of old files.
func commitAndClose(t *testing.T, out string, p *parcel, opts Options) string {
	t.Helper()
	d, err := open(t.Context(), out, p.listing, opts, newHasty())
	must(t, err)
	defer d.Close()
	if !d.Existing() {
		must(t, d.WriteAt(p.contents, 0))
	}
	_, err = d.Commit(t.Context(), p.check)
	must(t, err)
	return d.OldFiles()
}

func TestNoUpdateOverwritesWhatAnEarlierOneHasKept(t *testing.T) {
	v1, v2 := pack(t, files{"film/a": "1", "film/cut": "1"}), pack(t, files{"film/a": "22"})
	out := treetest.Write(t, t.TempDir(), v1.files)
	first := commitAndClose(t, out, v2, v2.over(v1))
	treetest.Write(t, first, files{"film/cut": "painted since"})
	treetest.Write(t, out, files{"film/cut": "1"})
	if resumed := commitAndClose(t, out, v2, v2.over(v1)); resumed != first {
		t.Errorf("the rerun names %q, after %q", resumed, first)
	}
	want := files{"film": treetest.Folder, "film/cut": "painted since", "2": treetest.Folder, "2/film": treetest.Folder, "2/film/cut": "1"}
	expect(t, first, want)

	v2.mustReceive(t, out, v2.over(v1), newHasty())
	treetest.Write(t, out, files{"film/cut": "1"})
	expect(t, commitAndClose(t, out, v2, v2.over(v1)), files{"film": treetest.Folder, "film/cut": "1"})
	expect(t, first, want)
}

func TestWhatIsGivenUpByNameIsKeptEvenWithNoBytes(t *testing.T) {
	p := pack(t, files{"film/a": "1", "film/b": "1"})
	mine := files{"film": treetest.Folder, "film/a": "", "film/b": "mine"}
	out, opts := treetest.Write(t, t.TempDir(), mine), p.over()
	opts.Consent = Consent{Replace: []int{1, 2}}
	expect(t, commitAndClose(t, out, p, opts), mine)
}

func TestALoneFileThatIsGivenUpComesOutOfTheHiddenFolderAfterAKill(t *testing.T) {
	p := pack(t, files{"film": "theirs"})
	out, opts := treetest.Write(t, t.TempDir(), files{"film": "mine"}), p.over()
	opts.Consent = Consent{Replace: []int{0}}
	_, err := p.receive(t.Context(), out, opts, hasty{spy{before: func(call, to string) error {
		if call == "rename" && strings.HasPrefix(to, oldFilesPrefix) {
			return syscall.EIO
		}
		return nil
	}}})
	refused(t, err, "keep")
	var said string
	if FinishUpdates(t.Context(), out, func(line string) { said += line }, unheard); !strings.Contains(said, oldFilesPrefix) {
		t.Errorf("it said %q", said)
	}
	expectRescued(t, out, files{"film": "mine"})
}

func TestOnlyACommitGivesUpAPlanWhoseFolderIsAway(t *testing.T) {
	t.Parallel()
	for at, struck := int64(1), true; struck; at++ {
		out, v1, v2 := halfUpdate(t)
		film := filepath.Join(out, "film")
		must(t, os.Rename(film, film+" aside"))
		var calls atomic.Int64
		d, err := open(t.Context(), out, v2.listing, v2.over(v1), hasty{spy{before: func(string, string) error {
			if calls.Add(1) >= at {
				return syscall.EIO
			}
			return nil
		}}})
		if err == nil {
			err = errors.Join(d.WriteAt(v2.contents, 0), d.Close())
		}
		struck = calls.Load() >= at
		must(t, os.Rename(film+" aside", film))
		if FinishUpdates(t.Context(), out, unheard, unheard); !maps.Equal(filmIn(t, out), filmIn(t, v2.dir)) {
			t.Fatalf("after a rerun that ended at call %d with %v, the folder has %v", at, err, filmIn(t, out))
		}
	}
}

func TestADownloadEndsSoonAfterItsDestinationIsDeleted(t *testing.T) {
	treetest.NotOnWindows(t, "it deletes no folder that is in use")
	const piece = 1 << 20
	reel := make([]byte, 3*lookBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(reel)
	p, out := pack(t, files{"film/reel": "r" + string(reel), "film/sound": "1"}), filepath.Join(t.TempDir(), "out")
	d, err := open(t.Context(), out, p.listing, Options{}, newHasty())
	must(t, err)
	defer d.Close()
	must(t, errors.Join(d.WriteAt(p.contents[:piece], 0), os.RemoveAll(out)))
	for off := piece; off <= lookBytes && err == nil; off += piece {
		err = d.WriteAt(p.contents[off:off+piece], int64(off))
	}
	refused(t, err, "deleted during the download")
	_, err = d.Commit(t.Context(), p.check)
	refused(t, err, "deleted during the download")
}

func TestADiscardTakesTheDownloadThatBeganBesideAPlan(t *testing.T) {
	out, v1, v2 := halfUpdate(t)
	must(t, os.RemoveAll(filepath.Join(out, "film")))
	first := filepath.Join(out, PartialName(v2.listing, v2.over(v1)))
	d, err := open(t.Context(), out, v2.listing, v2.over(v1), newHasty())
	must(t, err)
	if err := DiscardAt(first); !errors.Is(err, ErrBusy) || len(StoppedUpdates(out)) != 1 {
		t.Errorf("during that download a discard gives %v, and leaves the plans %v", err, StoppedUpdates(out))
	}
	must(t, errors.Join(d.WriteAt(v2.contents, 0), d.Close()))
	must(t, DiscardAt(first))
	if left, _ := filepath.Glob(filepath.Join(out, ".baton-*")); len(left) > 0 {
		t.Errorf("a discard has left %v", left)
	}
}

func TestOldFilesAreAsPrivateAsTheyWere(t *testing.T) {
	treetest.NotOnWindows(t, "a file takes its permissions along")
	folders := []string{"film", "film/stays", "film/cut", "film/cut/inner"}
	v1 := pack(t, files{"film/f": "1", "film/stays/a": "1", "film/stays/f": "1", "film/cut/inner/f": "1"})
	v2 := pack(t, files{"film/stays/a": "1"})
	for seed := range uint64(8) {
		random, out, was := rand.New(rand.NewPCG(seed, 0)), treetest.Write(t, t.TempDir(), v1.files), map[string]os.FileInfo{}
		for _, folder := range folders {
			path := filepath.Join(out, folder)
			_ = os.Chown(path, -1, 100+random.IntN(3)) // only root may
			must(t, os.Chmod(path, []os.FileMode{0o700, 0o750, 0o755, 0o770}[random.IntN(4)]))
			was[folder], _ = os.Stat(path)
		}
		kept := commitAndClose(t, out, v2, v2.over(v1))
		for folder, was := range was {
			now, err := os.Stat(filepath.Join(kept, folder))
			if must(t, err); now.Mode() != was.Mode() || groupOf(now) != groupOf(was) {
				t.Errorf("seed %d: %s was %v for group %d, and is %v for group %d", seed, folder, was.Mode(), groupOf(was), now.Mode(), groupOf(now))
			}
		}
	}
}

func TestARerunKeepsOldFilesWhateverHasTakenTheirFoldersName(t *testing.T) {
	treetest.NotOnWindows(t, "it needs symlinks")
	v1, v2 := pack(t, files{"film/a": "1", "film/cut": "1"}), pack(t, files{"film/a": "22"})
	for _, taken := range []string{".", "film"} {
		for _, target := range []string{"", t.TempDir(), "film", "../film"} {
			out := treetest.Write(t, t.TempDir(), v1.files)
			path := filepath.Join(commitAndClose(t, out, v2, v2.over(v1)), taken)
			if must(t, os.RemoveAll(path)); target == "" {
				must(t, os.WriteFile(path, nil, 0o600))
			} else {
				must(t, os.Symlink(target, path))
			}
			treetest.Write(t, out, files{"film/cut": "1"})
			kept := treetest.Read(t, commitAndClose(t, out, v2, v2.over(v1)))
			if expect(t, filepath.Join(out, "film"), files{"a": "22"}); kept["film/cut"]+kept["2/film/cut"] != "1" {
				t.Errorf("with %q leading to %q, it has kept %v", taken, target, kept)
			}
		}
	}
}

func TestARerunKeepsAnEditWhosePlaceHasItsSizeAndTimeAgain(t *testing.T) {
	v1 := pack(t, files{"film/a": "1", "film/cut": "as sent", "film/z": "1"})
	v2 := pack(t, files{"film/a": "22", "film/z": "22", "film/zz": "22"})
	out, opts := treetest.Write(t, t.TempDir(), v1.files), v2.over(v1)
	opts.Series.Earlier[0].Sums = nil
	write := func(content string) {
		treetest.Write(t, out, files{"film/cut": content})
		must(t, os.Chtimes(filepath.Join(out, "film", "cut"), time.Unix(1e9, 0), time.Unix(1e9, 0)))
	}
	write("painted")
	_, err := v2.receive(t.Context(), out, opts, killedAt("film/z"))
	refused(t, err, "film")
	write("as sent")
	v2.mustReceive(t, out, opts, newHasty())
	if kept := slices.Collect(maps.Values(takeOldFiles(t, out))); !slices.Contains(kept, "painted") {
		t.Errorf("it has kept only %q", kept)
	}
	expect(t, out, v2.files)
}
