package dest

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"baton/internal/lab/kit/treetest"
)

// syncOpen is how a locked file is synced.
func wantLockedOut(t *testing.T, path string) {
	t.Helper()
	if f, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
		t.Errorf("%s can be written", path)
		must(t, f.Close())
	}
	if _, err := os.ReadFile(path); err != nil {
		t.Errorf("%s can't be read: %v", path, err)
	}
}

func TestOtherWritersAreLockedOutAndNothingIsReadBack(t *testing.T) {
	dir, out := treetest.Write(t, t.TempDir(), files{"film/a": noise(largeFileBytes), "film/b": "small", "film/empty": ""}), t.TempDir()
	sent := time.Unix(1e9, 0)
	must(t, errors.Join(os.Chtimes(filepath.Join(dir, "film/a"), sent, sent), os.Chmod(filepath.Join(dir, "film/a"), 0o400)))
	p := packDir(t, dir)
	d, err := Open(t.Context(), out, p.listing, Options{})
	must(t, err)
	must(t, d.WriteAt(p.contents, 0))
	wantLockedOut(t, d.stage.tree.Path(1))
	wantLockedOut(t, d.stage.tree.Path(2))
	_, err = d.Commit(t.Context(), p.check)
	must(t, errors.Join(err, d.Finish()))
	p.wantRead(t, "fresh", 0)
	expect(t, out, p.files)
	if info, err := os.Stat(filepath.Join(out, "film/a")); err != nil || !info.ModTime().Equal(sent) || info.Mode()&0o200 != 0 {
		t.Errorf("the file has lost its time or mode: %v, %v", info, err)
	}

	must(t, errors.Join(os.Chmod(filepath.Join(out, "film/a"), 0o600), os.Remove(filepath.Join(out, "film/a"))))
	d, err = Open(t.Context(), out, p.listing, Options{})
	must(t, err)
	wantLockedOut(t, filepath.Join(out, "film/b"))
	must(t, errors.Join(d.WriteAt(p.contents[:2<<20], 0), d.Close()))
	if written := p.mustReceive(t, out, Options{}, disk{}); written != 2 {
		t.Errorf("a resumed merge wrote %d pieces", written)
	}
	p.mustReceive(t, out, Options{}, disk{})
	treetest.Write(t, out, files{"film/b": "other"})
	p.mustReceive(t, out, Options{Consent: Consent{Overwrite: true}}, disk{})
	p.wantRead(t, "beside what is there", 0)
	expect(t, out, p.files)
}

func TestAFileThatHasAWriterAlreadyIsReadBack(t *testing.T) {
	p := pack(t, files{"film/a": "first"})
	d, err := Open(t.Context(), t.TempDir(), p.listing, Options{})
	must(t, err)
	defer d.Close()
	f, err := os.Create(d.stage.tree.Path(1))
	must(t, errors.Join(err, d.WriteAt(p.contents, 0)))
	_, err = f.WriteString("X")
	must(t, errors.Join(err, f.Close()))
	_, err = d.Commit(t.Context(), p.check)
	refused(t, err, "changed after")
}
