package dest

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"baton/internal/lab/kit/long"
	"baton/internal/lab/kit/treetest"
)

var sample = files{
	"film/a": "aaaaaa", "film/b": "", "film/l": treetest.Symlink("a"), "film/r/é": "ccccc", "film/r/zeros": "\x00\x00\x00\x00\x00", "film/s/d": "dd",
}

// scenes are a package and what its destination holds at the start.
var scenes = map[string]struct{ content, there files }{
	"file":    {files{"film": "0123456789"}, nil},
	"folder":  {sample, nil},
	"merge":   {sample, files{"film/a": "AAAAAA", "film/b": treetest.Folder, "film/r": treetest.Symlink("s"), "film/s/mine": "m"}},
	"replace": {files{"film/a": "aaaa", "film/b": "bbbb"}, files{"film/a": "aaaa", "film/b": "BBBB"}},
}

// atEveryStep lets stop end a receive at its first call to the disk, then at
// its second, and so on until one gets through. Each must then resume.
func atEveryStep(t *testing.T, stop func(t *testing.T, p *parcel, out string, overwrite bool, step int) (call string)) {
	t.Helper()
	for name, scene := range scenes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := treetest.Write(t, t.TempDir(), scene.content)
			if name == "folder" {
				must(t, os.Chmod(filepath.Join(dir, "film/a"), 0o400))
			}
			p, overwrite := packDir(t, dir), scene.there != nil
			for step, call := 1, "?"; call != ""; step++ {
				out := treetest.Write(t, t.TempDir(), scene.there)
				want := treetest.Read(t, out)
				call = stop(t, p, out, overwrite, step)
				for name, got := range treetest.Read(t, out) {
					if strings.HasPrefix(name, "film") && got != p.files[name] && got != want[name] {
						t.Fatalf("step %d (%s) left %q in %s", step, call, got, name)
					}
				}
				written := p.mustReceive(t, out, Options{Consent: Consent{Overwrite: overwrite}}, failing(nil))
				if written > 0 && slices.Contains([]string{"chtimes", "chmod", "syncFile", "rename", ""}, call) {
					t.Errorf("step %d (%s) lost %d pieces", step, call, written)
				}
				maps.Copy(want, p.files)
				expect(t, out, want)
			}
		})
	}
}

func TestADiskThatFailsAtEveryStep(t *testing.T) {
	long.Only(t)
	atEveryStep(t, func(t *testing.T, p *parcel, out string, overwrite bool, step int) (failed string) {
		t.Helper()
		var calls atomic.Int64
		_, err := p.receive(t.Context(), out, Options{Consent: Consent{Overwrite: overwrite}}, spy{before: func(call, _ string) error {
			n := calls.Add(1)
			if n == int64(step) {
				failed = call
			}
			if n >= int64(step) {
				return syscall.EIO
			}
			return nil
		}})
		if failed != "" {
			refused(t, err, "input/output error")
		}
		return failed
	})
}

// The second run moves what the first has left, and is stopped at each step of that.
func TestARerunThatFailsAtEveryStepLosesNothing(t *testing.T) {
	long.Only(t)
	p := pack(t, sample)
	for _, first := range []string{"syncFile a", "syncFolder ."} {
		for step, stopped := int64(1), true; stopped; step++ {
			out := t.TempDir()
			_, err := p.receive(t.Context(), out, Options{}, spy{before: func(call, name string) error {
				return map[string]error{first: syscall.EIO}[call+" "+name]
			}})
			refused(t, err, "input/output error")
			var calls atomic.Int64
			_, err = p.receive(t.Context(), out, Options{}, spy{before: func(string, string) error {
				return map[bool]error{true: syscall.EIO}[calls.Add(1) >= step]
			}})
			stopped = err != nil
			if written := p.mustReceive(t, out, Options{}, failing(nil)); written > 0 {
				t.Errorf("after %s, step %d lost %d pieces", first, step, written)
			}
			expect(t, out, p.files)
		}
	}
}

func TestAStopBetweenCommitAndFinish(t *testing.T) {
	p, out := pack(t, sample), t.TempDir()
	d, err := Open(t.Context(), out, p.listing, Options{})
	must(t, err)
	must(t, d.WriteAt(p.contents, 0))
	path, err := d.Commit(t.Context(), p.check)
	must(t, err)
	must(t, d.Close())
	d, err = Open(t.Context(), out, p.listing, Options{})
	must(t, err)
	if path != filepath.Join(out, "film") || !d.Existing() || d.WriteAt(p.contents, 0) == nil || d.Replace(t.Context()) == nil {
		t.Errorf("%s is not seen as existing, or can be written", path)
	}
	must(t, d.Close())
	expect(t, out, p.files)
}

// A power cut can keep the mark and lose any part of the tree.
func TestResumeAfterPartsOfTheTreeAreLost(t *testing.T) {
	p := pack(t, sample)
	for i := range p.listing.Entries {
		out := t.TempDir()
		d, err := Open(t.Context(), out, p.listing, Options{})
		must(t, err)
		must(t, d.WriteAt(p.contents, 0))
		must(t, d.Close())
		must(t, os.RemoveAll(d.stage.tree.Path(i)))
		p.mustReceive(t, out, Options{}, disk{})
		expect(t, out, p.files)
	}
}

