package source

// A user may mean a pattern as the shell would read it: from the working folder, with a wildcard for the package's
// name, or through a symlink. This file calls each such interpretation a reading. A reading never excludes
// anything, but if it matches a file that would be sent, the send is refused. The check uses the names that the
// walk has found, and the symlinks of unseen.go.

import (
	"context"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"baton/internal/core/listing"
	"baton/internal/core/printable"
	"baton/internal/system/disk"
)

// outside stands for the folder that holds the package. No real path begins with it.
const outside = "\x00"

// readings maps a folder's full path to the patterns that start in that folder.
type readings map[string][]reading

type reading struct{ exact, anyCase listing.Pattern }

// A way says that the full path from is another name for the real path to.
type way struct {
	from, to  string
	isSymlink bool // from is a symlink that the walk has not followed
}

func (s *Source) checkOtherReadings(ctx context.Context, e exclusion, met sightings) error {
	w, all := s.walker, readings{}
	top := w.top
	if w.gathered() || !s.onDisk() {
		top = filepath.Join(outside, w.name)
	}
	all.add(top, e.inner)
	all.add(top, e.typed)
	if !strings.HasPrefix(e.text, "./") && strings.Contains(strings.TrimRight(e.text, "/"), "/") {
		all.add(outside, e.typed)
	}
	if s.onDisk() {
		if err := s.addReadingsOfDisk(ctx, all, e, met); err != nil {
			return err
		}
	}
	for i := range s.listing.Entries {
		if i == 0 && w.gathered() {
			continue
		}
		w.advance()
		if hint := s.pickedBy(all, i); hint != "" {
			return refusal(e.text, "is read from the package's top and through no link, so it does not leave out "+printable.Text(s.listing.Path(i))+", which it may be meant for", hint)
		}
	}
	return nil
}

// addReadingsOfDisk adds those that start in the working folder, or lead through other names of a folder.
func (s *Source) addReadingsOfDisk(ctx context.Context, all readings, e exclusion, met sightings) error {
	w, symlinks := s.walker, met.symlinks
	var beside []string
	if here, err := os.Getwd(); err == nil && strings.Contains(e.text, "/") { // no path leads from a folder that is gone
		asPath, _ := listing.ParsePattern("./" + e.text) // it has been parsed without the dot
		all.add(here, asPath)
		if resolved, err := disk.RealPath(here); err == nil {
			all.add(resolved, asPath)
			symlinks, beside = w.onTheWayFrom(resolved)
			symlinks = append(symlinks, met.symlinks...)
		}
	}
	all.spread(s.ways(symlinks))
	if s.couldMatchMore(e) {
		unseen, err := w.unseenSymlinks(ctx, all, met.excluded, beside)
		if err != nil {
			return err
		}
		all.spread(s.ways(slices.Concat(symlinks, unseen)))
	}
	return nil
}

// pickedBy returns a hint for the user if a reading matches entry i, or else "".
func (s *Source) pickedBy(all readings, i int) string {
	for _, path := range s.pathsTo(i) {
		for rest, r := range all.above(path) {
			if !r.anyCase.Covers(rest) || !r.exact.Covers(rest) && !ignoresCase(path) {
				continue
			}
			inPackage := s.listing.Path(i)
			if folder, starts := strings.CutSuffix(inPackage, "/"+rest); starts {
				return writeAs(folder, r.exact.String())
			} else if i == 0 {
				return "that is all of the package: " + s.walker.fromTheTop()
			}
			return writeAs(inPackage, "")
		}
	}
	return ""
}

// pathsTo returns entry i's real path, followed by the path of any symlink or given name through which the walk
// reached it. What is on no disk lies [outside].
func (s *Source) pathsTo(i int) []string {
	if !s.onDisk() {
		return []string{filepath.Join(outside, filepath.FromSlash(s.listing.Path(i)))}
	}
	w, e, paths := s.walker, s.listing.Entries[i], []string{s.tree.RealPath(i)}
	switch {
	case i == 0:
		return append(paths, w.parts[0].given)
	case e.Parent == 0 && w.gathered():
		at, _ := slices.BinarySearchFunc(w.parts, e.Name, func(p part, name string) int { return strings.Compare(p.name, name) })
		return append(paths, w.parts[at].given, filepath.Join(outside, w.name, e.Name))
	case s.tree.Grafted(i) != "":
		return append(paths, filepath.Join(s.tree.RealPath(int(e.Parent)), e.Name))
	}
	return paths
}

