package dest

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"time"

	"baton/internal/core/listing"
	"baton/internal/files/tree"
)

const (
	// fewEntries are synced one by one. Syncing the whole file system instead
	// would also wait for what other programs have written.
	fewEntries = 256
	// Syncing one more file takes about as long as writing this much.
	entrySyncBytes = 64 << 10

	// timeSlack is FAT's rounding.
	timeSlack = 2 * time.Second

	lostModes = "this file system does not keep file modes"
	lostTimes = "this file system does not keep modification times"
)

// Commit gives the package its final name, and returns that path. The caller
// must have written and verified every wanted byte. Once Commit returns nil
// the package survives a power cut. A folder that is already there keeps what
// the package does not have, and the files that are equal. After a [Changed] it may be called again.
func (d *Dest) Commit(ctx context.Context) (path string, err error) {
	switch {
	case d.area.closed():
		err = fs.ErrClosed
	case d.Existing():
		err = d.syncExisting(ctx)
	default:
		err = d.commitStage(ctx)
	}
	if err != nil {
		return "", err
	}
	d.committed = true
	return d.final.tree.Path(0), nil
}

func (d *Dest) commitStage(ctx context.Context) error {
	if err := d.stage.complete(ctx); err != nil {
		return err
	}
	if err := d.sync(ctx, d.stage.tree, true); err != nil {
		return err
	}
	if err := d.volume.syncFolder(d.area.dir, d.area.inner(treeName)); err != nil {
		return tree.Failure("sync", d.area.path(treeName), err)
	}
	plan, err := d.plan(ctx, d.stage.tree)
	if err != nil {
		return err
	}
	if err := d.stage.removeStrays(ctx); err != nil {
		return err
	}
	if err := d.stage.refuseChanged(ctx); err != nil {
		return err
	}
	d.present = plan
	if plan[0] != absent { // or else it is one rename, which leaves nothing to resume
		if err := d.area.mark(sealedMark); err != nil {
			return err
		}
	}
	if err := d.publish(ctx, plan); err != nil {
		return err
	}
	d.stage.closes.close()
	d.stage = nil
	return nil
}

// syncExisting syncs a tree that anyone may have put there a moment ago.
func (d *Dest) syncExisting(ctx context.Context) error {
	if err := d.sync(ctx, d.final.tree, false); err != nil {
		return err
	}
	if err := d.refuseChanged(ctx); err != nil {
		return err
	}
	if len(d.moved) > 0 {
		if err := d.rewriteMoved(ctx); err != nil {
			return err
		}
		if err := d.sync(ctx, d.final.tree, false); err != nil {
			return err
		}
	}
	return d.syncMoves(d.moved)
}

func (d *Dest) sync(ctx context.Context, t *tree.Tree, written bool) error {
	defer t.Release()
	if d.wantsSyncAll() {
		if err := d.volume.syncAll(d.area.since); err != nil || d.volume.syncAllReports(d.area.dirPath) {
			return tree.Failure("sync", d.final.tree.Path(0), err)
		}
	}
	return tree.Each(ctx, len(d.listing.Entries), func(i int) error {
		var err error
		switch kind := d.listing.Entries[i].Kind; {
		case !d.only.Has(i):
		case kind == listing.Folder:
			err = t.At(i, d.volume.syncFolder)
		case kind == listing.File:
			err = t.At(i, d.volume.syncFile)
		}
		if !written && errors.Is(err, fs.ErrPermission) {
			return nil // Windows syncs only what may be written
		}
		return tree.Failure("sync", d.final.tree.Path(i), err)
	})
}

// wantsSyncAll weighs a call for each wanted entry against what other programs
// have left unwritten.
func (d *Dest) wantsSyncAll() bool {
	entries, cachedBytes := d.wanted()
	return d.volume.isLocal(d.area.dirPath) &&
		(d.pins.missed.Load() || entries > fewEntries && d.volume.unwrittenBytes()-cachedBytes < entries*entrySyncBytes)
}

// wanted counts the wanted entries, and their bytes that no sweep takes from the page cache.
func (d *Dest) wanted() (entries, cachedBytes int64) {
	for i := range d.listing.Entries {
		if !d.only.Has(i) {
			continue
		}
		if entries++; d.listing.Entries[i].Size < largeFileBytes {
			cachedBytes += d.listing.Entries[i].Size
		}
	}
	return entries, cachedBytes
}

// complete gives the files their times and modes, and then makes the links.
func (s *stage) complete(ctx context.Context) error {
	if err := s.release(true); err != nil {
		return err
	}
	defer s.tree.Release()
	if err := s.eachLeaf(ctx, s.takeOver); err != nil {
		return err
	}
	for _, step := range []struct {
		kind   listing.Kind
		finish func(i int, folder *os.Root, name string) error
	}{{listing.File, s.finishFile}, {listing.Link, s.makeLink}} {
		err := s.eachLeaf(ctx, func(i int) error {
			if s.listing.Entries[i].Kind != step.kind {
				return nil
			}
			return s.failure("finish", i, s.at(i, func(folder *os.Root, name string) error {
				return step.finish(i, folder, name)
			}))
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// finishFile leaves a file that another program has changed to [stage.refuseChanged].
func (s *stage) finishFile(i int, folder *os.Root, name string) error {
	e, known := &s.listing.Entries[i], &s.guard.prints[i]
	mode, modTime := fs.FileMode(e.Mode), time.Unix(0, e.ModTime)
	stat := func() (fs.FileInfo, error) { return folder.Lstat(name) }
	if e.Size == 0 && *known == (fingerprint{}) {
		f, err := s.openIn(folder, name, i, os.O_CREATE)
		if err != nil {
			return err
		}
		_ = f.Close() // nothing was written
	} else if *known == disturbed || *known != fingerprintNow(stat) {
		*known = disturbed
		return nil
	}
	timeErr := s.volume.chtimes(folder, name, modTime)
	info, err := stat()
	if err != nil {
		return err
	}
	*known = fingerprintOf(info)
	if timeErr != nil || info.ModTime().Sub(modTime).Abs() > timeSlack {
		s.warn.once(lostTimes, s.area.dirPath)
	}
	has := info.Mode().Perm()
	if mode&0o200 == 0 && s.volume.chmod(folder, name, has&^0o222) != nil || (has^mode)&0o100 != 0 {
		s.warn.once(lostModes, s.area.dirPath)
	}
	if mode&0o200 == 0 {
		*known = fingerprintNow(stat)
	}
	return nil
}

func (s *stage) makeLink(i int, folder *os.Root, name string) error {
	if err := folder.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return s.volume.symlink(folder, s.listing.Entries[i].Target, name)
}
