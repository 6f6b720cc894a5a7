package dest

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"baton/internal/lab/kit/treetest"
)

func tag(t *testing.T, path string) {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	must(t, err)
	_, err = f.WriteString("TAG")
	must(t, errors.Join(err, f.Close()))
}

func wantChanged(t *testing.T, p *parcel, d *Dest, want ...Range) {
	t.Helper()
	_, err := d.Commit(t.Context(), p.check)
	if changed, ok := errors.AsType[*Changed](err); !ok || !slices.Equal(changed.Ranges, want) {
		t.Fatalf("got %v, want changes in %v", err, want)
	}
}

// The file's times can't tell the first from the stage's own write, and the second comes after they are set.
func TestAChangeIsNoticedAtAnyMoment(t *testing.T) {
	treetest.NotOnWindows(t, treetest.NeedsWriters)
	p := pack(t, files{"film/a": "small", "film/b": noise(largeFileBytes)})
	for _, moment := range []string{"write", "syncFile"} {
		var d *Dest
		out, pending := t.TempDir(), false
		v := spy{before: func(call, name string) error {
			if call == moment && filepath.Base(name) == "b" && pending {
				pending = false
				tag(t, d.stage.tree.Path(2))
			}
			return nil
		}}
		d, err := open(t.Context(), out, p.listing, Options{}, v)
		must(t, err)
		must(t, d.WriteAt(p.contents[:1<<20], 0))
		pending = true
		must(t, d.WriteAt(p.contents[1<<20:], 1<<20))
		wantChanged(t, p, d, Range{Off: 5, Length: largeFileBytes})
		must(t, d.WriteAt(p.contents[5:], 5))
		_, err = d.Commit(t.Context(), p.check)
		must(t, errors.Join(err, d.Finish()))
		expect(t, out, p.files)
	}
}

func TestAPackageThatIsThereMustNotChangeWhileItIsChecked(t *testing.T) {
	treetest.NotOnWindows(t, treetest.NeedsWriters)
	p, out := pack(t, files{"film/a": "first", "film/b": "second"}), t.TempDir()
	p.mustReceive(t, out, Options{}, disk{})
	d, err := Open(t.Context(), out, p.listing, Options{})
	must(t, err)
	defer d.Close()
	tag(t, filepath.Join(out, "film/b"))
	wantChanged(t, p, d, Range{Off: 5, Length: 6})
}

func TestConsentReplacesOnlyWhatWasNamed(t *testing.T) {
	p := pack(t, files{"film/a": "longer", "film/b": "theirs"})
	out := treetest.Write(t, t.TempDir(), files{"film/a": "old", "film/mine": "notes"})
	var consent Consent
	for _, named := range []int{1, 2} {
		_, err := p.receive(t.Context(), out, Options{Consent: consent}, disk{})
		refusal, ok := errors.AsType[*InTheWay](err)
		if !ok || !slices.Equal(refusal.Entries, []int{named}) {
			t.Fatalf("got %v, want entry %d in the way", err, named)
		}
		if named == 1 { // after the user has been asked
			treetest.Write(t, out, files{"film/b": "edited"})
		}
		expect(t, filepath.Join(out, "film"), files{"a": "old", "b": "edited", "mine": "notes"})
		consent.Replace = append(consent.Replace, refusal.Entries...)
	}
	p.mustReceive(t, out, Options{Consent: consent}, disk{})
	expect(t, filepath.Join(out, "film"), files{"a": "longer", "b": "theirs", "mine": "notes"})
}

func TestARespelledNameIsExtraOnlyIfItIsAnotherFile(t *testing.T) {
	const composed, decomposed = "\u00e9", "e\u0301"
	for sent, listed := range map[string]string{composed: decomposed, decomposed: composed, "Renders": "renders"} {
		p := pack(t, files{"film/" + sent: "1"})
		extra := func(opens bool, names ...string) []string {
			v := (&shape{listing: p.listing}).view(map[bool]string{true: filepath.Join(p.dir, "film"), false: t.TempDir()}[opens])
			defer v.Close()
			folder := v.spellingsAmong(names, 0, []int32{1})
			return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return folder.entryOf(name) >= 0 })
		}
		if alone, beside, instead := extra(true, listed), extra(true, sent, listed), extra(false, listed); len(alone) > 0 || len(beside) != 1 || len(instead) != 1 {
			t.Errorf("extra are %q alone, %q beside the listed name, and %q where that is missing", alone, beside, instead)
		}
	}
}

