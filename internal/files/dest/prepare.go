package dest

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"os"
	"sync/atomic"

	"github.com/dustin/go-humanize"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/printable"
	"baton/internal/files/tree"
	system "baton/internal/system/disk"
)

// prepare builds the tree's folders and finds out whether the file system can
// hold the rest.
func (s *stage) prepare(ctx context.Context, resumed bool, scratch int64) error {
	var (
		kept usage
		err  error
	)
	if resumed {
		kept, err = s.reopen(ctx)
	} else {
		err = s.tryNames(ctx)
	}
	if err != nil {
		return err
	}
	if err := s.trySymlinks(); err != nil {
		return err
	}
	if err := s.tryLargest(); err != nil {
		return err
	}
	if resumed { // the first run has counted all that may be needed
		return s.checkSpace(usage{-kept.bytes, -kept.files}, Consent{})
	}
	return s.checkSpace(usage{bytes: scratch}, s.consent)
}

func (s *stage) makeFolder(i int) error {
	// A folder stays open to its owner, or the package could be neither moved nor removed.
	mode := fs.FileMode(s.listing.Entries[i].Mode) | 0o700
	return s.at(i, func(folder *os.Root, name string) error { return s.volume.mkdir(folder, name, mode) })
}

// usage is what some files take of a file system.
type usage struct{ bytes, files int64 }

// reopen undoes what a power cut, a failed write or an unfinished commit did to
// the tree's folders, and returns what its files already take.
func (s *stage) reopen(ctx context.Context) (usage, error) {
	if err := s.area.own.MkdirAll(movingFolder, 0o700); err != nil {
		return usage{}, tree.Failure("create", s.area.path(movingFolder), err)
	}
	err := s.eachFolder(ctx, func(i int) error {
		if err := s.rewriteName(i); err != nil {
			return s.failure("resume", i, err)
		}
		_, err := s.reopenFolder(i)
		return s.failure("create", i, err)
	})
	if err != nil {
		return usage{}, err
	}
	var bytes, files atomic.Int64
	err = s.eachLeaf(ctx, func(i int) error {
		s.inherited[i].Store(true)
		info, err := s.tree.Lstat(i)
		if err == nil && info.Mode().IsRegular() && info.Size() <= s.listing.Entries[i].Size {
			bytes.Add(allocated(info))
			files.Add(1)
			s.hadBytes[i] = info.Size() > 0
		}
		return nil // any trouble shows when it is taken over
	})
	return usage{bytes.Load(), files.Load()}, err
}

// reopenFolder makes entry i a real folder, if it is missing or something else has its name.
func (s *stage) reopenFolder(i int) (made bool, _ error) {
	switch info, err := s.tree.Lstat(i); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil || info.IsDir():
		return false, err
	default:
		if err := s.at(i, (*os.Root).Remove); err != nil {
			return false, err
		}
	}
	return true, s.makeFolder(i)
}

// takeOver is [stage.reopen] for a file or symlink that an earlier run may have left. A million files would take a
// minute, so each is taken over at its first use, and the download need not wait.
func (s *stage) takeOver(i int) error {
	if !s.inherited[i].Load() {
		return nil
	}
	err := s.failure("resume", i, s.rewriteName(i))
	if err == nil {
		err = s.reopenLeaf(i)
	}
	s.inherited[i].Store(err != nil)
	return err
}

// reopenLeaf removes what has entry i's name, unless it is a file that can be checked and written on.
func (s *stage) reopenLeaf(i int) error {
	s.made[i].Store(false)
	s.prints[i] = fingerprint{}
	s.guards.Drop(i)
	return s.failure("resume", i, s.at(i, func(folder *os.Root, name string) error {
		info, err := folder.Lstat(name)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return nil
		case err != nil:
			return err
		case !info.Mode().IsRegular() || info.Size() > s.listing.Entries[i].Size:
			return folder.RemoveAll(name)
		}
		if mode := info.Mode().Perm(); mode&0o200 == 0 {
			if err := s.volume.chmod(folder, name, mode|0o200); err != nil {
				return err
			}
		}
		return s.reopenFile(folder, name, info.Size())
	}))
}

// most returns the wanted entry with the highest measure, if any is above zero.
func (s *shape) most(measure func(*listing.Entry) int64) (entry int, ok bool) {
	var best int64
	for i := range s.listing.Entries {
		if n := measure(&s.listing.Entries[i]); n > best && s.only.Has(i) {
			entry, best = i, n
		}
	}
	return entry, best > 0
}

