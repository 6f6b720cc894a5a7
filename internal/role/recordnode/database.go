package recordnode

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"runtime/debug"
	"time"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"baton/internal/core/fault"
	"baton/internal/system/disk"
)

const damagedHint = "if the file is damaged, move it away: the node then starts empty and catches up"

// checkedBytes is the largest store that is checked in full at the start. A slow disk reads it in a few seconds.
const checkedBytes = 256 << 20

var errDamaged = errors.New("the file is damaged")

// isInUse reports whether err says that another process has the database open.
func isInUse(err error) bool { return errors.Is(err, bolterrors.ErrTimeout) }

// A database is an open store, with the handle through which bbolt writes it.
type database struct {
	*bolt.DB
	file      *os.File
	pageBytes int
}

// lastCommit returns the number of the latest commit, or -1 if it can't be read.
func (db database) lastCommit() int {
	commit := -1
	_ = db.View(func(tx *bolt.Tx) error { commit = tx.ID(); return nil })
	return commit
}

func storeFailure(path string, err error) error {
	if isInUse(err) {
		return fault.WithHint(fault.Local.Errorf("%s is in use by another process", path), "this node, or a copy of it, is running already; leave the file where it is")
	}
	return fault.WithHint(fault.Local.Errorf("%s: %w", path, err), damagedHint)
}

// openDatabase opens the store as it is on the device, bypassing the page cache. After a failed commit the cache
// may hold a newer state. A power cut would undo that state, and its next commit would overwrite pages that the
// device's state still needs.
func openDatabase(path string) (db database, err error) {
	if err := disk.UncachePath(path); err != nil {
		return db, err
	}
	open := func(name string, flag int, perm fs.FileMode) (_ *os.File, err error) {
		db.file, err = os.OpenFile(name, flag, perm)
		return db.file, err
	}
	err = guard(func() (err error) {
		if err := checkPages(path); err != nil {
			return err
		}
		db.DB, err = bolt.Open(path, 0o600, &bolt.Options{Timeout: time.Second, FreelistType: bolt.FreelistMapType, OpenFile: open})
		return err
	})
	if err != nil {
		return db, err
	}
	db.pageBytes = db.Info().PageSize
	// The last commit may have got no further than the drive's own cache.
	if err := db.Sync(); err != nil {
		return db, errors.Join(err, db.Close())
	}
	return db, nil
}

// guard runs use. It turns a panic or a fault in the memory map, which is how bbolt reacts to a damaged file, into an error.
func guard(use func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", errDamaged, cause)
		}
	}()
	return use()
}

// checkPages finds a broken structure before bbolt meets it. In a file larger than checkedBytes it skips the leaf
// pages, which point to no others. The scrub checks those.
func checkPages(path string) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	db, err := bolt.Open(path, 0, &bolt.Options{Timeout: time.Second, ReadOnly: true}) // a read-only open does not read the list of free pages
	if err != nil {
		return err
	}
	defer db.Close()
	return db.View(func(tx *bolt.Tx) error {
		if info.Size() < tx.Size() {
			return fmt.Errorf("%w: it has %d of %d bytes", errDamaged, info.Size(), tx.Size())
		} else if tx.Size() <= checkedBytes {
			_, _ = io.Copy(io.Discard, file) // it fills the cache faster than page by page
		}
		return walkPages(tx, func(w *walk) error { return cmp.Or(w.freeList(), w.trees(quickReach(tx))) })
	})
}

// quickReach returns which pages a walk can visit within seconds.
func quickReach(tx *bolt.Tx) func(low, high byte, leaf bool) bool {
	if tx.Size() <= checkedBytes {
		return everyPage
	}
	return onlyBranches
}

// checkDatabase has bbolt check a file of up to checkedBytes.
func checkDatabase(db *bolt.DB) error {
	return db.View(func(tx *bolt.Tx) error {
		if tx.Size() > checkedBytes {
			return nil
		}
		// Check runs in a goroutine of its own, where a fault is fatal. So this one reads every row first.
		err := tx.ForEach(func(_ []byte, b *bolt.Bucket) error {
			return b.ForEach(func(key, value []byte) error {
				_, _ = crc32.ChecksumIEEE(key), crc32.ChecksumIEEE(value)
				return nil
			})
		})
		for problem := range tx.Check() {
			if err == nil {
				err = fmt.Errorf("%w: %w", errDamaged, problem)
			}
		}
		return err
	})
}

// transact commits what change does, or else leaves the store as it is on the device. The caller holds s.syncing
// for writing.
func (s *store) transact(change func(*bolt.Tx) error) error {
	var before int
	var changeErr error
	s.touched.reset()
	err := guard(func() error {
		before = s.db.lastCommit()
		return s.db.Update(func(tx *bolt.Tx) error {
			changeErr = change(tx)
			return changeErr
		})
	})
	if errors.Is(err, errDamaged) {
		s.fail(err)
		s.broken = s.damage()
		return s.broken
	} else if err == nil || changeErr != nil {
		return err
	}
	_ = s.db.Close() // the commit's error says more
	db, openErr := openDatabase(s.path)
	if openErr == nil {
		s.use(db)
		switch db.lastCommit() {
		case before:
			return err
		case before + 1: // the commit has reached the device after all
			return nil
		}
		openErr = disk.ErrReplaced
	}
	s.broken = fault.WithHint(fault.Local.Errorf("write %s: %w; open it again: %w", s.path, err, openErr), "mend the disk, and start the node again")
	return s.broken
}

// use makes db the store's database.
func (s *store) use(db database) {
	s.db = db
	s.opened.Store(db.DB)
}
