package dest

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/lab/kit/treetest"
)

func TestPackagesArriveIdentical(t *testing.T) {
	for name, content := range map[string]files{
		"empty file":   {"film": ""},
		"empty folder": {"film": treetest.Folder},
		"one file":     {"film": noise(largeFileBytes + 5)},
		"empty parts":  {"film/0": "", "film/a": "abcde", "film/b": "", "film/c/d/e": treetest.Folder, "film/d": "f", "film/z": ""},
		"ragged large": {"film/a": "abc", "film/b": noise(largeFileBytes + 4097), "film/c": noise(largeFileBytes), "film/d": "z"},
		"odd names": {
			"film/e\u0301": "1", "film/é": "2", "film/\xfe": "3", "film/\xff": "4", "film/R/a": "5", "film/R/A": "6", "film/r/b": "7",
			"film/Con.Reel": "8", "film/take.": "9", `film/a\b:c`: "a", "film/day 1 /-rf": "b", "film/a\r\n\x1b\u202e": "c",
		},
		"links": {
			"film/a": treetest.Symlink("a\xed\xa6"), "film/b": treetest.Symlink("b"), "film/c": treetest.Symlink("."), "film/d": treetest.Symlink("../x"),
		},
	} {
		t.Run(name, func(t *testing.T) {
			if name == "odd names" || name == "links" {
				treetest.NotOnWindows(t, "its source has names and links that can't be made there")
			}
			p, out := pack(t, content), filepath.Join(t.TempDir(), "new", "folder")
			p.mustReceive(t, out, Options{}, disk{})
			expect(t, out, p.files)
			if n := p.mustReceive(t, out, Options{}, disk{}); n > 0 {
				t.Errorf("a second run wrote %d pieces", n)
			}
			expect(t, out, p.files)
		})
	}
}

func TestPathsNearTheLimit(t *testing.T) {
	treetest.NotOnWindows(t, treetest.NeedsLongPaths)
	p := pack(t, files{"film/" + strings.Repeat(strings.Repeat("d", 200)+"/", 19) + "é": "deep"})
	out := filepath.Join(t.TempDir(), strings.Repeat("o", 250), strings.Repeat("o", 250))
	p.mustReceive(t, out, Options{}, disk{})
	if n := p.mustReceive(t, out, Options{}, disk{}); n > 0 {
		t.Errorf("a second run wrote %d pieces", n)
	}
}

func TestASecondReceiveNamesTheFirst(t *testing.T) {
	p, out := pack(t, files{"film/a": "x"}), t.TempDir()
	first, err := Open(t.Context(), out, p.listing, Options{})
	must(t, err)
	must(t, os.WriteFile(first.area.path(stateName), []byte("notes"), 0o600))
	_, err = Open(t.Context(), out, p.listing, Options{})
	refused(t, err, fmt.Sprint("process ", os.Getpid()), "already receiving")
	must(t, first.Close())
	if first.WriteAt([]byte("x"), 0) == nil {
		t.Error("wrote without the lock")
	}
	second, err := Open(t.Context(), out, p.listing, Options{})
	must(t, err)
	if notes, err := os.ReadFile(second.area.path(stateName)); first.Resumed() || !second.Resumed() || string(notes) != "notes" {
		t.Errorf("did not resume: %q, %v", notes, err)
	}
	must(t, second.Discard())
	must(t, second.Close())
	expect(t, out, nil)
}

func TestThingsInTheWay(t *testing.T) {
	treetest.NotOnWindows(t, treetest.NeedsSymlinks)
	p := pack(t, files{"film/same": "1111", "film/other": "2222", "film/reel/a": "3333"})
	out := treetest.Write(t, t.TempDir(), files{
		"film/same": "1111", "film/other": "XXXX", "film/unrelated": "u", "film/reel": treetest.Symlink("../sibling"), "sibling/a": "keep",
	})
	before := treetest.Read(t, out)
	same, err := os.Stat(filepath.Join(out, "film/same"))
	must(t, err)
	_, err = Open(t.Context(), out, p.listing, Options{})
	refused(t, err, "film/reel: is a link where the package has a folder", "film/other")
	expect(t, out, before)

	p.mustReceive(t, out, Options{Consent: Consent{Overwrite: true}}, disk{})
	maps.Copy(before, p.files)
	expect(t, out, before)
	if now, err := os.Stat(filepath.Join(out, "film/same")); err != nil || !os.SameFile(same, now) {
		t.Errorf("an equal file was replaced: %v", err)
	}
}

func TestOnlyOverwriteChangesWhatIsThere(t *testing.T) {
	treetest.NotOnWindows(t, treetest.NeedsSymlinks)
	p := pack(t, files{"film/a": "1111", "film/b": "2222", "film/l": treetest.Symlink("a")})
	for want, there := range map[string]files{
		"film/b: has other content":            {"film/a": "1111", "film/b": "22x2", "film/l": treetest.Symlink("a")},
		"film/a: has other content":            {"film/a": "1x11"},
		"film/a: has another size":             {"film/a": "1"},
		"film/a: is a folder":                  {"film/a": treetest.Folder},
		"film/a: is a link":                    {"film/a": treetest.Symlink("../victim"), "victim": "1111"},
		"film/l: is a link to something":       {"film/l": treetest.Symlink("b")},
		"film: is a file":                      {"film": "x"},
		"film: is a link":                      {"film": treetest.Symlink("real"), "real/a": "1111"},
		"files that are not in the package, s": {"film/known_hosts": "x"},
	} {
		out := treetest.Write(t, t.TempDir(), there)
		before := treetest.Read(t, out)
		_, err := p.receive(t.Context(), out, Options{}, disk{})
		refused(t, err, want)
		after := treetest.Read(t, out)
		maps.DeleteFunc(after, func(name, _ string) bool { return strings.HasPrefix(name, ".baton-") })
		if !maps.Equal(before, after) {
			t.Errorf("%s: %q became %q", want, before, after)
		}
		p.mustReceive(t, out, Options{Consent: Consent{Overwrite: true}}, disk{})
		maps.Copy(before, p.files)
		expect(t, out, before)
	}
	out := treetest.Write(t, t.TempDir(), files{"film/a/precious": "x"})
	_, err := Open(t.Context(), out, p.listing, Options{Consent: Consent{Overwrite: true}})
	refused(t, err, "never replaced")
}

