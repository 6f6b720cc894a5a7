package source

import (
	"os"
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

// areOneName reports whether a folder's drive takes a for its entry b, which differs in case. Without a folder, b is on no drive.
func areOneName(folder, a, b string) bool {
	if _, err := os.Lstat(filepath.Join(folder, a)); err != nil || folder == "" {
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

// through returns the routes at an entry of a folder, from those at the folder.
func (rs routes) through(folder, name string) (at routes) {
	for _, r := range rs {
		s := r.next
		for ; s != nil && s.isGlobstar(); s = s.next {
			at = append(at, route{s, r.doubtful})
		}
		if s == nil { // it has picked a folder above
			at = append(at, route{doubtful: true})
		} else if s.matches(folder, name) {
			at = append(at, route{s.next, r.doubtful})
		}
	}
	return at
}

// starts are the routes that begin in each real folder. Those under "" begin above the root.
type starts map[string]routes

// along returns the routes at a full path.
func (from starts) along(full string) routes {
	rs, folder := from[""], ""
	for name := range strings.SplitSeq(filepath.ToSlash(full), "/") {
		rs, folder = rs.through(folder, name), folder+name+"/"
		rs = append(rs, from[filepath.Clean(folder)]...)
	}
	return rs
}

// going returns those that pick nothing yet.
func (rs routes) going() routes {
	return slices.DeleteFunc(slices.Clone(rs), func(r route) bool { return r.next == nil })
}

func (rs routes) doubted() (all routes) {
	for _, r := range rs {
		all = append(all, route{r.next, true})
	}
	return all
}

// pick reports whether one of them picks the entry.
func (rs routes) pick() bool {
	return slices.ContainsFunc(rs, func(r route) bool { return r.next == nil })
}

// surelyPick is pick for those that are not doubtful.
func (rs routes) surelyPick() bool { return slices.Contains(rs, route{}) }
