package dest

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"

	"baton/internal/core/listing"
	"baton/internal/files/tree"
)

const (
	// timeSlack is FAT's rounding.
	timeSlack = 2 * time.Second

	lostModes = "this file system does not keep file modes"
	lostTimes = "this file system does not keep modification times"
)

// review returns the files that are not finished, or were touched since, and the folders and symlinks that it had
// to make. It ends the guards of the finished files, since Windows would not move a guarded file.
func (s *stage) review(ctx context.Context) (doubtful []int, err error) {
	defer s.tree.Release()
	fresh := make([]bool, len(s.listing.Entries))
	err = s.eachFolder(ctx, func(i int) (err error) {
		fresh[i], err = s.reopenFolder(i)
		return s.failure("create", i, err)
	})
	if err != nil {
		return nil, err
	}
	err = s.eachLeaf(ctx, func(i int) (err error) {
		if err = s.takeOver(i); err != nil {
			return err
		}
		fresh[i], err = s.reviewLeaf(i)
		return s.failure("finish", i, err)
	})
	for i := range fresh {
		if fresh[i] {
			doubtful = append(doubtful, i)
		}
	}
	return doubtful, err
}

func (s *stage) reviewLeaf(i int) (fresh bool, _ error) {
	isFile, inPlace := s.listing.Entries[i].Kind == listing.File, s.inPlace(i)
	if isFile && !inPlace && s.prints[i] == (fingerprint{}) {
		return true, nil
	}
	defer s.guards.Drop(i)
	switch found, info, err := s.look(s.tree, i); {
	case err != nil:
		return false, err
	case inPlace && found == absent: // an empty file tells a rerun that the file was not moved to its place
		return false, s.create(i)
	case !isFile && found != alike:
		return true, s.makeSymlink(i)
	case !isFile || inPlace:
		return false, nil
	default:
		return found != alike || !s.clock.same(s.clock.print(s.tree, i, info), s.prints[i]) || s.guards.Has(i) && !s.guards.Vouch(i, info), nil
	}
}

// finishFiles gives some files their size, time and mode, and takes their fingerprints. It returns the files that
// a [Check] must read, ready to be read. If early is set, other files may still be written, so it drops the
// fingerprints that may miss a write.
func (s *stage) finishFiles(ctx context.Context, files []int, early bool) (unread []int, _ error) {
	if len(files) == 0 {
		return nil, nil
	}
	if err := eachOf(ctx, files, s.finishFile); err != nil {
		return nil, err
	}
	if !s.syncAllReports { // only once all have their times, so that the first sync stores those together
		if err := eachOf(ctx, files, s.syncFinished); err != nil {
			return nil, err
		}
	}
	if err := s.clock.awaitTick(ctx); err != nil {
		return nil, err
	}
	s.tree.Release() // Windows keeps the cache of a file that is open
	unread = slices.Clone(files)
	err := tree.Each(ctx, len(files), func(at int) error {
		i, sums := files[at], s.small.take(files[at])
		if s.listing.Entries[i].Size == 0 || s.isVouchedFor(i) {
			unread[at] = -1
			return nil
		}
		f, tells, err := s.clock.readyOpen(s.tree, i, s.syncAllReports) // or else a failed write may have gone unreported
		if f != nil {
			defer f.Close()
		}
		if early && !tells {
			unread[at], s.prints[i] = -1, fingerprint{}
		} else if err == nil && s.isAsWritten(i, f, sums) {
			unread[at] = -1
		}
		return err
	})
	return slices.DeleteFunc(unread, func(i int) bool { return i < 0 }), err
}

// isVouchedFor reports whether a finished file's guard shows that nobody else wrote to it. It ends the guard,
// unless the fingerprint can't take over from it.
func (s *stage) isVouchedFor(i int) bool {
	if !s.guards.Has(i) {
		return false
	}
	info, err := s.tree.Lstat(i)
	vouched := err == nil && s.isFilled(i) && s.guards.Vouch(i, info)
	if !vouched || s.clock.tells {
		s.guards.Drop(i)
	}
	return vouched
}

