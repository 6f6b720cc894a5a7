package source

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
)

// A linkSearch finds the links that patterns lead through, since a walk can come to their targets first.
type linkSearch struct {
	walker
	listed map[string][]os.DirEntry // what each folder has besides files
	seen   map[visit]bool
	unsent func() []string // see [walker.unsentShares]
}

type visit struct {
	folder string
	next   *step
}

func newLinkSearch(w walker) *linkSearch {
	return &linkSearch{w, map[string][]os.DirEntry{}, map[visit]bool{}, sync.OnceValue(w.unsentShares)}
}

// A trail says how a search has come to a folder.
type trail struct {
	inner    bool // by a way that the walk takes too
	branched bool // through a wildcard
	loose    bool // the pattern begins with one, and is hardly meant as a path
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
	if isWild(s.text) && (by.inner || !by.branched || l.leadsToSource(folder)) {
		for _, e := range l.list(folder) {
			// What lies beside the source may be a share that does not answer.
			worth := by.inner || l.leadsToSource(filepath.Join(folder, e.Name())) || !e.IsDir() && !by.loose
			if worth && s.matches(folder, e.Name()) && (!by.inner || !s.isGlobstar() || !l.leadsToUnsent(folder, e)) {
				names = append(names, e.Name())
			}
		}
		by.branched = true
	}
	for _, name := range names {
		child := filepath.Join(folder, name)
		target, err := filepath.EvalSymlinks(child)
		if l.advance(); err != nil {
			continue
		}
		on, dots := route{next, r.doubtful || target != child}, name == "." || name == ".."
		if target != child && !s.isGlobstar() || dots { // to a shell, ** stands for no link
			to[target] = append(to[target], on)
		}
		l.follow(to, target, on, trail{by.inner && !dots && (target == child || l.links == FollowLinks), by.branched, by.loose})
	}
}

func (w walker) leadsToSource(folder string) bool {
	return slices.ContainsFunc(w.parts, func(p part) bool { return within(folder, p.path) || within(folder, p.given) })
}

func (l *linkSearch) list(folder string) []os.DirEntry {
	entries, has := l.listed[folder]
	if !has {
		entries, _ = os.ReadDir(folder) // the scan reports an error that matters
		entries = slices.Clone(slices.DeleteFunc(entries, func(e os.DirEntry) bool { return e.Type().IsRegular() }))
		l.listed[folder] = entries
	}
	return entries
}
