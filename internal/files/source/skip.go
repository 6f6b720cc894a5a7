package source

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"baton/internal/core/listing"
	"baton/internal/core/printable"
)

// A reason says why something is never sent, however a walk comes to it.
type reason string

const (
	isJunk    reason = "programs keep their own notes there"
	isPartial reason = "baton keeps an unfinished download there"
	isHome    reason = "baton keeps your key and its notes there"

	isExcluded reason = "--exclude names the place that it leads to, or lies in"
)

func skipsName(name string) reason {
	switch {
	case listing.IsPartial(name):
		return isPartial
	case listing.IsJunk(name):
		return isJunk
	}
	return ""
}

// skips returns why the entry at a real path is never sent, or "". The walk has judged the folders above it.
func (w walker) skips(path string, mode fs.FileMode) reason {
	if why := skipsName(filepath.Base(path)); why != "" || !mode.IsDir() || w.home == nil {
		return why
	}
	if info, err := os.Lstat(path); err == nil && os.SameFile(info, w.home) { // the scan reports an error
		return isHome
	}
	return ""
}

// skipsTarget is skips for a real path that the user has named, or that a link leads to.
// Files may be picked out of junk, but not out of what is baton's own.
func (w walker) skipsTarget(path string, mode fs.FileMode) reason {
	for folder := filepath.Dir(path); folder != filepath.Dir(folder); folder = filepath.Dir(folder) {
		if why := w.skips(folder, fs.ModeDir); why != "" && why != isJunk {
			return why
		}
	}
	return w.skips(path, mode)
}

func (w walker) skipsPart(p part) reason {
	if why := cmp.Or(w.skipsTarget(p.path, p.mode), skipsName(p.name)); why != isJunk || !w.namedJunk {
		return why
	}
	return ""
}

// A skipTally notes how often each name was skipped for each reason, and where first.
type skipTally []skipped

type skipped struct {
	first string
	why   reason
	more  int
}

func (t *skipTally) add(path string, why reason) {
	like := func(s skipped) bool {
		return s.why == why && (why == isExcluded || filepath.Base(s.first) == filepath.Base(path))
	}
	if at := slices.IndexFunc(*t, like); at >= 0 {
		(*t)[at].more++
	} else {
		*t = append(*t, skipped{first: path, why: why})
	}
}

func (t *skipTally) report(warn func(string)) {
	for _, s := range *t {
		what := printable.Text(s.first)
		if s.more > 0 && s.why == isExcluded {
			what += fmt.Sprintf(" and %d more", s.more)
		} else if s.more > 0 {
			what += fmt.Sprintf(" and %d more of that name", s.more)
		}
		warn("skipped " + what + ": " + string(s.why))
	}
}
