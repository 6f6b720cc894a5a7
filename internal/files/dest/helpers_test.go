package dest

import (
	"bytes"
	"context"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"baton/internal/core/listing"
	"baton/internal/files/source"
	"baton/internal/files/tree"
	"baton/internal/lab/kit/treetest"
	"baton/internal/system/buffer"
)

type files = treetest.Files

var (
	must    = treetest.Must
	refused = treetest.Refused
	expect  = treetest.Expect
)

// A parcel is a package called "film", as a sender made it.
type parcel struct {
	listing  *listing.Listing
	contents []byte
	dir      string // holds "film"
	files    files  // all that is in dir
	piece    int
	follow   bool         // files are finished as they arrive
	read     atomic.Int64 // bytes, by check
}

func pack(t *testing.T, content files) *parcel {
	t.Helper()
	return packDir(t, treetest.Write(t, t.TempDir(), content))
}

func packDir(t *testing.T, dir string) *parcel {
	t.Helper()
	s, err := source.Scan(t.Context(), filepath.Join(dir, "film"), source.Options{Symlinks: source.KeepSymlinks})
	must(t, err)
	defer s.Close()
	l, err := listing.Decode(s.Listing().Encode())
	must(t, err)
	p := &parcel{listing: l, contents: buffer.New(int(l.ContentBytes())), dir: dir, files: treetest.Read(t, dir), piece: 4}
	must(t, s.ReadAt(p.contents, 0))
	if len(p.contents) > 1<<20 {
		p.piece = 1 << 20
	}
	return p
}

func noise(n int) string {
	p := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(n)}).Read(p)
	return string(p)
}

// missing returns the pieces that d does not hold, in a shuffled order.
func (p *parcel) missing(d *Dest) (bad []Range, err error) {
	if d.Resumed() {
		d.Keep(slices.Values([]Range{{Length: int64(len(p.contents))}}))
		if err := d.ReadyToCheck(context.Background(), p.check); err != nil {
			return nil, err
		}
	}
	for off := 0; off < len(p.contents); off += p.piece {
		want := p.contents[off:min(off+p.piece, len(p.contents))]
		if d.Existing() || d.Resumed() || d.InPlace(Range{Off: int64(off), Length: int64(len(want))}) {
			got := bytes.Clone(want)
			if err := d.ReadAt(got, int64(off)); err != nil {
				return nil, err
			} else if bytes.Equal(got, want) {
				continue
			}
		}
		bad = append(bad, Range{Off: int64(off), Length: int64(len(want))})
	}
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(bad), func(i, j int) { bad[i], bad[j] = bad[j], bad[i] })
	return bad, nil
}

// check is a [Check].
func (p *parcel) check(_ context.Context, files *View, ranges []Range) (wrong []Range, _ error) {
	for _, r := range ranges {
		p.read.Add(r.Length)
		for span := range files.layout.Spans(r) {
			want := p.contents[r.Off+span.From : r.Off+span.To]
			got := make([]byte, len(want))
			if err := files.ReadAt(got, r.Off+span.From); err != nil {
				return nil, err
			} else if !bytes.Equal(got, want) {
				wrong = append(wrong, Range{Off: r.Off + span.From, Length: int64(len(want))})
			}
		}
	}
	return wrong, nil
}

// receive does what a recipient does, and counts the pieces that it wrote.
func (p *parcel) receive(ctx context.Context, dir string, opts Options, v volume) (written int, err error) {
	d, err := open(ctx, dir, p.listing, opts, v)
	if err != nil {
		return 0, err
	}
	defer d.Close()
	bad, err := p.missing(d)
	if err == nil && d.Existing() && len(bad) > 0 {
		if !opts.Consent.ReplacesAny() {
			return 0, d.Conflicts(ctx, each(bad))
		}
		if err = d.Replace(ctx); err == nil {
			bad, err = p.missing(d)
		}
	}
	if err != nil {
		return 0, err
	}
	if p.follow && !d.Existing() {
		d.Follow(ctx, p.check)
	}
	var count atomic.Int64
	err = tree.Each(ctx, len(bad), func(i int) error {
		err := d.WriteAt(p.contents[bad[i].Off:][:bad[i].Length], bad[i].Off)
		if err == nil {
			count.Add(1)
		}
		return err
	})
	if err == nil {
		_, err = d.Commit(ctx, p.check)
	}
	if err == nil {
		err = d.Finish()
	}
	return int(count.Load()), err
}

