package dest

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"baton/internal/lab/kit/treetest"
)

// unguarded is a file system with no guards, and with times of some kind.
type unguarded struct {
	disk
	keeping timekeeping
}

func (unguarded) canGuard(string) bool             { return false }
func (unguarded) syncAllReports(string) bool       { return false }
func (v unguarded) timekeeping(string) timekeeping { return v.keeping }

// undated fails the probe of its times.
type undated struct{ unguarded }

func (undated) chtimes(*os.Root, string, time.Time) error { return unix.EPERM }

func needTrueTimes(t *testing.T) {
	t.Helper()
	if (disk{}).timekeeping(t.TempDir()) != trueTimes {
		t.Skip("the temporary folder is not on ext4 or its like")
	}
}

// awaitFollower returns once every whole file is finished.
func awaitFollower(d *Dest) {
	for f, left := &d.stage.follower, 1; left > 0; time.Sleep(time.Millisecond) {
		f.turn.Lock()
		f.mu.Lock()
		left = len(f.queue)
		f.mu.Unlock()
		f.turn.Unlock()
	}
}

// The counts leave out the caller's own check of what was kept or is in place, and the follower's own read of a small file.
func TestEachByteIsReadNoMoreOftenThanTheFileSystemNeeds(t *testing.T) {
	needTrueTimes(t)
	const small, large = 5, largeFileBytes
	const afterMoves = small + large
	p := pack(t, files{"film/a": noise(large), "film/b": "small"})
	p.follow = true
	for name, c := range map[string]struct {
		volume                       volume
		fresh, merge, resumed, there int
	}{
		"a local disk":         {disk{}, 0, 0, 0, 0},
		"guards, and no times": {untimed{failing(nil)}, small + afterMoves, large + small + afterMoves, small + afterMoves, large + small},
		"times, and no guards": {unguarded{keeping: unknownTimes}, large, 0, 0, 0},
		"neither":              {unguarded{keeping: someTimes}, large + small + afterMoves, large + small + afterMoves, large + small + afterMoves, large + small},
		"a failed probe":       {undated{unguarded{keeping: unknownTimes}}, large + small + afterMoves, large + small + afterMoves, large + small + afterMoves, large + small},
	} {
		out := t.TempDir()
		p.mustReceive(t, out, Options{}, c.volume)
		p.wantRead(t, name+", fresh", c.fresh)
		p.mustReceive(t, out, Options{}, c.volume)
		p.wantRead(t, name+", all there", c.there)

		must(t, os.Remove(filepath.Join(out, "film/b")))
		if written := p.mustReceive(t, out, Options{}, c.volume); written != 1 {
			t.Errorf("%s: a merge wrote %d pieces", name, written)
		}
		p.wantRead(t, name+", a merge", c.merge)
		expect(t, out, p.files)

		out = t.TempDir()
		d, err := open(t.Context(), out, p.listing, Options{}, c.volume)
		must(t, err)
		must(t, errors.Join(d.WriteAt(p.contents, 0), d.Close()))
		p.mustReceive(t, out, Options{}, c.volume)
		p.wantRead(t, name+", resumed", c.resumed)
		expect(t, out, p.files)
	}
}

