package dest

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"baton/internal/lab/kit/treetest"
)

// fat treats names as FAT does: it ignores case, drops dots and spaces at the
// end, and refuses some characters. It has no symlinks.
type fat struct {
	disk
	mu sync.Mutex
}

func (v *fat) stored(in *os.Root, name string) (string, error) {
	if strings.ContainsAny(name, `:\`) {
		return "", syscall.EINVAL
	}
	name = strings.TrimRight(name, ". ")
	there, err := fs.ReadDir(in.FS(), ".")
	if i := slices.IndexFunc(there, func(e fs.DirEntry) bool { return strings.EqualFold(e.Name(), name) }); i >= 0 {
		name = there[i].Name()
	}
	return name, err
}

func (v *fat) mkdir(in *os.Root, name string, mode fs.FileMode) error {
	name, err := v.stored(in, name)
	if err != nil {
		return err
	}
	return v.disk.mkdir(in, name, mode)
}

func (v *fat) openFile(in *os.Root, name string, flag int, mode fs.FileMode) (*os.File, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	name, err := v.stored(in, name)
	if err != nil {
		return nil, err
	}
	return v.disk.openFile(in, name, flag, mode)
}

func (*fat) symlink(*os.Root, string, string, bool) error { return syscall.EPERM }

func TestWhatFATCannotHoldIsRefusedBeforeAnyContent(t *testing.T) {
	treetest.NotOnWindows(t, "its source has names and links that can't be made there")
	for _, c := range []struct {
		content files
		want    []string
	}{
		{
			files{"film/Reel1/a.dpx": "1", "film/Reel1/A.dpx": "2", "film/reel1/b.dpx": "3", "film/x/É": "4", "film/x/é": "5"},
			[]string{"Reel1/a.dpx: is the same name here as film/Reel1/A.dpx", "reel1: is the same name here as film/Reel1", "x/é: is the same"},
		},
		{
			files{"film/take.": "1", "film/a:b.exr": "2", `film/a\b.exr`: "3", "film/day 1 /a": "4", "film/day 2 /é": "5"},
			[]string{"take.: would be stored under another", "a:b.exr: can't be created", `a\\b.exr: can't`, "day 1 : would be", "day 2 : would be"},
		},
		{files{"film/a": treetest.Symlink("b"), "film/b": treetest.Symlink("c")}, []string{"film/a: links can't", "film/b: links can't"}},
	} {
		out := t.TempDir()
		_, err := open(t.Context(), out, pack(t, c.content).listing, Options{}, &fat{})
		refused(t, err, c.want...)
		expect(t, out, nil)
	}
	p, out := pack(t, files{"film/A": "1", "film/a": "2", "film/l": treetest.Symlink("a")}), t.TempDir()
	only, err := p.listing.Select([]string{"a"})
	must(t, err)
	p.mustReceive(t, out, Options{Only: only}, &fat{})
	expect(t, out, files{"film": treetest.Folder, "film/a": "2"})
}

func TestANameTooLongIsRefusedBeforeAnyContent(t *testing.T) {
	treetest.NotOnWindows(t, "its name is too long only where names are counted in bytes")
	p, out := pack(t, files{"film/a": "1"}), t.TempDir()
	p.listing.Entries[1].Name = strings.Repeat("映", 100)
	_, err := Open(t.Context(), out, p.listing, Options{})
	refused(t, err, "too long")
	expect(t, out, nil)
}

// small has little room.
type small struct {
	disk
	free usage
}

func (v small) space(string) (space, error) {
	return space{usage: v.free, totalBytes: 1 << 30, totalFiles: 1000, blockBytes: 4096}, nil
}