// isFilled reports whether every byte of entry i was written by this run, or kept and so checked by it.
func (s *stage) isFilled(i int) bool {
	return !slices.ContainsFunc(s.written.Gaps(s.rangeOf(i)), func(gap Range) bool { return !s.kept.Covers(gap) })
}

func (s *stage) finishFile(i int) error {
	s.follower.shut(i)
	s.used[i].Store(true)
	s.files.Drop(i)
	if err := s.takeOver(i); err != nil {
		return err
	}
	e := &s.listing.Entries[i]
	found, _, err := s.look(s.tree, i)
	if err == nil && found != alike {
		err = s.remake(i)
	}
	if err != nil {
		return s.failure("finish", i, err)
	}
	s.hasMetadata[i].Store(true)
	s.guards.Rest(i, time.Unix(0, e.ModTime))
	return s.failure("finish", i, s.at(i, func(folder *os.Root, name string) error {
		info, err := s.setMetadata(folder, name, e)
		if err == nil && s.syncAllReports {
			s.prints[i] = s.clock.printOf(folder, name, info)
		}
		return err
	}))
}

// syncFinished syncs a finished file. It takes the fingerprint afterwards, since on some shares a sync changes it.
func (s *stage) syncFinished(i int) error {
	return s.failure("sync", i, s.at(i, func(folder *os.Root, name string) error {
		if err := s.syncFile(folder, name, s.guards.File(i)); err != nil {
			s.syncErr.CompareAndSwap(nil, new(s.failure("sync", i, err)))
			return err
		}
		s.pins.remove(i)
		info, err := folder.Lstat(name)
		if err == nil {
			s.prints[i] = s.clock.printOf(folder, name, info)
		}
		return err
	}))
}

func (s *stage) syncFile(folder *os.Root, name string, held *os.File) error {
	if held != nil {
		return s.volume.syncOpen(held)
	}
	return s.volume.syncFile(folder, name)
}

// remake gives entry i's name to a file of the right size. Either the entry is empty, or the missing bytes show
// when the file is read back.
func (s *stage) remake(i int) error {
	if err := s.reopenLeaf(i); err != nil {
		return err
	}
	f, err := s.openFile(i, os.O_CREATE)
	if err != nil {
		return err
	}
	return cmp.Or(s.volume.resize(f, s.listing.Entries[i].Size), f.Close())
}

// setMetadata sets a file's modification time, removes the permissions that the package does not give, and returns the
// file's info.
func (s *stage) setMetadata(folder *os.Root, name string, e *listing.Entry) (fs.FileInfo, error) {
	mode, modTime := fs.FileMode(e.Mode), time.Unix(0, e.ModTime)
	timeErr := s.volume.chtimes(folder, name, modTime)
	info, err := folder.Lstat(name)
	if err != nil {
		return nil, err
	}
	if timeErr != nil || info.ModTime().Sub(modTime).Abs() > timeSlack {
		s.warn.once(lostTimes, s.area.dirPath)
	}
	has := info.Mode().Perm()
	want := has & (mode | 0o400)
	if mode&0o200 == 0 {
		want &^= 0o222
	}
	refused := want != has && s.volume.chmod(folder, name, want) != nil
	if refused && mode&0o200 == 0 || (has^mode)&0o100 != 0 {
		s.warn.once(lostModes, s.area.dirPath)
	}
	if want == has {
		return info, nil
	}
	return folder.Lstat(name)
}

func (s *stage) makeSymlink(i int) error {
	return s.at(i, func(folder *os.Root, name string) error {
		if err := folder.RemoveAll(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return s.volume.symlink(folder, s.listing.Entries[i].Target, name, s.listing.LeadsToFolder(i))
	})
}
