package sender

// A drive may come back under another mount point or letter. Two commands have the same source if their paths are
// the same from the top of their drives, and their files have the same names, sizes and dates. The later command
// is then a rerun like any other.

import (
	"context"
	"path/filepath"
	"slices"

	"baton/internal/core/listing"
	"baton/internal/system/disk"
)

// keyOnDrives is the command's key by its paths from the top of their drives.
func (o *Options) keyOnDrives() key {
	return o.withPaths(func(path string) string {
		resolved, mount, err := disk.Locate(path)
		if err != nil { // the scan will report the error
			return path
		}
		inner, _ := filepath.Rel(mount, resolved) // both are full paths on one drive
		return "\x00" + withOwnName(inner, resolved, path)
	}).key()
}

// fromDriveTops returns paths relative to the top of their drives, which are mounted at mounts or have letters. It
// leaves out any path that is itself the top of a drive, and reports in whole whether there was such a path.
func fromDriveTops(paths, mounts []string) (inner []string, whole bool) {
	for _, path := range paths {
		top := path
		for !slices.Contains(mounts, top) && top != filepath.Dir(top) {
			top = filepath.Dir(top)
		}
		if top == path {
			whole = true
		} else if rest, err := filepath.Rel(top, path); err == nil && filepath.IsAbs(path) {
			inner = append(inner, rest)
		}
	}
	return inner, whole
}

// hasMoved reports whether the last scan is of a's source. a must have the command's [Options.keyOnDrives].
func (s *send) hasMoved(a *attempt) bool {
	now := s.source.Listing()
	if a.bytes() != now.ContentBytes() {
		return false
	}
	encoded, _ := s.readListing(a.id()) // without the listing, no move can be shown
	then, err := listing.Decode(encoded)
	return err == nil && slices.EqualFunc(then.Entries, now.Entries, func(a, b listing.Entry) bool {
		a.Mode = b.Mode // many drives take modes from their mount options
		return a == b
	})
}

// adoptMoved adds to s.own each attempt whose source the last scan has found at a new mount point.
func (s *send) adoptMoved() {
	for _, a := range s.elsewhere {
		if s.hasMoved(a) {
			s.own, s.moved = append(s.own, a), append(s.moved, a)
			slices.SortStableFunc(s.own, newestFirst)
			s.putResumedFirst()
		}
	}
	s.elsewhere = nil
}

// followResumed opens the attempt of [Options.Resume] if its source has moved, which only a scan can tell.
func (s *send) followResumed(ctx context.Context) error {
	if !slices.ContainsFunc(s.elsewhere, func(a *attempt) bool { return a.id() == s.Resume }) {
		return nil
	}
	s.Progress.Phase(scanningPhase, 0)
	if err := s.scan(ctx, nil); err != nil {
		return err
	}
	s.adoptMoved()
	return s.openFirst()
}

// noteMove gives the present attempt its new place, if it has moved. Another drive at the old place then does not
// pass for its changed source. Its revocations cover both places.
func (s *send) noteMove() error {
	a := s.attempt
	if !slices.Contains(s.moved, a) {
		return nil
	}
	places := slices.Concat(stringsOf(a.Paths), s.places(s.source))
	a.Keys, a.Paths, a.Mounts = s.keys(), bytesOf(slices.Compact(slices.Sorted(slices.Values(places)))), bytesOf(s.source.MountPoints())
	return s.journal.save(a)
}