// A Shift-JIS share lists one wave dash, and opens the file under either.
func TestANameThatOpensButIsNotListedIsFoundByItsFile(t *testing.T) {
	const sent, listed = "\u301c", "\uff5e"
	p := pack(t, files{"film/" + sent: "1"})
	top := treetest.Write(t, filepath.Join(p.dir, "film"), files{"cut": "22"})
	must(t, os.Link(filepath.Join(top, sent), filepath.Join(top, listed)))
	v := (&shape{listing: p.listing}).view(top)
	defer v.Close()
	if folder := v.spellingsAmong([]string{listed, "cut"}, 0, []int32{1}); folder.entryOf(listed) != 1 || folder.entryOf("cut") != -1 {
		t.Errorf("the other spelling is entry %d, and the other file %d", folder.entryOf(listed), folder.entryOf("cut"))
	}
}

// untimed is a file system whose times don't show every write.
type untimed struct{ spy }

func (untimed) timekeeping(string) timekeeping { return someTimes }

// tagQuietly writes to a file, and puts its time back.
func tagQuietly(t *testing.T, path string) {
	time.Sleep(kernelTick) // before Linux 6.13, the change time would not show it in the tick of a rename
	before, err := os.Stat(path)
	must(t, err)
	tag(t, path)
	must(t, os.Chtimes(path, before.ModTime(), before.ModTime()))
}

func TestAWriteDuringBatonsOwnToASmallFileIsNoticed(t *testing.T) {
	treetest.NotOnWindows(t, treetest.NeedsWriters)
	p := pack(t, files{"film/a": "first", "film/b": "second"})
	var d *Dest
	var kept *os.File
	d, err := open(t.Context(), t.TempDir(), p.listing, Options{}, spy{before: func(call, _ string) (err error) {
		if call == "write" && kept != nil {
			_, err = kept.WriteAt([]byte("X"), 0)
		}
		return err
	}})
	must(t, err)
	defer d.Close()
	must(t, d.WriteAt(p.contents[:8], 0))
	kept, err = os.OpenFile(d.stage.tree.Path(2), os.O_WRONLY, 0)
	must(t, err)
	defer kept.Close()
	must(t, d.WriteAt(p.contents[8:], 8))
	wantChanged(t, p, d, Range{Off: 5, Length: 6})
}

func TestAFileThatChangesOnceItIsReadBackIsNotCommitted(t *testing.T) {
	treetest.NotOnWindows(t, treetest.NeedsChangeTimes)
	p, quiet := pack(t, files{"film/a": "first", "film/b": "second"}), failing(nil)
	for name, v := range map[string]volume{"true times": quiet, "no such times": untimed{quiet}} {
		for _, there := range []files{nil, {"film/a": "first", "film/b": "second"}} {
			out := treetest.Write(t, t.TempDir(), there)
			d, err := open(t.Context(), out, p.listing, Options{}, v)
			must(t, err)
			check := p.check
			if d.Existing() {
				tagQuietly(t, filepath.Join(out, "film/a"))
			} else {
				must(t, d.WriteAt(p.contents, 0))
				once := sync.OnceFunc(func() { tagQuietly(t, d.stage.tree.Path(1)) })
				check = func(ctx context.Context, files *View, ranges []Range) ([]Range, error) {
					defer once()
					return p.check(ctx, files, ranges)
				}
			}
			if _, err = d.Commit(t.Context(), check); err == nil {
				t.Fatalf("%s: wrong bytes were committed", name)
			}
			refused(t, err, "film/a: changed after")
			must(t, d.Close())
		}
	}
}

func TestAMergeIsNotCommittedIfAFileChangesAmongItsMoves(t *testing.T) {
	treetest.NotOnWindows(t, treetest.NeedsChangeTimes)
	p := pack(t, files{"film/a": "there", "film/b": "moved", "film/c": "last"})
	for _, name := range []string{"film/a", "film/b"} {
		out := treetest.Write(t, t.TempDir(), files{"film/a": "there"})
		_, err := p.receive(t.Context(), out, Options{}, spy{before: func(call, to string) error {
			if call == "rename" && to == "film/c" {
				tagQuietly(t, filepath.Join(out, name))
			}
			return nil
		}})
		refused(t, err, name+": changed after")
	}
}

func TestTheHiddenFolderIsNamedBeforeItIsMade(t *testing.T) {
	var named string
	d, err := Open(t.Context(), t.TempDir(), pack(t, files{"film/a": "1"}).listing, Options{Staging: func(folder string) {
		if _, err := os.Lstat(folder); err != nil {
			named = folder
		}
	}})
	must(t, err)
	if named != d.PartialPath() {
		t.Errorf("%q was named in time, and not %q", named, d.PartialPath())
	}
	must(t, d.Close())
}

