package recordnode

// The database stays open for months, and its commits succeed even after another program has deleted or replaced
// it. The next start would open what is under its name. So the node looks there after each commit, before it
// answers, and between commits. If it finds anything but its own latest state, it writes that state back.

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/codec"
	"baton/internal/system/disk"
)

// lookEvery is how often a store with no commits checks that it is in place.
const lookEvery = 4 * time.Second

// confirm fails with [disk.ErrReplaced] unless the file under the store's name has the last commit. That commit
// ended by writing one of the first two pages.
func (s *store) confirm() error {
	last := make([]byte, 2*s.db.pageBytes)
	if _, err := s.db.file.ReadAt(last, 0); err != nil {
		return err
	}
	named, err := os.Open(s.path)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", disk.ErrReplaced, err)
	} else if err != nil {
		return err
	}
	defer named.Close()
	err = disk.Confirm(disk.BypassCache(named), 0, last) // under FUSE, the cache of one name may serve both files
	if errors.Is(err, fs.ErrPermission) {                // on an SMB share the store's own lock bars other handles; a copy has no lock
		return nil
	}
	return err
}

// isDisplaced reports whether the store's disk is there, and its file is known not to be in place.
func (s *store) isDisplaced() bool {
	return s.present() == nil && errors.Is(s.confirm(), disk.ErrReplaced)
}

// keepInPlace returns nil once the file under the store's name has all that is committed. The caller holds
// s.syncing for writing.
func (s *store) keepInPlace() error {
	err := s.confirm()
	if errors.Is(err, disk.ErrReplaced) {
		if err = guard(s.putBack); err != nil {
			err = fmt.Errorf("%s was deleted or replaced, and can't be written back: %w", s.path, err)
		}
	}
	s.displaced.Store(err != nil)
	return err
}

// putBack writes the open database under the store's name, and goes on with that file.
func (s *store) putBack() error {
	target, err := disk.RealPath(s.path)
	if _, absent := os.Lstat(s.path); errors.Is(absent, fs.ErrNotExist) {
		target, err = s.path, nil
	}
	if err := cmp.Or(err, s.present()); err != nil {
		return err
	}
	tx, err := s.db.Begin(false)
	if err != nil {
		return err
	}
	commit, size := tx.ID(), tx.Size()
	// A pool that works by path shows the node's own lock on the other file, until the node has let go of its own.
	if err := cmp.Or(tx.Rollback(), s.checkOutdated(target, commit)); err != nil && !isInUse(err) {
		return err
	}
	temp := target + ".new"
	defer os.Remove(temp) // it is gone unless a step has failed
	if err := writeCopy(temp, io.NewSectionReader(s.db.file, 0, size)); err != nil {
		return err
	}
	db, err := openDatabase(temp)
	if err != nil {
		return err
	}
	if db.lastCommit() != commit {
		return errors.Join(disk.ErrReplaced, db.Close())
	}
	_ = s.db.Close() // nothing leads to its file
	s.use(db)
	if err := s.checkOutdated(target, commit); err != nil {
		return err
	}
	if err := disk.SyncAfter(filepath.Dir(target), func() error { return disk.Rename(temp, target) }); err != nil {
		return err
	}
	s.log.Warn("another program deleted or replaced the database, and the node has written it back", "file", s.path)
	return s.confirm()
}

// checkOutdated fails if overwriting path could lose anything: if another process has it open, or if it is another
// node's store, or one with a later commit.
func (s *store) checkOutdated(path string, commit int) error {
	var keep error
	err := guard(func() error {
		db, err := bolt.Open(path, 0, &bolt.Options{Timeout: time.Second, ReadOnly: true})
		if err != nil {
			return err
		}
		defer db.Close()
		return db.View(func(tx *bolt.Tx) error {
			if h, err := codec.Decode[head](get(tx, metaBucket, headKey)); err == nil && (h.Node != s.self || tx.ID() > commit) {
				keep = errors.New("the file there is no earlier copy of this one; move it away, or restart the node to use it")
			}
			return nil
		})
	})
	if isInUse(err) || disk.Passing(err) || errors.Is(err, fs.ErrPermission) {
		return err
	}
	return keep
}

func writeCopy(path string, from io.Reader) error {
	_ = os.Remove(path) // what a crash has left; if it stays, the next call fails
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, from)
	return errors.Join(err, disk.Sync(file), file.Close())
}
