package dest

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"baton/internal/core/listing"
	"baton/internal/core/printable"
	"baton/internal/files/tree"
)

// A finding says what was found under an entry's name in a tree on disk.
type finding uint8

const (
	unwanted     finding = iota
	absent               // nothing, or its folder isn't there
	alike                // the same kind, size and symlink target
	otherContent         // the findings from here on are conflicts
	otherSize
	otherTarget
	isFile
	isEmptyFolder
	isSymlink
	isSpecial
	isFullFolder // never replaced
)

// findings has a finding for each entry.
type findings []finding

func (f findings) complete() bool {
	for _, found := range f {
		if found != unwanted && found != alike {
			return false
		}
	}
	return true
}

func (f findings) isAlike(i int) bool { return f[i] == alike }

// reachable reports whether the folder around entry i is there, as a real folder.
func (f findings) reachable(l *listing.Listing, i int) bool {
	return i == 0 || f[l.Entries[i].Parent] == alike
}

func (f finding) describe(e *listing.Entry) string {
	switch f {
	case absent:
		return "missing"
	case otherContent:
		return "has other content"
	case otherSize:
		return fmt.Sprintf("has another size than the package's %d bytes", e.Size)
	case otherTarget:
		return "is a link to something other than " + printable.Text(e.Target)
	}
	what := map[finding]string{
		isFile: "a file", isEmptyFolder: "a folder", isSymlink: "a link", isSpecial: "a special file",
		isFullFolder: "a folder with things in it",
	}[f]
	return fmt.Sprintf("is %s where the package has a %s", what, e.Kind)
}

// examine compares a tree on disk with the shape. It follows no symlink and reads no file. With a clock, it also
// takes the files' fingerprints.
func (s *shape) examine(ctx context.Context, t *tree.Tree, c *clock) (found findings, prints []fingerprint, _ error) {
	defer t.Release()
	if found = make(findings, len(s.listing.Entries)); c != nil {
		prints = make([]fingerprint, len(found))
	}
	look := func(i int) error {
		if found[i] = absent; !found.reachable(s.listing, i) {
			return nil
		}
		f, info, err := s.look(t, i)
		if err != nil {
			return tree.Failure("examine", t.Path(i), err)
		}
		found[i] = f
		if c != nil && f == alike && s.listing.Entries[i].Size > 0 {
			prints[i] = c.print(t, i, info)
		}
		return nil
	}
	if err := s.eachFolder(ctx, look); err != nil {
		return nil, nil, err
	}
	if err := s.eachLeaf(ctx, look); err != nil {
		return nil, nil, err
	}
	return found, prints, s.dropTwins(t, found)
}

// dropTwins counts an entry as absent if the drive takes its name for that of another, so that one file is found twice.
func (s *shape) dropTwins(t *tree.Tree, found findings) error {
	entries := s.listing.Entries
	s.findClashes.Do(func() {
		s.clashes = map[int32][][2]int{}
		for first, second := range s.listing.Clashes() {
			s.clashes[entries[first].Parent] = append(s.clashes[entries[first].Parent], [2]int{first, second})
		}
	})
	for folder, pairs := range s.clashes {
		if found[folder] != alike {
			continue
		}
		names, err := t.Names(int(folder), 0)
		if err != nil {
			return tree.Failure("read", t.Path(int(folder)), err)
		}
		listed := map[string][]string{}
		for _, name := range names {
			listed[listing.Fold(name)] = append(listed[listing.Fold(name)], name)
		}
		for _, pair := range pairs {
			if twins := listed[listing.Fold(entries[pair[0]].Name)]; len(twins) == 1 && found[pair[0]] == alike && found[pair[1]] == alike {
				found[map[bool]int{true: pair[1], false: pair[0]}[twins[0] == entries[pair[0]].Name]] = absent
			}
		}
	}
	for i, f := range found {
		if f != unwanted && !found.reachable(s.listing, i) {
			found[i] = absent
		}
	}
	return nil
}

// filesThat returns the wanted files that have bytes and pass a test, in order.
func (s *shape) filesThat(pass func(i int) bool) (files []int) {
	for i := range s.listing.Entries {
		if s.listing.Entries[i].Size > 0 && s.only.Has(i) && pass(i) {
			files = append(files, i)
		}
	}
	return files
}

// eachOf visits some entries, several at a time.
func eachOf(ctx context.Context, entries []int, visit func(i int) error) error {
	return tree.Each(ctx, len(entries), func(at int) error { return visit(entries[at]) })
}

// eachFolder visits the wanted folders, each after the one around it.
func (s *shape) eachFolder(ctx context.Context, visit func(i int) error) error {
	for i := range s.listing.Entries {
		if s.listing.Entries[i].Kind != listing.Folder || !s.only.Has(i) {
			continue
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := visit(i); err != nil {
			return err
		}
	}
	return nil
}

// eachLeaf visits the wanted files and symlinks, several at a time.
func (s *shape) eachLeaf(ctx context.Context, visit func(i int) error) error {
	return tree.Each(ctx, len(s.listing.Entries), func(i int) error {
		if s.listing.Entries[i].Kind == listing.Folder || !s.only.Has(i) {
			return nil
		}
		return visit(i)
	})
}

func (s *shape) look(t *tree.Tree, i int) (finding, fs.FileInfo, error) {
	info, err := t.Lstat(i)
	if errors.Is(err, fs.ErrNotExist) {
		return absent, nil, nil
	} else if err != nil {
		return absent, nil, err
	}
	found, err := s.judge(t, i, info)
	return found, info, err
}

func (s *shape) judge(t *tree.Tree, i int, info fs.FileInfo) (finding, error) {
	e, kind := &s.listing.Entries[i], tree.KindOf(info.Mode())
	switch {
	case kind == listing.Folder && e.Kind != kind:
		if inside, err := t.Names(i, 1); err != nil || len(inside) > 0 {
			return isFullFolder, err
		}
		return isEmptyFolder, nil
	case kind != e.Kind:
		return map[listing.Kind]finding{0: isSpecial, listing.File: isFile, listing.Symlink: isSymlink}[kind], nil
	case kind == listing.File && info.Size() != e.Size:
		return otherSize, nil
	case kind == listing.Symlink:
		// On Windows a symlink works only with backslashes, and only if it is of its target's kind.
		if target, err := t.StoredTarget(i); err != nil || target != filepath.FromSlash(e.Target) || isFileSymlink(info) && s.listing.LeadsToFolder(i) {
			return otherTarget, err
		}
	}
	return alike, nil
}