// meddlers change the head of a file. All but the first are baton's own process, as in a program that uses the Go package.
var meddlers = map[string]func(t *testing.T, path string){
	"another process": func(t *testing.T, path string) {
		must(t, exec.CommandContext(t.Context(), "sh", "-c", `printf TAG 1<>"$0"`, path).Run())
	},
	"a write with its time put back": tagQuietly,
	"a writer that stays": func(t *testing.T, path string) {
		f, err := os.OpenFile(path, os.O_WRONLY, 0)
		must(t, err)
		t.Cleanup(func() { must(t, f.Close()) })
		_, err = f.WriteString("TAG")
		must(t, err)
	},
	"a map": func(t *testing.T, path string) { must(t, unix.Munmap(tagMapped(t, path))) },
	"a map that stays": func(t *testing.T, path string) {
		head := tagMapped(t, path)
		t.Cleanup(func() { must(t, unix.Munmap(head)) })
	},
	"a cut by name": func(t *testing.T, path string) {
		size := sizeOf(t, path)
		must(t, errors.Join(os.Truncate(path, 0), os.Truncate(path, size)))
	},
	"a deleted hard link": func(t *testing.T, path string) {
		other := filepath.Join(t.TempDir(), "other")
		must(t, os.Link(path, other))
		f, err := os.OpenFile(other, os.O_WRONLY, 0)
		must(t, errors.Join(err, os.Remove(other)))
		_, err = f.WriteString("TAG")
		must(t, errors.Join(err, f.Close()))
	},
	"an NFS server": func(t *testing.T, path string) {
		folder, err := os.Open(filepath.Dir(path))
		must(t, err)
		defer folder.Close()
		fd := -1
		handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, path, 0)
		if err == nil {
			fd, err = unix.OpenByHandleAt(int(folder.Fd()), handle, unix.O_WRONLY|unix.O_CLOEXEC)
		}
		if err != nil {
			t.Skip("no file can be opened by its handle:", err)
		}
		_, err = unix.Write(fd, []byte("TAG"))
		must(t, errors.Join(err, unix.Close(fd)))
	},
	"baton's own descriptor": func(t *testing.T, path string) {
		staged, err := os.Stat(path)
		must(t, err)
		open, _ := filepath.Glob("/proc/self/fd/*")
		for _, fd := range open {
			name, _ := os.Readlink(fd)
			if info, err := os.Stat(fd); err == nil && os.SameFile(info, staged) && strings.HasSuffix(name, "(deleted)") {
				path = fd
			}
		}
		tag(t, path)
	},
	"a copy in its place": func(t *testing.T, path string) {
		must(t, errors.Join(os.WriteFile(path+".new", make([]byte, sizeOf(t, path)), 0o600), os.Rename(path+".new", path)))
	},
	"another folder in its place": func(t *testing.T, path string) {
		folder, size := filepath.Dir(path), sizeOf(t, path)
		must(t, errors.Join(os.Rename(folder, filepath.Join(t.TempDir(), "away")), os.Mkdir(folder, 0o700), os.WriteFile(path, make([]byte, size), 0o600)))
	},
}

func tagMapped(t *testing.T, path string) []byte {
	t.Helper()
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	must(t, err)
	defer f.Close()
	head, err := unix.Mmap(int(f.Fd()), 0, blockBytes, unix.PROT_WRITE, unix.MAP_SHARED)
	must(t, err)
	copy(head, "TAG")
	return head
}

func TestEveryKindOfWriteIsNoticedBeforeAndAfterAFileIsWhole(t *testing.T) {
	for _, size := range []int{largeFileBytes, 2 * blockBytes} {
		meddleInEveryWay(t, pack(t, files{"film/reel/a": noise(size)}))
	}
}

func sizeOf(t *testing.T, path string) int64 {
	t.Helper()
	info, err := os.Stat(path)
	must(t, err)
	return info.Size()
}

func meddleInEveryWay(t *testing.T, p *parcel) {
	t.Helper()
	half := int64(len(p.contents) / 2)
	for kind, v := range map[string]volume{"local": disk{}, "untimed": untimed{failing(nil)}, "share": unguarded{keeping: unknownTimes}} {
		for name, meddle := range meddlers {
			t.Run(kind+"/"+name, func(t *testing.T) {
				t.Parallel()
				for _, after := range []int64{0, half} {
					d, err := open(t.Context(), t.TempDir(), p.listing, Options{}, v)
					must(t, err)
					d.Follow(t.Context(), p.check)
					for _, off := range []int64{0, half} {
						must(t, d.WriteAt(p.contents[off:][:half], off))
						if awaitFollower(d); off == after {
							meddle(t, d.stage.tree.Path(2))
						}
					}
					wantChanged(t, p, d, Range{Length: 2 * half})
					must(t, d.Discard())
				}
			})
		}
	}
}

