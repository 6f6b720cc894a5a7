package dest

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"baton/internal/lab/kit/treetest"
)

func TestModesAndTimes(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o022))
	when := time.Unix(1e9, 123456789)
	modes := map[string][2]fs.FileMode{ // sent, received
		"tool": {0o755 | fs.ModeSetuid, 0o755}, "locked": {0o444, 0o444}, "private": {0o600, 0o600}, "open": {0o666, 0o644}, "empty": {0o500, 0o500},
	}
	dir := treetest.Write(t, t.TempDir(), files{"film/tool": "x", "film/locked": "x", "film/private": "x", "film/open": "x", "film/empty": ""})
	for name, mode := range modes {
		must(t, os.Chmod(filepath.Join(dir, "film", name), mode[0]))
		must(t, os.Chtimes(filepath.Join(dir, "film", name), when, when))
	}
	out := t.TempDir()
	packDir(t, dir).mustReceive(t, out, Options{Warn: func(w string) { t.Error(w) }}, disk{})
	for name, mode := range modes {
		info, err := os.Stat(filepath.Join(out, "film", name))
		must(t, err)
		if info.Mode() != mode[1] || !info.ModTime().Equal(when) {
			t.Errorf("%s has mode %v and time %v", name, info.Mode(), info.ModTime())
		}
	}
}

func TestOverwriteGivesEqualFilesTheirModesAndTimes(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o022))
	dir, when := treetest.Write(t, t.TempDir(), files{"film/tool": "x", "film/linked": "y", "film/notes": "new"}), time.Unix(1e9, 5)
	for _, name := range []string{"film/tool", "film/linked"} {
		must(t, os.Chmod(filepath.Join(dir, name), 0o777))
		must(t, os.Chtimes(filepath.Join(dir, name), when, when))
	}
	p := packDir(t, dir)
	for _, notes := range []string{"new", "a merge"} {
		out := treetest.Write(t, t.TempDir(), files{"film/tool": "x", "film/linked": "y", "film/notes": notes})
		must(t, os.Link(filepath.Join(out, "film/linked"), filepath.Join(out, "mine")))
		var warnings string
		p.mustReceive(t, out, Options{Consent: Consent{Overwrite: true}, Warn: func(w string) { warnings += w }}, disk{})
		for name, want := range map[string]fs.FileMode{"film/tool": 0o755, "mine": 0o600} {
			info, err := os.Stat(filepath.Join(out, name))
			if must(t, err); info.Mode() != want || info.ModTime().Equal(when) != (name != "mine") {
				t.Errorf("%s has mode %v and time %v", name, info.Mode(), info.ModTime())
			}
		}
		if !strings.Contains(warnings, "film/linked") {
			t.Errorf("the warnings are %q", warnings)
		}
	}
}

func TestOtherProgramsWritesAreNotWaitedFor(t *testing.T) {
	content := files{}
	for i := range 300 {
		content[fmt.Sprint("film/", i)] = "x"
	}
	var synced atomic.Int64
	pack(t, content).mustReceive(t, t.TempDir(), Options{}, spy{unwritten: 1 << 30, before: func(call, _ string) error {
		switch call {
		case "syncFile":
			synced.Add(1)
		case "syncAll":
			t.Error("the whole file system was synced")
		}
		return nil
	}})
	if synced.Load() != 300 {
		t.Errorf("%d of 300 files were synced", synced.Load())
	}
}

func TestAFailedWriteIsFoundWhereASyncOfAllDoesNotReportIt(t *testing.T) {
	content := files{}
	for i := range 300 {
		content[fmt.Sprint("film/", i)] = "x"
	}
	p, v := pack(t, content), failing(map[string]error{"syncFile": syscall.EIO})
	for _, v.kernel = range []string{"3.10.0-1160.el7.x86_64", "5.7.19", "unknown"} {
		_, err := p.receive(t.Context(), t.TempDir(), Options{}, v)
		refused(t, err, "input/output error")
	}
	for _, v.kernel = range []string{"5.8.0", "5.15.0-91-generic", "6.1"} {
		p.mustReceive(t, t.TempDir(), Options{}, v)
	}
}

func TestEveryClosedFileIsPinnedOrElseAllIsSynced(t *testing.T) {
	content := files{}
	for i := range 100 {
		content[fmt.Sprint("film/", i)] = "x"
	}
	p := pack(t, content)
	var pinned atomic.Int64
	p.mustReceive(t, t.TempDir(), Options{}, spy{before: func(call, _ string) error {
		if call == "syncFile" {
			pinned.Store(pinnedFiles())
		}
		return nil
	}})
	if pinned.Load() != 100 || pinnedFiles() != 0 {
		t.Errorf("%d of 100 files were pinned at the sync, and %d still are", pinned.Load(), pinnedFiles())
	}
	_, err := p.receive(t.Context(), t.TempDir(), Options{}, failing(map[string]error{"pins": syscall.EMFILE, "syncAll": syscall.EIO}))
	refused(t, err, "input/output error")
}

// As on a share, where a second sync for each file costs a seek.
func TestAFileThatIsSyncedByItselfIsPinnedUntilThen(t *testing.T) {
	content := files{}
	for i := range 100 {
		content[fmt.Sprint("film/", i)] = "x"
	}
	p := pack(t, content)
	for _, noPins := range []error{nil, syscall.EMFILE} {
		var syncs atomic.Int64
		p.mustReceive(t, t.TempDir(), Options{}, spy{kernel: "5.7", before: func(call, name string) error {
			switch {
			case call == "pins":
				return noPins
			case call == "syncFile":
				if pinned, begun := pinnedFiles(), syncs.Add(1); noPins == nil && pinned <= 100-begun {
					t.Errorf("%d files are pinned at sync %d", pinned, begun)
				}
			case call == "rename" && name == "film" && pinnedFiles() > 0:
				t.Error("files are still pinned after their sync")
			}
			return nil
		}})
		if want := map[bool]int64{true: 100, false: 200}[noPins == nil]; syncs.Load() != want {
			t.Errorf("%d syncs, want %d", syncs.Load(), want)
		}
	}
}

func pinnedFiles() (count int64) {
	handles, _ := filepath.Glob("/proc/self/fdinfo/*")
	for _, handle := range handles {
		info, _ := os.ReadFile(handle)
		count += int64(strings.Count(string(info), "inotify wd:"))
	}
	return count
}

func TestManyFilesNeedFewHandlesAndOneSync(t *testing.T) {
	content := files{}
	for i := range 1500 {
		content[fmt.Sprintf("film/%d/%d", i%100, i)] = fmt.Sprint(i)
	}
	openFiles := func() int {
		fds, _ := os.ReadDir("/proc/self/fd")
		return len(fds)
	}
	p, out := pack(t, content), t.TempDir()
	before := openFiles()
	var writes, syncs atomic.Int64
	p.mustReceive(t, out, Options{}, spy{before: func(call, _ string) error {
		if call == "write" && writes.Add(1)%20 == 0 && openFiles() > before+72 {
			t.Errorf("%d files are open", openFiles()-before)
		}
		if call == "syncFile" || call == "syncAll" {
			syncs.Add(1)
		}
		return nil
	}})
	if left := openFiles() - before; left > 0 || syncs.Load() != 1 {
		t.Errorf("%d files were left open, after %d syncs", left, syncs.Load())
	}
	expect(t, out, p.files)
}

func (s spy) syncAllReports(string) bool { return syncfsReports(cmp.Or(s.kernel, "5.8.0")) }