func TestSpace(t *testing.T) {
	const size = 8 << 20
	dir, out := treetest.Write(t, t.TempDir(), files{"film/sparse": "data", "film/tiny": "x"}), t.TempDir()
	must(t, os.Truncate(filepath.Join(dir, "film/sparse"), size))
	p := packDir(t, dir)
	for want, free := range map[string]usage{"not enough space": {size + 4095, 9}, "not enough inodes": {2 * size, 1}} {
		_, err := open(t.Context(), out, p.listing, Options{}, small{free: free})
		refused(t, err, want)
		expect(t, out, nil)
	}
	d, err := open(t.Context(), out, p.listing, Options{}, small{free: usage{size + 4096, 2}})
	must(t, err)
	must(t, d.WriteAt(p.contents[:size], 0))
	must(t, d.Close())
	p.mustReceive(t, out, Options{}, small{free: usage{4096, 1}}) // what is kept is not needed twice
	expect(t, out, p.files)
}

func TestAnUpdateNeedsNoRoomForTheFilesThatStay(t *testing.T) {
	stays, out := noise(1<<20), t.TempDir()
	treetest.Write(t, out, files{"film/stays": stays, "film/changes": "old"})
	p, little := pack(t, files{"film/stays": stays, "film/changes": "longer"}), small{free: usage{8192, 9}}
	_, err := open(t.Context(), out, p.listing, Options{Consent: Consent{Overwrite: true}}, little)
	refused(t, err, "not enough space")
	p.mustReceive(t, out, Options{Consent: Consent{Overwrite: true, Update: true}}, little)
	expect(t, out, p.files)
}

// share rounds times to two seconds.
type share struct{ spy }

func (share) isLocal(string) bool { return false }

func (v share) chtimes(in *os.Root, name string, modTime time.Time) error {
	return v.spy.chtimes(in, name, modTime.Truncate(2*time.Second))
}

func TestAShareWithFewFeatures(t *testing.T) {
	dir := treetest.Write(t, t.TempDir(), files{"film/a": "1", "film/b": "2", "film/c": noise(largeFileBytes)})
	must(t, os.Chmod(filepath.Join(dir, "film/a"), 0o400))
	must(t, os.Chmod(filepath.Join(dir, "film/b"), 0o400))
	p := packDir(t, dir)
	for _, c := range []struct {
		volume volume
		want   []string
	}{
		{share{failing(map[string]error{"chmod": syscall.EPERM, "reserve": syscall.EOPNOTSUPP, "lock": syscall.ENOLCK})}, []string{"no locks", lostModes}},
		{failing(map[string]error{"chtimes": syscall.EPERM, "openDirect": syscall.EINVAL}), []string{lostTimes}},
	} {
		var warnings []string
		out := t.TempDir()
		p.mustReceive(t, out, Options{Warn: func(w string) { warnings = append(warnings, w) }}, c.volume)
		expect(t, out, p.files)
		if !slices.EqualFunc(warnings, c.want, strings.Contains) {
			t.Errorf("got warnings %q, want %q", warnings, c.want)
		}
		if n := p.mustReceive(t, out, Options{}, c.volume); n > 0 {
			t.Errorf("a second run wrote %d pieces", n)
		}
	}
}

// zfs reserves nothing, and fails unless the whole length and a tenth more is free.
type zfs struct{ small }

func (v zfs) reserve(_ *os.File, size int64) error {
	if size+size/10 > v.free.bytes {
		return syscall.ENOSPC
	}
	return nil
}

func TestAFileThatFitsArrivesOnZFS(t *testing.T) {
	treetest.NotOnWindows(t, "it mocks ZFS, which Windows lacks")
	const size = 4 * largeFileBytes
	p := pack(t, files{"film": noise(size)})
	for _, kept := range []int64{0, size / 4 * 3} {
		out := t.TempDir()
		if kept > 0 {
			d, err := open(t.Context(), out, p.listing, Options{}, zfs{small{free: usage{2 * size, 9}}})
			must(t, err)
			must(t, d.WriteAt(p.contents[:kept], 0))
			must(t, d.Close())
		}
		written := p.mustReceive(t, out, Options{}, zfs{small{free: usage{size - kept + 4096, 9}}})
		if want := int(size-kept) / p.piece; written != want {
			t.Errorf("with %d bytes kept, %d pieces were written, want %d", kept, written, want)
		}
		expect(t, out, p.files)
	}
}

