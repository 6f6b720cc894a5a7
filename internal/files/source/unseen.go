package source

// The walk meets no symlink in an excluded folder or beside the source, yet a reading may lead through one and back
// into what is sent. This file looks for those symlinks, and only where finding one could refuse the send.

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
)

// couldMatchMore reports whether some symlink, wherever it is, could make e match an entry that is sent.
func (s *Source) couldMatchMore(e exclusion) bool {
	steps := strings.Split(e.typed.String(), "/")
	last := len(steps) - 1
	if !slices.ContainsFunc(steps[:last], func(step string) bool { return step != "**" }) {
		return false
	}
	name, err := listing.ParsePattern(steps[last])
	return err != nil || slices.ContainsFunc(s.listing.Entries[1:], matchesName(name.AnyCase()))
}

func matchesName(p listing.Pattern) func(listing.Entry) bool {
	return func(e listing.Entry) bool { return p.Matches(e.Name) }
}

// A linkSearch lists folders that are not sent, as far as a reading leads into them.
type linkSearch struct {
	walker
	all    readings
	mounts map[string]bool // these are not entered, since each may be a share that does not answer
	found  []string
}

// unseenSymlinks returns the symlinks in the excluded folders, and in the folders beside the source.
func (w walker) unseenSymlinks(ctx context.Context, all readings, excluded, beside []string) ([]string, error) {
	mounts, err := mountPoints()
	if err != nil {
		return nil, err
	}
	search := linkSearch{walker: w, all: all, mounts: mounts}
	for _, folder := range excluded {
		search.enter(ctx, folder, false)
	}
	for _, folder := range beside {
		search.enter(ctx, folder, true)
	}
	return search.found, ctx.Err()
}

// mountPoints returns those of all drives and shares. It touches none of them.
func mountPoints() (map[string]bool, error) {
	mounted, err := mountinfo.GetMounts(nil)
	points := map[string]bool{}
	for _, m := range mounted {
		points[m.Mountpoint] = true
	}
	return points, fault.Local.Wrap(err)
}

// enter lists a folder if a reading leads into it. With byName, ** alone leads nowhere.
func (l *linkSearch) enter(ctx context.Context, folder string, byName bool) {
	if l.mounts[folder] || !l.all.leadInto(folder, byName) {
		return
	}
	children, _ := l.readFolder(ctx, folder) // no wildcard leads through a folder that can't be read
	for _, child := range children {
		if path := filepath.Join(folder, child.Name()); child.Type() == os.ModeSymlink {
			l.found = append(l.found, path)
		} else if child.IsDir() {
			l.enter(ctx, path, byName)
		}
	}
}

func (all readings) leadInto(folder string, byName bool) bool {
	for rest, r := range all.above(folder) {
		if len(r.exact.Below(rest, byName)) > 0 {
			return true
		}
	}
	return false
}
