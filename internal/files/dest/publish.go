package dest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/printable"
	"baton/internal/files/tree"
	system "baton/internal/system/disk"
	"baton/internal/system/wait"
)

// compareBytes is how much of two files is compared at a time.
const compareBytes = 256 << 10

// plan finds what stands under the final name now, down to the bytes, and
// fails if any of it is in the way.
func (d *Dest) plan(ctx context.Context, staged *tree.Tree) (findings, error) {
	defer staged.Release()
	defer d.final.tree.Release()
	found, prints, err := d.examineFinal(ctx)
	if err != nil {
		return nil, err
	}
	rivals := d.filesThat(func(i int) bool { return found[i] == alike && !d.stage.inPlace(i) })
	for _, i := range rivals {
		d.prints[i] = prints[i]
	}
	if err := d.readyToRead(ctx, rivals, true); err != nil {
		return nil, err
	}
	err = eachOf(ctx, rivals, func(i int) error {
		equal, err := d.equalContent(ctx, staged, i)
		if !equal {
			found[i] = otherContent
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := d.refuseConflicts(ctx, found, byBytes); err != nil {
		return nil, err
	}
	d.cuts, err = d.proveCut(ctx)
	return found, err
}

// equalContent compares a staged file with the file under its final name. It begins where the two most likely differ.
func (d *Dest) equalContent(ctx context.Context, staged *tree.Tree, i int) (bool, error) {
	size := d.listing.Entries[i].Size
	ours, theirs := make([]byte, min(size, compareBytes)), make([]byte, min(size, compareBytes))
	parts := (size + compareBytes - 1) / compareBytes
	for part := range parts {
		off := (d.stage.firstOwn[i]/compareBytes + part) % parts * compareBytes
		if err := ctx.Err(); err != nil {
			return false, err
		}
		n := min(size-off, compareBytes)
		err := d.final.tree.ReadAt(i, theirs[:n], off)
		if d.consent.replaces(i) && system.Lost(err) {
			return false, nil
		}
		if err = cmp.Or(err, staged.ReadAt(i, ours[:n], off)); err != nil {
			return false, tree.Failure("compare", d.final.tree.Path(i), err)
		}
		if !bytes.Equal(ours[:n], theirs[:n]) {
			return false, nil
		}
	}
	return true, nil
}

// publish moves whatever the final tree lacks into it. Where the final name is
// free, that is one rename.
func (d *Dest) publish(ctx context.Context, plan findings) error {
	if err := d.keepToConsent(ctx, plan); err != nil {
		return err
	}
	for i, found := range plan {
		if found != unwanted && found != alike {
			d.prints[i] = d.stage.prints[i]
		}
	}
	moveAll := d.merge
	if d.series != nil && plan[0] != absent {
		moveAll = d.update
	}
	moved, err := moveAll(ctx, plan)
	if err != nil {
		return err
	}
	d.followFinal()
	if d.published = true; plan[0] == alike { // some of the files are not the ones that were synced
		if err := d.sync(ctx, d.final.tree, false); err != nil {
			return d.area.noteUnsynced(ctx, err)
		}
	}
	return d.area.noteUnsynced(ctx, d.syncMoves(moved))
}

// merge moves the entries one by one, and returns them.
func (d *Dest) merge(ctx context.Context, plan findings) (moved []int, _ error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	ctx, release := d.untilInterrupt(ctx, 0)
	defer release()
	if plan[0] == alike { // or else there is nothing to resume
		if err := d.area.mark(sealedMark); err != nil {
			return nil, err
		}
	}
	for i, found := range plan {
		if found == unwanted || found == alike || !plan.reachable(d.listing, i) { // the last moves with its folder
			continue
		}
		path := d.final.tree.Path(i)
		err := d.moveWithPrint(i, func() error {
			return onceFree(ctx, d.volume, d.wait, path, func() error { return d.move(i, found) })
		})
		if err != nil {
			return nil, cmp.Or(ctx.Err(), moveFailure(d.volume, "create", path, err))
		}
		moved = append(moved, i)
	}
	return moved, nil
}

// untilInterrupt returns the context for moves that have begun. It ends some time after [Options.Interrupt] does.
func (d *Dest) untilInterrupt(ctx context.Context, grace time.Duration) (_ context.Context, release func()) {
	interrupt := cmp.Or(d.interrupt, ctx)
	if grace == 0 {
		return interrupt, func() {}
	}
	moving, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(interrupt, func() {
		_ = wait.Sleep(moving, grace) // either way it is over
		cancel()
	})
	return moving, func() {
		stop()
		cancel()
	}
}

// Published returns the package's path once [Dest.Commit] has given it its final name, whatever has failed since,
// or else "".
func (d *Dest) Published() string {
	if !d.published {
		return ""
	}
	return d.final.tree.Path(0)
}

// followFinal keeps a handle on the package, since a program that waits for it may move it away at once.
func (d *Dest) followFinal() {
	if followed, held, err := tree.Follow(d.area.dir, d.listing); err == nil { // or else it is reached by its name
		d.final.tree.Release()
		d.final, d.finalTop = d.viewOf(followed), held
	}
}

// syncMoves syncs the folders at both ends of some entries' moves. On a file system without a journal, a power cut
// would otherwise put a moved folder back, if the area still lists it or it still names its old parent.
func (d *Dest) syncMoves(moved []int) error {
	defer d.final.tree.Release()
	if err := d.area.syncDir(); err != nil {
		return err
	}
	left := map[string]bool{}
	for _, i := range moved {
		left[filepath.Dir(d.stagedName(i))] = true
		if d.listing.Entries[i].Kind != listing.Folder {
			continue
		}
		if err := d.final.tree.At(i, d.volume.syncFolder); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return tree.Failure("sync", d.final.tree.Path(i), err)
		}
	}
	for folder := range left {
		if err := d.volume.syncFolder(d.area.own, folder); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return tree.Failure("sync", d.area.path(folder), err)
		}
	}
	return d.area.clear(readyMark, sealedMark, unsyncedMark)
}

// moveWithPrint moves a file and updates its fingerprint, since the move alters the file's change time.
func (d *Dest) moveWithPrint(i int, move func() error) error {
	printAt := func(name string) fingerprint {
		if info, err := d.area.dir.Lstat(name); err == nil {
			return d.clock.printOf(d.area.dir, name, info)
		}
		return fingerprint{}
	}
	untouched := d.listing.Entries[i].Size > 0 && d.clock.same(printAt(d.area.inner(d.stagedName(i))), d.prints[i])
	if err := move(); err != nil || !untouched {
		return err
	}
	if now := printAt(filepath.FromSlash(d.listing.Path(i))); now.written == d.prints[i].written {
		d.prints[i] = now
	}
	return nil
}

// A virus scanner may hold a large file for minutes. After hours of downloading, that wait is cheap.
const heldTimeout, heldPause = 10 * time.Minute, 250 * time.Millisecond

// onceFree moves something to or from path. It waits for other programs, since Windows moves neither an open
// file nor a folder above one.
func onceFree(ctx context.Context, v volume, tell func(string), path string, move func() error) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	began, err := time.Now(), move()
	if v.mayBeHeld(err) {
		defer tell("")
	}
	for ; v.mayBeHeld(err) && time.Since(began) <= heldTimeout; err = move() {
		tell(printable.Text(path) + " can't be put in place yet: another program, such as a virus scanner, may have files open")
		if err := wait.Sleep(ctx, heldPause); err != nil {
			return err
		}
	}
	return err
}

// moveFailure explains an error of [onceFree]. It returns nil for nil.
func moveFailure(v volume, action, path string, err error) error {
	if v.mayBeHeld(err) {
		return fault.WithHint(tree.Failure(action, path, err),
			"close any program that has these files open, check that you may change that folder, and run the same command again")
	}
	return tree.Failure(action, path, err)
}

func (d *Dest) move(i int, found finding) error {
	from, to := d.area.inner(d.stagedName(i)), filepath.FromSlash(d.listing.Path(i))
	if found != absent {
		if found != isEmptyFolder && d.listing.Entries[i].Kind != listing.Folder {
			return d.volume.replace(d.area.dir, from, to)
		}
		if err := d.area.dir.Remove(to); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return d.volume.renameNew(d.area.dir, from, to)
}