// twoKinds notes which symlinks were made for a folder, as Windows must know.
type twoKinds struct {
	disk
	toFolder *sync.Map
}

func (v twoKinds) symlink(in *os.Root, target, name string, toFolder bool) error {
	v.toFolder.Store(name, toFolder)
	return v.disk.symlink(in, target, name, toFolder)
}

func TestALinksKindComesFromTheListing(t *testing.T) {
	treetest.NotOnWindows(t, treetest.NeedsSymlinks)
	content := files{"film/reel/day 1/a.dpx": "1", "film/reel.txt": "2", "film/reel-b/c": "3"}
	symlinks := []struct {
		name, target string
		toFolder     bool
	}{
		{"up", "../reel/day 1", true}, {"top", "..", true}, {"here", ".", true}, {"slash", ".././reel-b/", true},
		{"a-chain", "up", true}, {"through", "top/reel", true}, {"back", "up/..", true},
		{"file", "up/a.dpx", false}, {"text", "../reel.txt", false}, {"past-a-file", "../reel.txt/..", false},
		{"nowhere", "../reel/day 2", false}, {"loop", "loop", false}, {"outside", "../..", false}, {"absolute", "/", false},
	}
	for _, symlink := range symlinks {
		content["film/links/"+symlink.name] = treetest.Symlink(symlink.target)
	}
	p, v := pack(t, content), twoKinds{toFolder: new(sync.Map)}
	only, err := p.listing.Select([]string{"links"}) // so that the disk could not tell
	must(t, err)
	p.mustReceive(t, t.TempDir(), Options{Only: only}, v)
	for _, symlink := range symlinks {
		if got, _ := v.toFolder.Load(symlink.name); got != symlink.toFolder {
			t.Errorf("%s -> %s was made for a folder: %v", symlink.name, symlink.target, got)
		}
	}
}

// scanned fails renames as Windows does while a virus scanner has a file open.
type scanned struct{ spy }

func (scanned) mayBeHeld(err error) bool { return errors.Is(err, syscall.EBUSY) }

func TestTheLastRenameWaitsForAProgramThatHoldsAFile(t *testing.T) {
	p, out := pack(t, files{"film/a": "1"}), t.TempDir()
	var waits []string
	v := scanned{spy{before: func(call, name string) error {
		if call == "rename" && name == "film" && len(waits) < 2 {
			return syscall.EBUSY
		}
		return nil
	}}}
	p.mustReceive(t, out, Options{Wait: func(why string) { waits = append(waits, why) }}, v)
	expect(t, out, p.files)
	if len(waits) != 3 || !strings.Contains(waits[0], "another program") || waits[2] != "" {
		t.Errorf("it said %q", waits)
	}
}

func TestAStoppedMergeNeedsNoRoomForWhatItHasMoved(t *testing.T) {
	p, out := pack(t, files{"film/a": noise(20_000), "film/b": "last"}), treetest.Write(t, t.TempDir(), files{"film": treetest.Folder})
	opts := Options{Consent: Consent{Overwrite: true}}
	_, err := p.receive(t.Context(), out, opts, killedAt("film/b"))
	refused(t, err, "film/b")
	p.mustReceive(t, out, opts, small{free: usage{8192, 9}})
	expect(t, out, p.files)
}

func TestOneFileIsNotFoundUnderTwoNames(t *testing.T) {
	treetest.NotOnWindows(t, "its source has names that can't be made there")
	p := pack(t, files{"film/Mix": "1", "film/mix": "1"})
	for dir, want := range map[string]finding{p.dir: alike, treetest.Write(t, t.TempDir(), files{"film/Mix": "1"}): absent} {
		v, found := (&shape{listing: p.listing}).view(filepath.Join(dir, "film")), findings{alike, alike, alike} // as a drive that ignores case gives them
		must(t, errors.Join(v.dropTwins(v.tree, found), v.Close()))
		if !slices.Equal(found, findings{alike, alike, want}) {
			t.Errorf("found %v, and want the last to be %v", found, want)
		}
	}
}
