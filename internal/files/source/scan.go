package source

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/printable"
	"baton/internal/files/tree"
)

// foundEvery is how many files pass between two calls of [Options.Found].
const foundEvery = 1024

// Options adjust a scan. Scan calls the functions, which may be nil, from its
// caller's goroutine.
type Options struct {
	Parts       []string // if any, they go as one folder, and the path is its name
	Title, Note string
	Exclude     []string // see [listing.Pattern]
	Links       Links
	Warn        func(string)    // gets printable lines: skipped junk and the listing's warnings
	Found       func(files int) // gets the count so far
}

// Scan lists the file or folder at path, and opens each file once to see that
// it can be read. If anything can't be sent, the error, of class
// [fault.Local], names all of it.
func Scan(ctx context.Context, path string, opts Options) (*Source, error) {
	if opts.Warn == nil {
		opts.Warn = func(string) {}
	}
	if opts.Found == nil {
		opts.Found = func(int) {}
	}
	s, err := locate(path, opts)
	if err != nil {
		return nil, err
	}
	defer s.tree.Release()
	var problems tree.Problems
	if err := s.findNames(ctx, opts, &problems); err != nil {
		return nil, err
	}
	s.fingerprints = make([]fingerprint, len(s.listing.Entries))
	err = tree.Each(ctx, len(s.fingerprints), func(i int) error {
		if err := s.examine(i); err != nil {
			problems.AddError(s.tree.Path(i), err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	heading := "can't send " + printable.Text(path)
	if err := problems.Err(heading); err != nil {
		return nil, fault.WithHint(err, "fix these, or leave them out with --exclude")
	}
	if opts.Links == RefuseLinks {
		if err := s.refuseLinks(); err != nil {
			return nil, err
		}
	}
	if err := s.listing.Validate(); err != nil {
		return nil, fault.Local.Errorf("%s: %w", heading, err)
	}
	for _, warning := range s.listing.Warnings() {
		opts.Warn(warning)
	}
	if err := s.sideData.Err("these have a resource fork or extended attributes"); err != nil {
		opts.Warn(err.Error())
	}
	s.layout = s.listing.Layout()
	s.findMountPoints()
	return s, nil
}

// locate returns a source that lists only the top.
func locate(path string, opts Options) (*Source, error) {
	if err := listing.CheckLabels(opts.Title, opts.Note); err != nil {
		return nil, fault.Usage.Wrap(err)
	}
	w, err := newWalker(path, opts)
	if err != nil {
		return nil, err
	}
	top := listing.Entry{Kind: listing.Folder, Mode: gatheredMode}
	if !w.gathered() {
		top = listing.Entry{Kind: tree.KindOf(w.parts[0].mode)}
	}
	l := &listing.Listing{Name: w.name, Title: opts.Title, Note: opts.Note, Entries: []listing.Entry{top}}
	return &Source{listing: l, tree: tree.New(w.top, l), walker: w}, nil
}

func newWalker(path string, opts Options) (w walker, err error) {
	if len(opts.Parts) > 0 {
		return gather(path, opts.Parts, opts)
	}
	if w.exclude, err = exclusions(opts.Exclude, path, "./"); err != nil {
		return w, err
	}
	top, err := findPart(path)
	w.top, w.name, w.links, w.parts = top.path, top.name, opts.Links, []part{top}
	return w, err
}

func (s *Source) findNames(ctx context.Context, opts Options, problems *tree.Problems) error {
	l := s.listing
	if l.Entries[0].Kind != listing.Folder {
		opts.Found(1)
		return nil
	}
	files, skipped := 0, junkTally{}
	err := s.walker.walk(ctx, visitor{
		entry: func(e listing.Entry, followed string) error {
			if len(l.Entries) == listing.MaxEntries {
				return tree.Failure("send", cmp.Or(s.walker.top, s.walker.name),
					fmt.Errorf("it holds more than %d files and folders; send it in parts", listing.MaxEntries))
			}
			if followed != "" {
				s.tree.Graft(len(l.Entries), followed)
			}
			if l.Entries = append(l.Entries, e); e.Kind == listing.File {
				if files++; files%foundEvery == 0 {
					opts.Found(files)
				}
			}
			return nil
		},
		problem: func(path string, err error) error {
			problems.AddError(path, err)
			return nil
		},
		junk: skipped.add,
	})
	if err != nil {
		return err
	}
	opts.Found(files)
	skipped.report(opts.Warn)
	return nil
}

// examine fills in entry i.
func (s *Source) examine(i int) (err error) {
	e := &s.listing.Entries[i]
	var info fs.FileInfo
	switch e.Kind {
	case listing.Link:
		e.Target, err = s.tree.Readlink(i)
		return err
	case listing.Folder:
		if i == 0 && s.walker.gathered() {
			return nil
		}
		info, err = s.tree.Lstat(i)
	case listing.File:
		info, err = s.openAndStat(i)
	}
	if err != nil {
		return err
	}
	if tree.KindOf(info.Mode()) != e.Kind {
		return errChanged
	}
	e.Mode = uint16(info.Mode().Perm())
	if e.Kind == listing.File {
		e.Size, e.ModTime, s.fingerprints[i] = info.Size(), modTime(info), fingerprintOf(info)
	}
	return nil
}

func (s *Source) openAndStat(i int) (fs.FileInfo, error) {
	f, err := s.tree.Open(i)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	if hasSideData(f) {
		s.sideData.Add(s.tree.Path(i), "only the file itself travels")
	}
	info, err := f.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return info, err
	}
	if info.Size() == 0 { // nothing will read it later
		return info, tree.CheckEnd(f, 0)
	}
	if !s.settle(f, fingerprintOf(info)) {
		s.unsettled.Store(true)
	}
	return info, nil
}

// modTime is in nanoseconds since 1970. Times before 1678 and after 2262 stop at those years.
func modTime(info fs.FileInfo) int64 {
	return int64(info.ModTime().Sub(time.Unix(0, 0)))
}

// A junkTally notes where each kind of junk was skipped first, and how often.
type junkTally map[string]struct {
	first string
	count int
}

func (t junkTally) add(folder, name string) {
	seen := t[name]
	if seen.count++; seen.count == 1 {
		seen.first = filepath.Join(folder, name)
	}
	t[name] = seen
}

func (t junkTally) report(warn func(string)) {
	for _, name := range slices.Sorted(maps.Keys(t)) {
		what := printable.Text(t[name].first)
		if more := t[name].count - 1; more > 0 {
			what += fmt.Sprintf(" and %d more of that name", more)
		}
		warn("skipped " + what + ": programs keep their own notes there")
	}
}
