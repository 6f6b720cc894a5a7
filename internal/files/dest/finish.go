package dest

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"time"

	"baton/internal/core/listing"
)

const (
	// timeSlack is FAT's rounding.
	timeSlack = 2 * time.Second

	lostModes = "this file system does not keep file modes"
	lostTimes = "this file system does not keep modification times"
)

// finish gives every entry its kind, size, time and mode, and makes the links. It returns the
// entries that were not so yet, or were touched since: their bytes are still to be read back.
func (s *stage) finish(ctx context.Context) (fresh []bool, err error) {
	if err := s.release(true); err != nil {
		return nil, err
	}
	defer s.tree.Release()
	fresh = make([]bool, len(s.listing.Entries))
	err = s.eachFolder(ctx, func(i int) (err error) {
		fresh[i], err = s.reopenFolder(i)
		return s.failure("create", i, err)
	})
	if err == nil {
		err = s.eachLeaf(ctx, s.takeOver)
	}
	for _, step := range []struct {
		kind   listing.Kind
		finish func(i int, found finding) error
	}{{listing.File, s.finishFile}, {listing.Link, s.makeLink}} {
		if err != nil {
			return nil, err
		}
		err = s.eachLeaf(ctx, func(i int) error {
			if s.listing.Entries[i].Kind != step.kind {
				return nil
			}
			found, now, err := s.look(s.tree, i)
			if err == nil && (found != alike || step.kind == listing.File && !now.same(s.prints[i], s.timesTell)) {
				fresh[i], err = true, step.finish(i, found)
			}
			return s.failure("finish", i, err)
		})
	}
	return fresh, err
}

func (s *stage) finishFile(i int, found finding) error {
	e := &s.listing.Entries[i]
	if found != alike && found != absent {
		if err := s.reopenLeaf(i); err != nil {
			return err
		}
	}
	return s.at(i, func(folder *os.Root, name string) error {
		if found != alike { // it is empty, or what it lacks shows when it is read back
			f, err := s.openIn(folder, name, i, os.O_CREATE)
			if err != nil {
				return err
			}
			if err := cmp.Or(s.volume.resize(f, e.Size), f.Close()); err != nil {
				return err
			}
		}
		info, err := s.dress(folder, name, e)
		if err == nil {
			s.prints[i] = fingerprintOf(info)
		}
		return err
	})
}

// dress gives a file its time, takes from it the permissions that the package does not give, and describes it.
func (s *stage) dress(folder *os.Root, name string, e *listing.Entry) (fs.FileInfo, error) {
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

func (s *stage) makeLink(i int, _ finding) error {
	return s.at(i, func(folder *os.Root, name string) error {
		if err := folder.RemoveAll(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return s.volume.symlink(folder, s.listing.Entries[i].Target, name, s.leadsToFolder(i))
	})
}