// trySymlinks makes and removes one symlink, with the longest target in the package.
func (s *stage) trySymlinks() error {
	longest, ok := s.most(func(e *listing.Entry) int64 { return int64(len(e.Target)) })
	if !ok {
		return nil
	}
	const probe = "link"
	if err := s.area.clear(probe); err != nil {
		return err
	}
	refusal := s.volume.symlink(s.area.own, s.listing.Entries[longest].Target, probe, false)
	var problems tree.Problems
	for i := range s.listing.Entries {
		if s.listing.Entries[i].Kind != listing.Symlink || !s.only.Has(i) {
			continue
		}
		if refusal != nil {
			problems.Add(s.listing.Path(i), "links can't be made here: "+tree.Cause(refusal).Error())
		} else if s.listing.Leaves(i) {
			s.warn.once("this link, and maybe others, points outside the package", s.final.Path(i))
		}
	}
	return errors.Join(unfit(&problems), s.area.clear(probe))
}

// tryLargest finds a limit on file sizes, which no free space would cure.
func (s *stage) tryLargest() error {
	i, ok := s.most(func(e *listing.Entry) int64 { return e.Size })
	if !ok {
		return nil
	}
	if err := s.takeOver(i); err != nil {
		return err
	}
	f, err := s.openFile(i, os.O_CREATE)
	if err != nil {
		return s.failure("create", i, err)
	}
	defer f.Close()
	return s.failure("create", i, s.volume.trySize(f, s.listing.Entries[i].Size))
}

// errNotEnough begins the sentence that says what a drive lacks.
var errNotEnough = errors.New("not enough")

// LacksRoom reports whether err says that the drive is full, or would be.
func LacksRoom(err error) bool { return errors.Is(err, errNotEnough) || system.Full(err) }

// SpareBytes returns the room that the drive had beyond the package and [Options.Scratch], when d was made writable.
// It is zero for an existing package, whose room was not checked.
func (d *Dest) SpareBytes() int64 {
	if d.Existing() {
		return 0
	}
	return d.stage.spareBytes
}

// checkSpace fails if the package does not fit beside need. It counts each file in whole blocks and at its full length, since
// holes are written out. A file that is in place counts only if it may be replaced, and not in an update, where
// three new frames would then need room for the whole master.
func (s *stage) checkSpace(need usage, consent Consent) error {
	free, err := s.volume.space(s.area.dirPath)
	if err != nil || free.totalBytes == 0 {
		s.spareBytes = math.MaxInt64
		s.warn.once("this file system does not say how much space is free", s.area.dirPath)
		return nil //nolint:nilerr // a write will tell
	}
	block := min(max(free.blockBytes, 1), maxBlockBytes)
	for i := range s.listing.Entries {
		if e := &s.listing.Entries[i]; s.only.Has(i) && e.Kind != listing.Folder && (!s.borrows(i) || consent.names(i) && !consent.Update) {
			need.bytes += (e.Size + block - 1) / block * block
			need.files++
		}
	}
	s.spareBytes = free.bytes - need.bytes
	where := printable.Text(s.area.dirPath)
	switch {
	case need.bytes > free.bytes:
		err = fault.Local.Errorf("%w space in %s: %s more is needed and %s is free",
			errNotEnough, where, humanize.Bytes(uint64(need.bytes)), humanize.Bytes(uint64(free.bytes)))
	case free.totalFiles > 0 && need.files > free.files:
		err = fault.Local.Errorf("%w inodes in %s: %d more files are coming and %d fit", errNotEnough, where, need.files, free.files)
	default:
		return nil
	}
	return fault.WithHint(err, "make room, receive into another folder, or pick some files with --only")
}

// maxBlockBytes is exFAT's usual cluster. Shares report their transfer size,
// often a megabyte, as their block size.
const maxBlockBytes = 128 << 10

// Unfit is the error of a package with names or symlinks that the file system can't hold.
type Unfit struct{ error }

func (e Unfit) Unwrap() error { return e.error }

func unfit(problems *tree.Problems) error {
	if err := problems.Err("this file system can't hold the package as it is, and names are never altered"); err != nil {
		return fault.WithHint(Unfit{err}, "receive onto another file system, or pick the other files with --only")
	}
	return nil
}