func (p *parcel) mustReceive(t *testing.T, dir string, opts Options, v volume) int {
	t.Helper()
	written, err := p.receive(t.Context(), dir, opts, v)
	must(t, err)
	return written
}

// spy is the real disk, with a function that is asked before each call and may fail it.
type spy struct {
	disk
	before    func(call, name string) error
	unwritten int64
	kernel    string
}

func (s spy) around(call, name string, do func() error) error {
	if err := s.before(call, filepath.ToSlash(name)); err != nil {
		return &fs.PathError{Op: call, Path: name, Err: err}
	}
	return do()
}

func (s spy) tryLock(lock *flock.Flock) (ok bool, err error) {
	err = s.around("lock", "", func() error { ok, err = s.disk.tryLock(lock); return err })
	return ok, err
}

func (s spy) openFile(in *os.Root, name string, flag int, mode fs.FileMode) (f *os.File, err error) {
	call := "open"
	if flag&directFlag != 0 {
		call = "openDirect"
	}
	err = s.around(call, name, func() error { f, err = s.disk.openFile(in, name, flag, mode); return err })
	return f, err
}

func (s spy) mkdir(in *os.Root, name string, mode fs.FileMode) error {
	return s.around("mkdir", name, func() error { return s.disk.mkdir(in, name, mode) })
}

func (s spy) symlink(in *os.Root, target, name string, toFolder bool) error {
	return s.around("symlink", name, func() error { return s.disk.symlink(in, target, name, toFolder) })
}

func (s spy) chmod(in *os.Root, name string, mode fs.FileMode) error {
	return s.around("chmod", name, func() error { return s.disk.chmod(in, name, mode) })
}

func (s spy) chtimes(in *os.Root, name string, modTime time.Time) error {
	return s.around("chtimes", name, func() error { return s.disk.chtimes(in, name, modTime) })
}

func (s spy) replace(in *os.Root, from, to string) error {
	return s.around("rename", to, func() error { return s.disk.replace(in, from, to) })
}

func (s spy) renameNew(in *os.Root, from, to string) error {
	return s.around("rename", to, func() error { return s.disk.renameNew(in, from, to) })
}

func (s spy) reserve(f *os.File, size int64) error {
	return s.around("reserve", f.Name(), func() error { return s.disk.reserve(f, size) })
}

func (s spy) write(f *os.File, p []byte, off int64) error {
	return s.around("write", f.Name(), func() error { return s.disk.write(f, p, off) })
}

func (s spy) syncFile(in tree.Parent, name string) error {
	return s.around("syncFile", name, func() error { return s.disk.syncFile(in, name) })
}

func (s spy) syncOpen(f *os.File) error {
	return s.around("syncFile", filepath.Base(f.Name()), func() error { return s.disk.syncOpen(f) })
}

func (s spy) syncFolder(in tree.Parent, name string) error {
	shown := name
	if root, ok := in.(*os.Root); ok && name == "." && filepath.Base(root.Name()) == "film" {
		shown = "film"
	}
	return s.around("syncFolder", shown, func() error { return s.disk.syncFolder(in, name) })
}

// syncAll is not passed on, so that tests don't wait for other programs' writes.
func (s spy) syncAll(*os.File) error { return s.before("syncAll", "") }

func (s spy) newPinner() (p pinner, err error) {
	err = s.around("pins", "", func() error { p, err = s.disk.newPinner(); return err })
	return p, err
}

func (s spy) unwrittenBytes() int64 { return s.unwritten }

func (spy) isLocal(string) bool { return true }

// failing fails the given calls.
func failing(errs map[string]error) spy {
	return spy{before: func(call, _ string) error { return errs[call] }}
}

// each makes a difference of each range.
func each(bad []Range) (wrong []Difference) {
	for _, r := range bad {
		wrong = append(wrong, Difference{r})
	}
	return wrong
}

func (p *parcel) wantRead(t *testing.T, when string, want int) {
	t.Helper()
	if got := p.read.Swap(0); got != int64(want) {
		t.Errorf("%s: %d bytes were read back, want %d", when, got, want)
	}
}
