package source

// An --exclude has two readings: in the package, and as a path on this computer. Each becomes routes that a walk follows.

import (
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"baton/internal/core/listing"
	"baton/internal/system/disk"
)

// parse returns a pattern for paths whose accents are composed, since a keyboard can't tell the ways apart.
func parse(text string) (listing.Pattern, error) {
	pattern, err := listing.ParsePattern(norm.NFC.String(text))
	if strings.HasPrefix(text, "./") {
		pattern = pattern.Inner()
	}
	return pattern, err
}

func (w walker) excludes(folderPath, name string) bool {
	if len(w.exclude) == 0 {
		return false
	}
	path := norm.NFC.String(folderPath + "/" + name)
	return slices.ContainsFunc(w.exclude, func(p listing.Pattern) bool { return p.Matches(path) })
}

// readExclusions sets what the walk leaves out. It needs the parts.
func (w *walker) readExclusions(texts []string) error {
	for _, text := range texts {
		pattern, err := parse(text)
		if err != nil {
			return err
		}
		w.exclude = append(w.exclude, pattern)
		slashed := filepath.ToSlash(text)
		var onDisk routes
		if strings.Contains(slashed, "/") {
			onDisk = w.asPath(slashed)
		}
		for i, p := range w.parts {
			inner := w.inPackage(slashed, p)
			for _, r := range inner.going() {
				onDisk = onDisk.with(w.behindLinks(p.path, r.next, false)...)
			}
			w.parts[i].routes = p.routes.with(inner...).with(below(p.path, slashed)...)
		}
		onlyInside := w.namesAnotherEntry(text)
		for i, p := range w.parts {
			w.parts[i].routes = p.routes.with(p.reachedBy(onDisk, text, onlyInside)...)
		}
		if !onlyInside {
			w.onDisk = w.onDisk.with(onDisk...)
		}
	}
	return nil
}

// inPackage returns the routes at p of a pattern that begins at the package's top, or with its name.
func (w walker) inPackage(text string, p part) routes {
	if !strings.Contains(strings.TrimRight(text, "/"), "/") {
		text = "**/" + text
	}
	at := routesOf(strings.TrimPrefix(path.Clean(text), "/"))
	if !strings.HasPrefix(text, "./") {
		at = at.with(at.through(filepath.Dir(p.given), w.name).going()...)
	}
	if w.gathered() {
		return at.through(filepath.Dir(p.given), p.name)
	}
	return at
}

// asPath returns the routes from the root of a pattern that is a path, with and without the links in it.
func (w walker) asPath(text string) routes {
	typed, _ := filepath.Abs(text) // the scan reports an error
	start, rest := ".", text
	if volume := filepath.VolumeName(text); strings.HasPrefix(text[len(volume):], "/") {
		start, rest = volume+"/", text[len(volume)+1:]
	}
	start, _ = disk.RealPath(start)
	steps := stepsOf(rest)
	return routesOf(filepath.ToSlash(typed)).with(routesFrom(start, steps)...).with(w.behindLinks(start, steps, false)...)
}

// behindLinks returns a route from the root for each link that steps lead through, from a real folder on.
// Once they have branched, it lists only the folders in the source and on the way to it.
func (w walker) behindLinks(folder string, s *step, branched bool) (found routes) {
	if s == nil || s.next == nil || s.isGlobstar() {
		return nil
	}
	names := []string{s.text}
	near := func(p part) bool { return within(folder, p.path) || within(folder, p.given) || within(p.path, folder) }
	if isWild(s.text) && (!branched || slices.ContainsFunc(w.parts, near)) {
		entries, _ := os.ReadDir(folder) // the scan reports an error that matters
		for _, e := range entries {
			if branched = true; !e.Type().IsRegular() && e.Name() != s.text && s.matches(folder, e.Name()) {
				names = append(names, e.Name())
			}
		}
	}
	for _, name := range names {
		w.advance()
		child := filepath.Join(folder, name)
		if target, err := filepath.EvalSymlinks(child); err == nil {
			if target != child {
				found = append(found, routesFrom(target, s.next).doubted()...)
			}
			found = append(found, w.behindLinks(target, s.next, branched)...)
		}
	}
	return found
}

// reachedBy returns what routes from the root are at p, by any of its paths. With onlyInside they don't pick p itself.
func (p part) reachedBy(onDisk routes, text string, onlyInside bool) (at routes) {
	around, _ := disk.RealPath(filepath.Dir(p.given)) // findPart has come through it
	for _, path := range []string{p.given, filepath.Join(around, filepath.Base(p.given)), p.path} {
		at = at.with(onDisk.along(path)...)
	}
	if onlyInside {
		at = at.going()
	}
	here, _ := disk.RealPath(".")
	if strings.IndexAny(text, wildcards) == 0 || !filepath.IsAbs(text) && within(p.path, here) {
		return at.doubted()
	}
	return at
}

// namesAnotherEntry reports whether a pattern names something from the package's top, which is not where it
// begins as a path. As a path it then reaches nothing around the parts.
func (w walker) namesAnotherEntry(text string) bool {
	here, _ := disk.RealPath(".")
	return (filepath.IsAbs(text) || !w.gathered() && filepath.IsLocal(text) && here != w.top) && slices.ContainsFunc(w.parts, func(p part) bool {
		inner, within := text, true
		if w.gathered() {
			inner, within = strings.CutPrefix(text+"/", "/"+p.name+"/")
		}
		_, err := os.Lstat(filepath.Join(p.path, inner))
		return within && err == nil
	})
}

// below returns the route of what follows the longest start of text that leads to top, as it may by another mount.
func below(top, text string) routes {
	source, err := os.Stat(top)
	for end := strings.LastIndex(text, "/"); err == nil && end > 0; end = strings.LastIndex(text[:end], "/") {
		if start, err := os.Stat(text[:end]); err == nil && os.SameFile(start, source) {
			return routesOf(path.Clean(text[end+1:])).going()
		}
	}
	return nil
}
