package save

import (
	"context"
	"errors"
	"io/fs"
	"sync"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/files/endpoint"
	"baton/internal/files/tree"
)

// maxClosing bounds the files that the browser is putting in place. It reads each again for that, beside the download.
const maxClosing = 64

const inTheWayHint = "the page never overwrites a file: move these away, or choose another folder"

// A Tree is a package on its way into a [Folder]. It writes only where there is no file, or an empty one. A file of the
// right size is taken for an earlier run's, and checked. So it overwrites nothing, and resumes with no state of its own.
type Tree struct {
	folder  Folder
	listing *listing.Listing
	layout  listing.Layout
	notice  string // the name of the file that says that the package is incomplete
	spare   bool   // this run has made the notice, and nothing else yet
	// onlyChecks says that all entries are there, but may be those of another version.
	onlyChecks bool

	turns   chan struct{}
	closing sync.WaitGroup

	mu      sync.Mutex
	found   []finding // present from the moment that a file is in place
	filling map[int]*filling
	failure error // of a file that could not be put in place
}

// A filling is a file that has got some of its bytes.
type filling struct {
	mu    sync.Mutex
	draft Draft // nil before the first write
	has   listing.RangeSet
}

const noticeText = `The delivery beside this file is not complete: some of its files are missing or empty.
Open its link again, in the same browser, and choose this folder. The page removes this file when all is saved.
`

// Prepare makes every check that needs none of the package's bytes, so it can come before the link is used. The tag
// names the delivery, and oneOfSeveral says that its package has other versions. The caller closes the tree.
func Prepare(ctx context.Context, folder Folder, l *listing.Listing, tag string, oneOfSeveral bool) (*Tree, error) {
	if err := checkNames(ctx, folder, l); err != nil {
		return nil, err
	} else if err := checkNotInside(folder, l); err != nil {
		return nil, err
	}
	var problems tree.Problems
	found, err := survey(ctx, folder, l, func(f finding) bool { return f != blocked }, &problems)
	if err != nil {
		return nil, err
	}
	t := &Tree{
		folder: folder, listing: l, layout: l.Layout(), notice: "Incomplete delivery " + tag + ".txt",
		turns: make(chan struct{}, maxClosing), found: found, filling: map[int]*filling{},
	}
	if _, _, err := folder.Stat(t.notice); err != nil {
		if err := t.checkUnmarked(ctx, oneOfSeveral); err != nil {
			return nil, err
		}
	}
	if err := problems.Err("other files are in the way"); err != nil {
		return nil, fault.WithHint(err, inTheWayHint)
	} else if t.onlyChecks {
		return t, nil
	}
	if err := t.writeNotice(); err != nil {
		_ = t.Close()
		return nil, tree.Failure("write", t.notice, err)
	}
	return t, nil
}

// writeNotice also shows that the folder takes files.
func (t *Tree) writeNotice() error {
	if _, _, err := t.folder.Stat(t.notice); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	t.spare = true
	draft, err := t.folder.Draft(t.notice)
	if err != nil {
		return err
	} else if err := draft.WriteAt([]byte(noticeText), 0); err != nil {
		draft.Abort()
		return err
	} else if _, size, err := t.folder.Stat(t.notice); err != nil || size > 0 { // as [Tree.place] does
		draft.Abort()
		return err
	}
	return draft.Close()
}

// removeNotice leaves a notice in which someone has written.
func (t *Tree) removeNotice() {
	if kind, size, err := t.folder.Stat(t.notice); err == nil && kind == listing.File && (size == 0 || size == int64(len(noticeText))) {
		_ = t.folder.Remove(t.notice) // it misleads, but the files are right
	}
}

// Open makes the entries that have no bytes.
func (t *Tree) Open(ctx context.Context) (endpoint.Destination, error) {
	t.spare = false
	create := func(i int, kind listing.Kind) error {
		if entry := t.listing.Entries[i]; entry.Kind != kind || entry.Size > 0 || t.found[i] == present {
			return nil
		}
		return tree.Failure("create", t.listing.Path(i), t.folder.Make(t.listing.Path(i), kind))
	}
	for i := range t.listing.Entries { // a folder comes before what it holds
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		} else if err := create(i, listing.Folder); err != nil {
			return nil, err
		}
	}
	if err := eachEntry(ctx, t.listing, func(i int) error { return create(i, listing.File) }); err != nil {
		return nil, err
	}
	return t, nil
}

// Horizon implements [endpoint.Destination].
func (*Tree) Horizon() int64 { return horizonBytes }