func TestGuardsEndWithTheirFilesAndAFileBeyondTheLimitIsRead(t *testing.T) {
	needTrueTimes(t)
	p, out := pack(t, files{"film/a": noise(largeFileBytes), "film/b": noise(largeFileBytes), "film/c": noise(largeFileBytes)}), t.TempDir()
	d, err := Open(t.Context(), out, p.listing, Options{})
	must(t, err)
	d.stage.guards.Limit(1)
	d.Follow(t.Context(), p.check)
	must(t, d.WriteAt(p.contents[:2*largeFileBytes], 0))
	awaitFollower(d)
	p.wantRead(t, "during the download", largeFileBytes)
	must(t, d.WriteAt(p.contents[2*largeFileBytes-1:], 2*largeFileBytes-1))
	_, err = d.Commit(t.Context(), p.check)
	must(t, errors.Join(err, d.Finish()))
	p.wantRead(t, "afterwards", 0)
	expect(t, out, p.files)
}

func TestAFileInPlaceThatDiffersInOnePieceGetsOnlyThat(t *testing.T) {
	p := pack(t, files{"film/a": "aaaabbbbcccc", "film/b": "dddd"})
	for _, there := range []files{{"film/a": "aaaaXbbbcccc"}, {"film/a": "aaaaXbbbcccc", "film/b": "dddd"}} {
		out := treetest.Write(t, t.TempDir(), there)
		if written := p.mustReceive(t, out, Options{Consent: Consent{Overwrite: true}}, disk{}); written != 3-len(there) {
			t.Errorf("%d pieces were written", written)
		}
		expect(t, out, p.files)
	}
}

func TestAFileInPlaceThatChangesOrGoesAfterItsCheckIsFetched(t *testing.T) {
	p := pack(t, files{"film/a": "aaaa", "film/b": "bbbb"})
	for _, meddle := range []func(*testing.T, string){tagQuietly, func(t *testing.T, path string) { must(t, os.Remove(path)) }} {
		out := treetest.Write(t, t.TempDir(), files{"film/a": "aaaa"})
		d, err := Open(t.Context(), out, p.listing, Options{Consent: Consent{Overwrite: true}})
		must(t, err)
		must(t, d.WriteAt(p.contents[4:], 4))
		meddle(t, filepath.Join(out, "film/a"))
		wantChanged(t, p, d, Range{Length: 4})
		must(t, d.WriteAt(p.contents[:4], 0))
		_, err = d.Commit(t.Context(), p.check)
		must(t, errors.Join(err, d.Finish()))
		expect(t, out, p.files)
	}
}

func TestAGuardVouchesOnlyForBytesThatWereWritten(t *testing.T) {
	p := pack(t, files{"film/a": noise(largeFileBytes), "film/b": "b"})
	for _, there := range []files{nil, {"film/a": string(p.contents[:largeFileBytes-3]) + "TAG"}} {
		out := treetest.Write(t, t.TempDir(), there)
		d, err := Open(t.Context(), out, p.listing, Options{Consent: Consent{Overwrite: true}})
		must(t, err)
		if there != nil {
			must(t, d.WriteAt(p.contents[:1<<20], 0)) // the file in place has these
		}
		must(t, errors.Join(d.WriteAt(p.contents[1<<20:], 1<<20), os.RemoveAll(filepath.Join(out, "film/a"))))
		d.final.tree.Release()
		wantChanged(t, p, d, Range{Length: largeFileBytes})
		must(t, d.Close())
	}
}

