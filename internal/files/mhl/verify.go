package mhl

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"baton/internal/core/listing"
	"baton/internal/core/printable"
	"baton/internal/files/tree"
	"baton/internal/system/progress"
)

const isMissing = "it is missing"

// A Package is a folder on disk, as a scan has found it.
type Package interface {
	Listing() *listing.Listing
	ReadAt(p []byte, off int64) error
	// LeavesOut reports whether a path below the top is one that the package would not have, even if it existed.
	LeavesOut(inner string) bool
}

// A MismatchError names the files that are not as their lists say, or the lists that can't be read.
type MismatchError struct{ error }

func (e *MismatchError) Unwrap() error { return e.error }

// Verify checks the package at top against each history in it, each manifest that lies directly in it, and the
// history beside it, which is that of a drive. It returns how many lists it has found. Files that no list names are no fault. No file is hashed unless all are
// there, with the right sizes.
func Verify(ctx context.Context, top string, files Package, tracker *progress.Tracker) (lists int, err error) {
	v := &verification{Package: files, top: top, tracker: tracker, layout: files.Listing().Layout()}
	if err := v.gather(ctx); err != nil {
		return 0, err
	}
	const heading = "it does not match its ASC MHL list"
	if v.problems.Err(heading) == nil {
		if err := v.hashAll(ctx); err != nil {
			return 0, err
		}
	}
	if err := v.problems.Err(heading); err != nil {
		return v.lists, &MismatchError{err}
	}
	return v.lists, nil
}

type verification struct {
	Package
	top     string
	tracker *progress.Tracker
	layout  listing.Layout

	lists    int
	entries  map[string]int // by their paths' spelling; made once there is a list
	due      map[int][]expectation
	problems tree.Problems
}

func (v *verification) gather(ctx context.Context) error {
	if folder := filepath.Join(filepath.Dir(v.top), HistoryName); isFolder(folder) {
		if err := v.expect(".", func() (*demand, error) { return readPart(folder, filepath.Base(v.top)) }); err != nil {
			return err
		}
	}
	if v.Listing().Entries[0].Kind != listing.Folder {
		return nil
	}
	loose, err := manifestsIn(v.top)
	if err != nil {
		return err
	}
	for _, file := range loose {
		if err := v.expect(".", func() (*demand, error) { return readLists(file) }); err != nil {
			return err
		}
	}
	outer := ignores{}
	for i, e := range v.Listing().Entries {
		if e.Kind != listing.Folder {
			continue
		} else if v.tracker.Advance(0); ctx.Err() != nil {
			return context.Cause(ctx)
		}
		scope := v.Listing().Inner(i)
		folder := filepath.Join(v.top, scope, HistoryName)
		if !isFolder(folder) || outer.cover(path.Join(scope, HistoryName)) { // the scan has refused a folder that can't be read
			continue
		} else if err := v.expect(scope, func() (*demand, error) { return outer.read(folder, scope) }); err != nil {
			return err
		}
	}
	return nil
}

func isFolder(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

// readPart returns what the history in folder expects of one name beside it, by the paths below that name.
func readPart(folder, name string) (*demand, error) {
	whole, err := readHistory(folder)
	if err != nil {
		return nil, err
	}
	part, name := &demand{expectations: expectations{}}, spelling(name)
	for listed, want := range whole.expectations {
		if first, rest, _ := strings.Cut(listed, "/"); first == name {
			part.expectations[spelling(rest)] = want
		}
	}
	return part, nil
}

// ignores are the patterns of histories, by their scopes. They also hold for the histories nested in those.
type ignores map[string][]string

// cover reports whether a history above a path ignores it.
func (all ignores) cover(name string) bool {
	name = spelling(name)
	for scope := name; scope != "."; {
		scope = path.Dir(scope)
		if patterns := all[scope]; patterns != nil && isIgnored(strings.TrimPrefix(name, scope+"/"), patterns) {
			return true
		}
	}
	return false
}

// read is [readHistory] without what outer histories ignore, and notes the history's own patterns.
func (all ignores) read(folder, scope string) (*demand, error) {
	l, err := readHistory(folder)
	if err == nil {
		maps.DeleteFunc(l.expectations, func(name string, _ expectation) bool { return all.cover(path.Join(scope, name)) })
		all[spelling(scope)] = l.ignore
	}
	return l, err
}

// expect compares what a list says of the folder scope with the listing, and notes the hashes that are due.
func (v *verification) expect(scope string, read func() (*demand, error)) error {
	all, err := read()
	if bad, is := errors.AsType[unreadable](err); is && errors.Is(err, errOlderFormat) {
		v.tracker.Warn("the files are not checked against " + printable.Text(bad.file) + ": " + bad.Error())
		return nil
	} else if is {
		v.problems.Add(bad.file, printable.Text(bad.Error()))
		return nil
	} else if err != nil {
		return err
	}
	l := v.Listing()
	if v.lists++; v.entries == nil {
		v.entries, v.due = map[string]int{}, map[int][]expectation{}
		for i := range l.Entries {
			v.entries[spelling(l.Inner(i))] = i
		}
	}
	for name, want := range all.expectations {
		name = spelling(path.Join(scope, name))
		i, has := v.entries[name]
		switch e := l.Entries[i]; {
		case !has && v.LeavesOut(name), e.Kind == listing.Symlink: // no bytes of it are sent
		case !has || e.Kind != listing.File:
			v.problems.Add(path.Join(l.Name, name), isMissing)
		case want.algorithm == nil:
			v.problems.Add(l.Path(i), "the list has no hash for it but a failed or an unknown one")
		case want.size != nil && *want.size != e.Size:
			v.problems.Add(l.Path(i), fmt.Sprintf("it has %d bytes, and should have %d", e.Size, *want.size))
		case !slices.ContainsFunc(v.due[i], func(other expectation) bool { return other.hash == want.hash }):
			v.due[i] = append(v.due[i], want)
		}
	}
	return nil
}

// hashAll reads one file at a time, in the listing's order, which a spinning disk needs.
func (v *verification) hashAll(ctx context.Context) error {
	if len(v.due) == 0 {
		return nil
	}
	entries := v.Listing().Entries
	var total, largest int64
	for i, all := range v.due {
		total, largest = total+int64(len(all))*entries[i].Size, max(largest, entries[i].Size)
	}
	v.tracker.Phase("checking the hash list", total)
	buffer := make([]byte, min(largest, readBytes))
	for i, e := range entries {
		for _, want := range v.due[i] {
			sum := want.algorithm.new()
			for off := v.layout[i] - e.Size; off < v.layout[i]; off += readBytes {
				part := buffer[:min(readBytes, v.layout[i]-off)]
				if ctx.Err() != nil {
					return context.Cause(ctx)
				} else if err := v.ReadAt(part, off); err != nil {
					return err
				}
				sum.Write(part)
				v.tracker.Advance(int64(len(part)))
			}
			if !want.algorithm.matches(sum.Sum(nil), want.hash) {
				v.problems.Add(v.Listing().Path(i), "its "+want.algorithm.name+" differs")
			}
		}
	}
	return nil
}
