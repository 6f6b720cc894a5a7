package source

import (
	"os"
	"path/filepath"
	"slices"
)

// A linkSearch finds the links that patterns lead through, since a walk can come to their targets first.
type linkSearch struct {
	walker
	listed map[string][]string // the names in each folder that are not of files
	seen   map[visit]bool
}

type visit struct {
	folder string
	next   *step
}

func newLinkSearch(w walker) *linkSearch {
	return &linkSearch{w, map[string][]string{}, map[visit]bool{}}
}

// A trail says how a search has come to a folder.
type trail struct {
	inner    bool // by a way that the walk takes too
	branched bool // through a wildcard
}

// follow adds a start wherever a link or a dot takes r, from a real folder on. Once it
// has branched, it lists only the folders in the source and on the way to it.
func (l *linkSearch) follow(to starts, folder string, r route, by trail) {
	s := r.next
	if s == nil || s.next == nil || s.isGlobstar() && s.next.next == nil || l.seen[visit{folder, s}] {
		return
	}
	l.seen[visit{folder, s}] = true
	by.inner = by.inner || slices.ContainsFunc(l.parts, func(p part) bool { return within(p.path, folder) })
	names, next := []string{s.text}, s.next
	if s.isGlobstar() {
		l.follow(to, folder, route{s.next, r.doubtful}, by)
		next = s
	}
	above := func(p part) bool { return within(folder, p.path) || within(folder, p.given) }
	if isWild(s.text) && (by.inner || !by.branched || slices.ContainsFunc(l.parts, above)) {
		names, by.branched = append(names, l.list(folder)...), true
	}
	for i, name := range names {
		child := filepath.Join(folder, name)
		if i > 0 && !s.matches(folder, name) {
			continue
		}
		target, err := filepath.EvalSymlinks(child)
		if l.advance(); err != nil {
			continue
		}
		on, dots := route{next, r.doubtful || target != child}, name == "." || name == ".."
		if target != child && !s.isGlobstar() || dots { // to a shell, ** stands for no link
			to[target] = append(to[target], on)
		}
		l.follow(to, target, on, trail{by.inner && !dots && (target == child || l.links == FollowLinks), by.branched})
	}
}

func (l *linkSearch) list(folder string) []string {
	names, has := l.listed[folder]
	if !has {
		entries, _ := os.ReadDir(folder) // the scan reports an error that matters
		for _, e := range entries {
			if !e.Type().IsRegular() {
				names = append(names, e.Name())
			}
		}
		l.listed[folder] = names
	}
	return names
}