// Kept implements [endpoint.Destination].
func (t *Tree) Kept(r listing.Range) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	for span := range t.layout.Spans(r) {
		if t.found[span.Entry] != present {
			return false
		}
	}
	return true
}

// ReadAt reads only files that are in place, since a browser shows nothing of a draft.
func (t *Tree) ReadAt(p []byte, off int64) error {
	r := listing.Range{Off: off, Length: int64(len(p))}
	if !t.Kept(r) {
		return fs.ErrNotExist
	}
	for span := range t.layout.Spans(r) {
		path := t.listing.Path(span.Entry)
		if err := t.folder.ReadAt(path, p[span.From:span.To], span.FileOff); err != nil {
			return tree.Failure("read", path, err)
		}
	}
	return nil
}

// WriteAt skips the files that are in place. If one of those is wrong, Commit says so.
func (t *Tree) WriteAt(p []byte, off int64) error {
	for span := range t.layout.Spans(listing.Range{Off: off, Length: int64(len(p))}) {
		f, err := t.fillingOf(span.Entry)
		if f != nil {
			err = tree.Failure("write", t.listing.Path(span.Entry), t.write(span.Entry, f, p[span.From:span.To], span.FileOff))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// fillingOf returns nil for a file that is in place.
func (t *Tree) fillingOf(i int) (*filling, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.failure != nil || t.found[i] == present {
		return nil, t.failure
	} else if t.filling[i] == nil {
		t.filling[i] = &filling{}
	}
	return t.filling[i], nil
}

func (t *Tree) write(i int, f *filling, p []byte, off int64) (err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	all := listing.Range{Length: t.listing.Entries[i].Size}
	if f.has.Covers(all) {
		return nil
	} else if f.draft == nil {
		if f.draft, err = t.folder.Draft(t.listing.Path(i)); err != nil {
			return err
		}
	}
	if err := f.draft.WriteAt(p, off); err != nil {
		return err
	}
	if f.has.Add(listing.Range{Off: off, Length: int64(len(p))}); f.has.Covers(all) {
		t.turns <- struct{}{}
		t.closing.Go(func() {
			t.notePlaced(i, t.place(i, f.draft))
			<-t.turns
		})
	}
	return nil
}

// place looks once more, since a file may have come while the draft was filled.
func (t *Tree) place(i int, draft Draft) error {
	path := t.listing.Path(i)
	found, _, err := find(t.folder, t.listing, i)
	if err == nil && found == absent {
		return tree.Failure("save", path, draft.Close())
	}
	if draft.Abort(); err != nil {
		return err
	}
	var problems tree.Problems
	problems.Add(path, "another program has written it meanwhile")
	return fault.WithHint(problems.Err("another file is in the way"), inTheWayHint)
}

func (t *Tree) notePlaced(i int, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if delete(t.filling, i); err == nil {
		t.found[i] = present
	} else if t.failure == nil {
		t.failure = err
	}
}

// Commit reads all files back, and then looks whether every entry is still there.
func (t *Tree) Commit(ctx context.Context, check endpoint.Check) (string, error) {
	if t.closing.Wait(); t.failure != nil {
		return "", t.failure
	}
	wrong, err := check(ctx, t, everything(t.listing))
	if err != nil {
		return "", err
	}
	var gone, changed tree.Problems
	if _, err := survey(ctx, t.folder, t.listing, func(f finding) bool { return f == present }, &gone); err != nil {
		return "", err
	} else if err := gone.Err("some files are no longer as they were saved"); err != nil {
		return "", fault.WithHint(err, "keep other programs out of the folder, and save again")
	}
	last := -1
	for _, r := range wrong {
		for span := range t.layout.Spans(r) {
			if span.Entry != last {
				changed.Add(t.listing.Path(span.Entry), "it may differ from what was sent")
			}
			last = span.Entry
		}
	}
	if err := changed.Err("the folder does not have the bytes that were sent"); err != nil && t.onlyChecks {
		return "", fault.WithHint(err, otherVersionHint)
	} else if err != nil {
		return "", fault.WithHint(err, inTheWayHint)
	}
	t.removeNotice()
	return t.listing.Name, nil
}

// Close drops the drafts of unfinished files. It may be called again.
func (t *Tree) Close() error {
	t.closing.Wait()
	for _, f := range t.filling {
		if f.draft != nil {
			f.draft.Abort()
		}
	}
	if clear(t.filling); t.spare {
		t.removeNotice()
	}
	return nil
}