func TestASecondMergeWaitsUntilTheFirstIsClosed(t *testing.T) {
	out, waiting := treetest.Write(t, t.TempDir(), files{"film/a": "0", "film/z": "0"}), make(chan struct{})
	one, two := pack(t, files{"film/a": "11", "film/z": "0"}), pack(t, files{"film/a": "0", "film/z": "22"})
	options := Options{Consent: Consent{Overwrite: true}}
	first, err := Open(t.Context(), out, one.listing, options)
	must(t, err)
	must(t, first.WriteAt(one.contents, 0))
	_, err = first.Commit(t.Context(), one.check)
	must(t, err)
	told, done := sync.OnceFunc(func() { close(waiting) }), make(chan error, 1)
	options.Wait = func(reason string) {
		if reason != "" {
			told()
		}
	}
	go func() {
		_, err := two.receive(t.Context(), out, options, disk{})
		done <- err
	}()
	select {
	case err := <-done:
		t.Fatalf("it did not wait: %v", err)
	case <-waiting:
	}
	expect(t, filepath.Join(out, "film"), files{"a": "11", "z": "0"})
	must(t, errors.Join(first.Finish(), <-done))
	expect(t, out, two.files)
}

func TestAFolderThatIsDeletedFromThePartialDataIsMadeAgain(t *testing.T) {
	p, out := pack(t, files{"film/a": "1", "film/empty/too": treetest.Folder}), t.TempDir()
	d, err := Open(t.Context(), out, p.listing, Options{})
	must(t, err)
	must(t, d.WriteAt(p.contents, 0))
	must(t, os.RemoveAll(d.stage.tree.Path(2)))
	_, err = d.Commit(t.Context(), p.check)
	must(t, errors.Join(err, d.Finish()))
	expect(t, out, p.files)
}

func TestAPackageMayBeMovedOnAsSoonAsItHasItsName(t *testing.T) {
	treetest.NotOnWindows(t, "under Wine, the handle of a folder that has moved is invalid")
	for _, content := range []files{sample, {"film": "a lone file"}} {
		moveOn(t, pack(t, content))
	}
}

func moveOn(t *testing.T, p *parcel) {
	t.Helper()
	for _, timed := range []bool{true, false} {
		out, next := t.TempDir(), t.TempDir()
		mover := spy{before: func(call, name string) error {
			if call == "syncFolder" && name == "." {
				_ = os.Rename(filepath.Join(out, "film"), filepath.Join(next, "film")) // once it is there
			}
			return nil
		}}
		p.mustReceive(t, out, Options{}, map[bool]volume{true: mover, false: untimed{mover}}[timed])
		expect(t, next, p.files)
	}
}

// A job that sets permissions every few minutes moves the change times during each read of a large package.
// Nothing then shows that no write came with it.
func TestFilesThatAreTouchedAtEveryReadArriveOnlyOnceThatStops(t *testing.T) {
	treetest.NotOnWindows(t, treetest.NeedsChangeTimes)
	p := pack(t, files{"film/a": "first", "film/b": "second"})
	for _, there := range []files{nil, {"film/a": "first"}} {
		out := treetest.Write(t, t.TempDir(), there)
		d, err := open(t.Context(), out, p.listing, Options{}, untimed{failing(nil)})
		must(t, err)
		must(t, d.WriteAt(p.contents, 0))
		_, err = d.Commit(t.Context(), func(ctx context.Context, files *View, ranges []Range) ([]Range, error) {
			at := d.final.tree
			if !d.Existing() {
				at = d.stage.tree
			}
			time.Sleep(kernelTick)
			must(t, os.Chmod(at.Path(2), 0o600))
			return p.check(ctx, files, ranges)
		})
		refused(t, err, "is touched again")
		_, err = d.Commit(t.Context(), p.check)
		must(t, errors.Join(err, d.Finish()))
		expect(t, out, p.files)
	}
}

func TestWithoutChangeTimesAWriteAfterTheLastReadOfTheStageIsNoticed(t *testing.T) {
	treetest.NotOnWindows(t, treetest.NeedsWriters)
	p := pack(t, files{"film/a": "there", "film/b": "moved", "film/c": "last"})
	staged := PartialName(p.listing, Options{}) + "/tree/"
	for _, c := range []struct {
		there        files
		move, tagged string
	}{
		{nil, "film", staged + "film/a"},
		{files{"film/a": "there"}, "film/b", staged + "film/c"},
		{files{"film/a": "there"}, "film/c", "film/a"},
	} {
		out := treetest.Write(t, t.TempDir(), c.there)
		_, err := p.receive(t.Context(), out, Options{}, timeless{spy{before: func(call, to string) error {
			if call == "rename" && to == c.move {
				tagQuietly(t, filepath.Join(out, c.tagged))
			}
			return nil
		}}})
		refused(t, err, filepath.Base(c.tagged)+": changed after")
	}
}

// timeless is a file system that stores no change times.
type timeless struct{ spy }

func (timeless) timekeeping(string) timekeeping { return noTimes }
