package source

import (
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"baton/internal/core/listing"
)

const wildcards = "*?["

func isWild(text string) bool { return strings.ContainsAny(text, wildcards) }

// A step is a part of a pattern between slashes.
type step struct {
	text    string
	pattern *listing.Pattern // nil if it has no wildcard or escape
	next    *step
}

func stepsOf(text string) (first *step) {
	for _, text := range slices.Backward(strings.Split(strings.TrimRight(text, "/"), "/")) {
		first = &step{text: text, next: first}
		if pattern, err := parse(text); err == nil && strings.ContainsAny(text, wildcards+`\`) {
			first.pattern = &pattern
		}
	}
	return first
}

// isGlobstar reports whether s stands for any number of folders.
func (s *step) isGlobstar() bool { return s.text == "**" && s.next != nil }

func (s *step) matches(folder, name string) bool {
	text, composed := norm.NFC.String(s.text), norm.NFC.String(name)
	return text == composed || s.pattern != nil && s.pattern.Matches(composed) || strings.EqualFold(text, composed) && areOneName(folder, s.text, name)
}

// areOneName reports whether a folder's drive takes two names that differ in case for the same.
func areOneName(folder, a, b string) bool {
	if _, err := os.Lstat(filepath.Join(folder, a)); err != nil {
		return false
	}
	entries, err := os.ReadDir(folder)
	return err == nil && len(slices.DeleteFunc(entries, func(e os.DirEntry) bool { return e.Name() != a && e.Name() != b })) < 2
}

// A route is what is left of a pattern at some entry. With nothing left, it picks the entry.
type route struct {
	next     *step
	doubtful bool // this reading may not be meant, so what it alone picks is named
}

type routes []route

func routesOf(text string) routes { return routes{{next: stepsOf(text)}} }

// routesFrom returns the route from the root of steps that begin in folder.
func routesFrom(folder string, s *step) routes {
	steps := []string{listing.Literal(strings.TrimSuffix(filepath.ToSlash(folder), "/"))}
	for ; s != nil; s = s.next {
		steps = append(steps, s.text)
	}
	text := strings.Join(steps, "/")
	return routesOf(text[:1] + path.Clean(text[1:])) // a share begins with two slashes
}

func (rs routes) with(more ...route) routes {
	for _, r := range more {
		if !slices.Contains(rs, r) {
			rs = append(slices.Clip(rs), r)
		}
	}
	return rs
}

// through returns the routes at an entry of a folder, from those at the folder.
func (rs routes) through(folder, name string) (at routes) {
	for _, r := range rs {
		s := r.next
		for ; s != nil && s.isGlobstar(); s = s.next {
			at = at.with(route{s, r.doubtful})
		}
		if s == nil { // it has picked a folder above
			at = at.with(route{doubtful: true})
		} else if s.matches(folder, name) {
			at = at.with(route{s.next, r.doubtful})
		}
	}
	return at
}

// along returns the routes at a full path, from those at the root.
func (rs routes) along(full string) routes {
	folder := ""
	for name := range strings.SplitSeq(filepath.ToSlash(full), "/") {
		rs, folder = rs.through(folder, name), folder+name+"/"
	}
	return rs
}

// going returns those that pick nothing yet.
func (rs routes) going() routes {
	return slices.DeleteFunc(slices.Clone(rs), func(r route) bool { return r.next == nil })
}

func (rs routes) doubted() (all routes) {
	for _, r := range rs {
		all = all.with(route{r.next, true})
	}
	return all
}

// pick reports whether one of them picks the entry.
func (rs routes) pick() bool {
	return slices.ContainsFunc(rs, func(r route) bool { return r.next == nil })
}

// surelyPick is pick for those that are not doubtful.
func (rs routes) surelyPick() bool { return slices.Contains(rs, route{}) }