func TestAHugeFileThatNoGuardKeepsIsCheckedLastAndOnlyOnce(t *testing.T) {
	needTrueTimes(t)
	const kept = largeFileBytes / 4 * 3
	p := pack(t, files{"film": noise(largeFileBytes)})
	for v, wantLast := range map[volume]bool{disk{}: false, unguarded{keeping: unknownTimes}: true} {
		out := t.TempDir()
		d, err := open(t.Context(), out, p.listing, Options{}, v)
		must(t, err)
		must(t, errors.Join(d.WriteAt(p.contents[:kept], 0), d.Close()))
		d, err = open(t.Context(), out, p.listing, Options{}, v)
		added := map[bool]int{true: largeFileBytes - kept}[wantLast]
		if must(t, err); d.Keep(slices.Values([]Range{{Length: kept}})) != wantLast || d.Unread() != int64(added) {
			t.Errorf("the check should come last: %v; %d bytes are to be read", wantLast, d.Unread())
		}
		must(t, errors.Join(d.WriteAt(p.contents[kept:], kept), d.ReadyToCheck(t.Context(), p.check)))
		p.wantRead(t, "before the check", added)
		_, err = d.Commit(t.Context(), p.check)
		must(t, errors.Join(err, d.Finish()))
		p.wantRead(t, "after the check", 0)
		expect(t, out, p.files)
	}
}

func TestAChangeToWhatARerunAddsToAHugeFileIsNoticed(t *testing.T) {
	const added = largeFileBytes / 4
	p, out, share := pack(t, files{"film": noise(largeFileBytes)}), t.TempDir(), unguarded{keeping: unknownTimes}
	d, err := open(t.Context(), out, p.listing, Options{}, share)
	must(t, err)
	must(t, errors.Join(d.WriteAt(p.contents[added:], added), d.Close()))
	d, err = open(t.Context(), out, p.listing, Options{}, share)
	must(t, err)
	defer d.Close()
	d.Keep(slices.Values([]Range{{Off: added, Length: largeFileBytes - added}}))
	must(t, d.WriteAt(p.contents[:added], 0))
	tag(t, d.stage.tree.Path(0))
	must(t, d.ReadyToCheck(t.Context(), p.check))
	wantChanged(t, p, d, Range{Length: largeFileBytes})
}

// The follower has time for the copy here, as it does while other files are copied.
func TestBytesThatChangeInPlaceBeforeTheyAreCopiedAreNoticed(t *testing.T) {
	needTrueTimes(t)
	for _, size := range []int{2 * blockBytes, largeFileBytes} {
		p, half := pack(t, files{"film/a": noise(size), "film/b": "b"}), size/2
		out := treetest.Write(t, t.TempDir(), files{"film/a": string(p.contents[:size-3]) + "old"})
		d, err := Open(t.Context(), out, p.listing, Options{Consent: Consent{Overwrite: true}})
		must(t, err)
		d.Follow(t.Context(), p.check)
		must(t, d.WriteAt(p.contents[half:], int64(half)))
		awaitFollower(d)
		tag(t, filepath.Join(out, "film/a"))
		d.stage.volume = spy{before: func(call, _ string) error {
			if call == "write" && d.stage.guards.Has(1) {
				t.Error("a guard would vouch for the copy")
			}
			return nil
		}}
		must(t, d.stage.copyBorrowed(t.Context(), d.prints, p.check))
		awaitFollower(d)
		wantChanged(t, p, d, Range{Length: int64(size)})
		must(t, d.Close())
	}
}

func TestChangeTimesCountAgainAfterAMend(t *testing.T) {
	needTrueTimes(t)
	p, reads := pack(t, files{"film/a": "first", "film/b": "second"}), 0
	d, err := Open(t.Context(), t.TempDir(), p.listing, Options{})
	must(t, err)
	defer d.Close()
	must(t, d.WriteAt(p.contents, 0))
	_, err = d.Commit(t.Context(), func(ctx context.Context, files *View, ranges []Range) ([]Range, error) {
		if reads++; reads == maxReads {
			tag(t, d.stage.tree.Path(2))
		}
		must(t, os.Chmod(d.stage.tree.Path(2), 0o600))
		return p.check(ctx, files, ranges)
	})
	refused(t, err, "film/b: changed after")
	tagQuietly(t, d.stage.tree.Path(1))
	must(t, d.WriteAt(p.contents[5:], 5))
	wantChanged(t, p, d, Range{Length: 5})
}
