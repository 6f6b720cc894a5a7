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
	w.onDisk = starts{}
	for _, text := range texts {
		pattern, err := parse(text)
		if err != nil {
			return err
		}
		w.exclude = append(w.exclude, pattern)
		slashed := filepath.ToSlash(text)
		for i, p := range w.parts {
			inner := w.inPackage(slashed, p)
			if around := filepath.Dir(p.given); w.gathered() {
				inner = append(inner, below(around, slashed).through(around, p.name)...)
			}
			w.parts[i].routes = slices.Concat(p.routes, inner, below(p.path, slashed))
		}
	}
	links, onlyInside := newLinkSearch(*w), starts{}
	for _, text := range texts {
		slashed := filepath.ToSlash(text)
		for _, p := range w.parts {
			for _, r := range w.inPackage(slashed, p) {
				links.follow(w.onDisk, p.path, r, trail{inner: true})
			}
		}
		if w.namesAnotherEntry(text) {
			w.addAsPath(onlyInside, slashed, links)
		} else {
			w.addAsPath(w.onDisk, slashed, links)
		}
	}
	for i, p := range w.parts {
		around, _ := disk.RealPath(filepath.Dir(p.given)) // findPart has come through it
		for _, path := range slices.Compact([]string{p.given, filepath.Join(around, filepath.Base(p.given)), p.path}) {
			w.parts[i].routes = slices.Concat(w.parts[i].routes, w.onDisk.along(path), onlyInside.along(path).going())
		}
	}
	return nil
}

// inPackage returns the routes at p of a pattern that begins at the package's top, or with its name.
func (w walker) inPackage(text string, p part) routes {
	if !strings.Contains(strings.TrimRight(text, "/"), "/") {
		text = "**/" + text
	} else if strings.HasPrefix(path.Clean(text), "../") {
		return nil
	}
	at := routesOf(strings.TrimPrefix(path.Clean(text), "/"))
	around := filepath.Dir(p.given)
	switch named := !strings.HasPrefix(text, "./"); {
	case named && w.gathered():
		at = append(at, at.through("", w.name).going()...)
	case named:
		at = append(at, at.through(around, w.name).going()...)
	}
	if w.gathered() {
		return at.through(around, p.name)
	}
	return at
}

// addAsPath adds the routes of a pattern as a path, with and without the links in it.
func (w walker) addAsPath(to starts, text string, links *linkSearch) {
	start, rest := ".", text
	if volume := filepath.VolumeName(text); strings.HasPrefix(text[len(volume):], "/") {
		start, rest = volume+"/", text[len(volume)+1:]
	}
	typed, unknown := filepath.Abs(text)
	start, err := disk.RealPath(start)
	if err != nil || unknown != nil || !strings.Contains(text, "/") { // no path leads from a folder that is gone
		return
	}
	inSource := slices.ContainsFunc(w.parts, func(p part) bool { return within(p.path, start) })
	loose := strings.IndexAny(text, wildcards) == 0
	r := route{stepsOf(rest), inSource || loose}
	to[""] = append(to[""], route{stepsOf(filepath.ToSlash(typed)), r.doubtful})
	to[start] = append(to[start], r)
	links.follow(to, start, r, trail{loose: loose})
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
		return within && exists(filepath.Join(p.path, inner))
	})
}

// below returns the route of what follows the longest start of text that leads to top, as it may by another mount.
func below(top, text string) routes {
	source, err := os.Stat(top)
	for end := strings.LastIndex(strings.TrimRight(text, "/"), "/"); err == nil && end > 0; end = strings.LastIndex(text[:end], "/") {
		if start, err := os.Stat(text[:end]); err == nil && os.SameFile(start, source) {
			return routesOf(path.Clean(text[end+1:])).going()
		}
	}
	return nil
}