func TestEverythingIsSyncedBeforeItGetsItsName(t *testing.T) {
	treetest.NotOnWindows(t, "each file is synced there as soon as it is finished, and not after the last one")
	var (
		mu    sync.Mutex
		calls []string
	)
	pack(t, sample).mustReceive(t, t.TempDir(), Options{}, spy{before: func(call, name string) error {
		mu.Lock()
		defer mu.Unlock()
		calls = append(calls, call+" "+filepath.Base(name))
		return nil
	}})
	lastChange := 0
	for i, call := range calls {
		if !strings.HasPrefix(call, "sync") && !strings.HasPrefix(call, "rename") {
			lastChange = i
		}
	}
	rename := slices.Index(calls, "rename film")
	for _, want := range []string{"File a", "File b", "File é", "File zeros", "File d", "Folder r", "Folder s", "Folder film"} {
		if !slices.Contains(calls[lastChange:rename], "sync"+want) {
			t.Errorf("no sync%s between the last change and the rename: %q", want, calls)
		}
	}
	for _, folder := range []string{".", "film", treeName} {
		if !slices.Contains(calls[rename:], "syncFolder "+folder) {
			t.Errorf("%s is not synced after the rename: %q", folder, calls)
		}
	}
}

// stopMerge leaves out as a merge does that has moved film/r into place, and not yet film/s.
func stopMerge(t *testing.T, p *parcel) (out string) {
	t.Helper()
	out = treetest.Write(t, t.TempDir(), files{"film/a": p.files["film/a"]})
	_, err := p.receive(t.Context(), out, Options{}, spy{before: func(call, name string) error {
		return map[string]error{"rename film/s": syscall.EIO}[call+" "+name]
	}})
	refused(t, err, "input/output error")
	return out
}

func TestAnInterruptedMergeMovesNothingOfTheUsers(t *testing.T) {
	p := pack(t, sample)
	out := treetest.Write(t, stopMerge(t, p), files{"film/notes": "mine", "film/r/notes": "mine too"})
	before := treetest.Read(t, filepath.Join(out, "film"))
	_, err := p.receive(t.Context(), out, Options{}, disk{})
	refused(t, err, "not in the package")
	expect(t, filepath.Join(out, "film"), before)
	if n := p.mustReceive(t, out, Options{Consent: Consent{AddBeside: true}}, disk{}); n > 0 {
		t.Errorf("%d pieces were lost", n)
	}
	want := maps.Clone(p.files)
	maps.Copy(want, files{"film/notes": "mine", "film/r/notes": "mine too"})
	expect(t, out, want)
}

func TestANameThatTheDiskFailedToStoreIsGivenAgain(t *testing.T) {
	p, out, renames := pack(t, sample), t.TempDir(), 0
	failing := spy{before: func(call, _ string) error {
		if call == "rename" {
			renames++
		} else if call == "syncFolder" && renames > 0 {
			return syscall.EIO
		}
		return nil
	}}
	_, err := p.receive(t.Context(), out, Options{}, failing)
	refused(t, err, "input/output error")
	beside := strings.Repeat("a name that fills a block ", 9) + "up"
	treetest.Write(t, out, files{"film/notes": "mine", beside: ""})
	_, err = p.receive(t.Context(), out, Options{Consent: Consent{AddBeside: true}}, disk{})
	refused(t, err, "film/notes", "failed to store")
	must(t, os.Remove(filepath.Join(out, "film/notes")))
	p.mustReceive(t, out, Options{}, disk{})
	must(t, os.Remove(filepath.Join(out, beside)))
	expect(t, out, p.files)
}

func TestWhatAnInterruptedMergeLeftIsCheckedAgain(t *testing.T) {
	p := pack(t, sample)
	out := treetest.Write(t, stopMerge(t, p), files{areaOf(t, p) + "/tree/film/s/d": "XX"})
	p.mustReceive(t, out, Options{}, disk{})
	expect(t, out, p.files)
}

func TestFilesThatAnEarlierReleaseHidAreNotDeleted(t *testing.T) {
	p := pack(t, sample)
	hidden := areaOf(t, p) + "/tree/film/s/notes"
	out := treetest.Write(t, stopMerge(t, p), files{hidden: "mine"})
	_, err := p.receive(t.Context(), out, Options{}, disk{})
	refused(t, err, hidden, "your own")
	must(t, os.Remove(filepath.Join(out, hidden)))
	p.mustReceive(t, out, Options{}, disk{})
	expect(t, out, p.files)
}

func TestPartialDataThatCannotBeExaminedIsKept(t *testing.T) {
	p, out := pack(t, sample), t.TempDir()
	d, err := Open(t.Context(), out, p.listing, Options{})
	must(t, err)
	must(t, d.WriteAt(p.contents, 0))
	must(t, d.area.own.Close()) // every look into the area fails from here on
	if _, err := d.area.has(readyMark); err == nil || d.survey(t.Context()) == nil {
		t.Error("a failed look passes for absence")
	}
	must(t, d.Close())
	if n := p.mustReceive(t, out, Options{}, disk{}); n > 0 {
		t.Errorf("%d pieces were lost", n)
	}
}

func TestOnlyAMergeOfAnEarlierReleaseIsNotDiscardedUnseen(t *testing.T) {
	p := pack(t, sample)
	area := areaOf(t, p)
	must(t, DiscardAt(filepath.Join(stopMerge(t, p), area)))
	out := treetest.Write(t, stopMerge(t, p), files{area + "/" + sealedMark: "", area + "/tree/film/s/notes": "mine"})
	refused(t, DiscardAt(filepath.Join(out, area)), "your own")
	if got := treetest.Read(t, out)[area+"/tree/film/s/notes"]; got != "mine" {
		t.Errorf("the user's file holds %q", got)
	}
}