func TestANameTakenAtTheLastMomentIsNotReplaced(t *testing.T) {
	p, out := pack(t, files{"film": "ours"}), t.TempDir()
	_, err := p.receive(t.Context(), out, Options{}, spy{before: func(call, _ string) error {
		if call == "rename" {
			treetest.Write(t, out, files{"film": "theirs"})
		}
		return nil
	}})
	refused(t, err, "in the way")
	_, err = p.receive(t.Context(), out, Options{}, disk{})
	refused(t, err, "in the way")
	if got := treetest.Read(t, out)["film"]; got != "theirs" {
		t.Errorf("the file holds %q", got)
	}
	if n := p.mustReceive(t, out, Options{Consent: Consent{Overwrite: true}}, disk{}); n > 0 {
		t.Errorf("wrote %d pieces again", n)
	}
	expect(t, out, p.files)
}

func TestAPartJoinsAnotherThatTookTheNameAtTheLastMoment(t *testing.T) {
	p, out := pack(t, files{"film/a": "1111", "film/b": "2222"}), t.TempDir()
	part := func(name string) Options {
		only, err := p.listing.Select([]string{name})
		must(t, err)
		return Options{Only: only}
	}
	p.mustReceive(t, out, part("a"), spy{before: func(call, name string) error {
		if call == "rename" && name == "film" {
			p.mustReceive(t, out, part("b"), disk{})
		}
		return nil
	}})
	expect(t, out, p.files)
}

func TestSomeFilesAndThenTheRest(t *testing.T) {
	p, out := pack(t, files{"film/a": "111", "film/r/b.wav": "22222", "film/r/c": "333", "film/s/é": "4"}), t.TempDir()
	only, err := p.listing.Select([]string{"*.wav"})
	must(t, err)
	for range 2 {
		p.mustReceive(t, out, Options{Only: only}, disk{})
		expect(t, out, files{"film": treetest.Folder, "film/r": treetest.Folder, "film/r/b.wav": "22222"})
	}
	p.mustReceive(t, out, Options{}, disk{})
	expect(t, out, p.files)
}

func TestAFileDeletedMeanwhileFailsTheCommit(t *testing.T) {
	treetest.NotOnWindows(t, treetest.NeedsWriters)
	p := pack(t, files{"film/a": "1234"})
	d, err := Open(t.Context(), t.TempDir(), p.listing, Options{})
	must(t, err)
	defer d.Close()
	must(t, d.WriteAt(p.contents[:2], 0))
	must(t, d.stage.release(false))
	must(t, os.Remove(d.stage.tree.Path(1)))
	refused(t, d.WriteAt(p.contents[2:], 2), "film/a")
	_, err = d.Commit(t.Context(), p.check)
	refused(t, err, "film/a")
	if d.Finish() == nil {
		t.Error("finished without a commit")
	}
}

func TestInspect(t *testing.T) {
	p := pack(t, files{"film/1": "11", "film/2": "22", "film/r/3": "33"})
	top := filepath.Join(p.dir, "renamed")
	must(t, os.Rename(filepath.Join(p.dir, "film"), top))
	treetest.Write(t, top, files{".DS_Store": "junk", "r/notes": "mine"})
	v, err := Inspect(t.Context(), top, p.listing)
	must(t, err)
	defer v.Close()
	got := make([]byte, 6)
	must(t, v.ReadAt(got, 0))
	if extra, err := v.Extra(t.Context()); string(got) != "112233" || !slices.Equal(extra, []string{filepath.Join(top, "r/notes")}) {
		t.Errorf("read %q, with extra files %q, %v", got, extra, err)
	}
	refused(t, v.Conflicts([]Difference{{{Off: 0, Length: 1}}, {{Off: 3, Length: 2}}}), "1: has other", "2: may differ", "3: may differ")
	refused(t, v.Conflicts(nil), "differs")
	must(t, os.Remove(filepath.Join(top, "2")))
	must(t, os.RemoveAll(filepath.Join(top, "r")))
	_, err = Inspect(t.Context(), top, p.listing)
	refused(t, fault.Local.Wrap(err), "renamed/2: missing", "renamed/r: missing")
	if !fault.Integrity.Has(err) {
		t.Errorf("a tree that differs gives an error of class %d", fault.ClassOf(err))
	}
	_, err = Inspect(t.Context(), top+"-unmounted", p.listing)
	refused(t, err, "renamed-unmounted")
}

func TestAFindingSaysNothingOfReplacing(t *testing.T) {
	for f := absent; f <= isFullFolder; f++ {
		if text := f.describe(new(listing.Entry)); strings.Contains(text, "replace") {
			t.Errorf("a check, which replaces nothing, would say %q", text)
		}
	}
}
