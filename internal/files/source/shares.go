package source

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"baton/internal/system/disk"
)

// unsentShares returns the mount points of the shares that the walk surely never enters. A followed link may lead to any.
func (w walker) unsentShares() []string {
	if w.links == FollowLinks {
		return nil
	}
	return slices.DeleteFunc(disk.Shares(), func(share string) bool {
		return w.leadsToSource(share) || slices.ContainsFunc(w.parts, func(p part) bool { return within(p.path, share) && !w.surelyExcludes(p, share) })
	})
}

// exists does not touch a share that is mounted at a real path, since that may not answer.
func exists(path string) bool {
	if slices.Contains(disk.Shares(), path) {
		return true
	}
	_, err := os.Lstat(path)
	return err == nil
}

// surelyExcludes reports whether the walk of p stops at or above a real path below it, by the routes that p has so far.
func (w walker) surelyExcludes(p part, path string) bool {
	in := spot{folder: p.path, entryPath: w.name, routes: p.routes}
	if w.gathered() {
		in.entryPath += "/" + p.name
	}
	inner, _ := filepath.Rel(p.path, path) // both are full paths
	for name := range strings.SplitSeq(filepath.ToSlash(inner), "/") {
		at := in.routes.through(in.folder, name)
		if at.surelyPick() || w.excludes(in.entryPath, name) {
			return true
		}
		in = in.enter(name, "", at)
	}
	return false
}

// leadsToUnsent reports whether an entry is such a share, or a link into one. It does not touch the share.
func (l *linkSearch) leadsToUnsent(folder string, e os.DirEntry) bool {
	path := filepath.Join(folder, e.Name())
	if len(l.unsent()) == 0 || e.IsDir() {
		return slices.Contains(l.unsent(), path)
	}
	target, err := os.Readlink(path)
	if !filepath.IsAbs(target) {
		target = filepath.Join(folder, target)
	}
	return err == nil && slices.ContainsFunc(l.unsent(), func(share string) bool { return within(share, filepath.Clean(target)) })
}