// ways returns a [way] for each other path to a named or followed folder, and for each of the symlinks.
func (s *Source) ways(symlinks []string) (ways []way) {
	for i, e := range s.listing.Entries {
		if s.tree.Grafted(i) != "" && e.Kind == listing.Folder {
			paths := s.pathsTo(i)
			for _, from := range paths[1:] {
				ways = append(ways, way{from: from, to: paths[0]})
			}
		}
	}
	if w := s.walker; !w.gathered() {
		ways = append(ways, way{from: filepath.Join(outside, w.name), to: w.top})
	}
	targets := map[string]string{}
	for _, symlink := range symlinks {
		if target := targetOf(symlink); target != "" {
			targets[symlink] = target
		}
	}
	for symlink, target := range targets {
		ways = append(ways, way{symlink, resolve(target, targets), true})
	}
	return ways
}

// maxSymlinks bounds a chain of symlinks.
const maxSymlinks = 40

// targetOf returns the full path that a symlink names, or "" if it can't be read.
func targetOf(symlink string) string {
	target, err := os.Readlink(symlink)
	if err != nil {
		return ""
	} else if filepath.IsAbs(target) {
		return filepath.Clean(target)
	}
	return filepath.Join(filepath.Dir(symlink), target)
}

// resolve replaces the known symlinks on a path by their targets. It does not touch the path, which may lie on a
// share that does not answer.
func resolve(path string, targets map[string]string) string {
	for folder, n := path, 0; n < maxSymlinks && folder != filepath.Dir(folder); {
		if target, isSymlink := targets[folder]; isSymlink {
			path = target + path[len(folder):]
			folder, n = path, n+1
		} else {
			folder = filepath.Dir(folder)
		}
	}
	return path
}

// onTheWayFrom lists the real folder start, and the folders between it and each part. It returns their symlinks,
// and their folders that lie beside the source.
func (w walker) onTheWayFrom(start string) (symlinks, beside []string) {
	folders := map[string]bool{start: true}
	for _, p := range w.parts {
		for _, path := range []string{p.given, p.path} {
			for folder := filepath.Dir(path); within(start, folder) && !folders[folder]; folder = filepath.Dir(folder) {
				folders[folder] = true
			}
		}
	}
	for folder := range folders {
		entries, _ := os.ReadDir(folder) // no wildcard leads through a folder that can't be read
		for _, e := range entries {
			path := filepath.Join(folder, e.Name())
			if e.Type() == os.ModeSymlink {
				symlinks = append(symlinks, path)
			} else if e.IsDir() && !folders[path] && !slices.ContainsFunc(w.parts, func(p part) bool { return within(p.path, path) }) {
				beside = append(beside, path)
			}
		}
	}
	return symlinks, beside
}

// add reports whether p is new in the folder.
func (all readings) add(folder string, p listing.Pattern) bool {
	if slices.ContainsFunc(all[folder], func(r reading) bool { return r.exact.String() == p.String() }) {
		return false
	}
	all[folder] = append(all[folder], reading{p, p.AnyCase()})
	return true
}

// spread carries the readings along the ways: where a pattern matches a way's start, the rest of the pattern is
// added at the way's end.
func (all readings) spread(ways []way) {
	for grown := true; grown; {
		grown = false
		for _, w := range ways {
			for rest, r := range all.above(w.from) {
				for _, p := range r.exact.Below(rest, w.isSymlink) {
					grown = all.add(w.to, p) || grown
				}
			}
		}
	}
}

// above yields the readings that start in the folders above a path, the nearest first, each with the path from there on.
func (all readings) above(path string) iter.Seq2[string, reading] {
	return func(yield func(string, reading) bool) {
		for at, folder := path, filepath.Dir(path); folder != at; at, folder = folder, filepath.Dir(folder) {
			for _, r := range all[folder] {
				if rest, _ := below(folder, path); !yield(rest, r) {
					return
				}
			}
		}
	}
}
