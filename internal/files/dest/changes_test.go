//go:build linux

package dest

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"baton/internal/lab/kit/treetest"
)

func tag(t *testing.T, path string) {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	must(t, err)
	_, err = f.WriteString("TAG")
	must(t, errors.Join(err, f.Close()))
}

func wantChanged(t *testing.T, d *Dest, want ...Range) {
	t.Helper()
	_, err := d.Commit(t.Context())
	if changed, ok := errors.AsType[*Changed](err); !ok || !slices.Equal(changed.Ranges, want) {
		t.Fatalf("got %v, want changes in %v", err, want)
	}
}

// The file's times can't tell the first from the stage's own write, and the second comes after they are set.
func TestAChangeIsNoticedAtAnyMoment(t *testing.T) {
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
		wantChanged(t, d, Range{Off: 5, Length: largeFileBytes})
		must(t, d.WriteAt(p.contents[5:], 5))
		_, err = d.Commit(t.Context())
		must(t, errors.Join(err, d.Finish()))
		expect(t, out, p.files)
	}
}

func TestAPackageThatIsThereMustNotChangeWhileItIsChecked(t *testing.T) {
	p, out := pack(t, files{"film/a": "first", "film/b": "second"}), t.TempDir()
	p.mustReceive(t, out, Options{}, disk{})
	d, err := Open(t.Context(), out, p.listing, Options{})
	must(t, err)
	defer d.Close()
	tag(t, filepath.Join(out, "film/b"))
	wantChanged(t, d, Range{Off: 5, Length: 6})
}

func TestConsentReplacesOnlyWhatWasNamed(t *testing.T) {
	p := pack(t, files{"film/a": "longer", "film/b": "theirs"})
	out := treetest.Write(t, t.TempDir(), files{"film/a": "old", "film/b": "edited", "film/mine": "notes"})
	var consent Consent
	for _, named := range []int{1, 2} {
		_, err := p.receive(t.Context(), out, Options{Consent: consent}, disk{})
		refusal, ok := errors.AsType[*InTheWay](err)
		if !ok || !slices.Equal(refusal.Entries, []int{named}) {
			t.Fatalf("got %v, want entry %d in the way", err, named)
		}
		expect(t, filepath.Join(out, "film"), files{"a": "old", "b": "edited", "mine": "notes"})
		consent.Replace = append(consent.Replace, refusal.Entries...)
	}
	p.mustReceive(t, out, Options{Consent: consent}, disk{})
	expect(t, filepath.Join(out, "film"), files{"a": "longer", "b": "theirs", "mine": "notes"})
}

func TestADecomposedNameIsExtraOnlyBesideItsTwin(t *testing.T) {
	const composed, decomposed = "\u00e9", "e\u0301"
	v := (&shape{listing: pack(t, files{"film/" + composed: "1"}).listing}).view("")
	if alone, beside := v.unlisted([]string{decomposed}, []int32{1}), v.unlisted([]string{composed, decomposed}, []int32{1}); len(alone) > 0 || len(beside) != 1 {
		t.Errorf("extra are %q alone, and %q beside the listed name", alone, beside)
	}
}
