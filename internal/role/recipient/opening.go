package recipient

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"baton/internal/core/crypt"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/opening"
	"baton/internal/core/printable"
	"baton/internal/core/record"
	"baton/internal/files/dest"
	"baton/internal/system/progress"
)

// PackageKey returns the key of a delivery that this user has collected.
func PackageKey(ctx context.Context, opts Options) (crypt.Key, error) {
	s := newSession(ctx, opts)
	defer s.close()
	if err := s.loadCollected(ctx); err != nil {
		return crypt.Key{}, err
	}
	return s.collect(ctx)
}

// keepLock computes the delivery's [opening.Lock], unless that is done already, and saves it in the background.
// Only a later `proof --with-files` needs it. Every piece must be verified by now.
func (t *transfer) keepLock() {
	if t.locked || !t.pkg.only.All() || t.pkg.sums.recalled {
		return
	}
	t.locked = true
	lock := t.pkg.sums.lock(t.Delivery)
	t.spawn(func(context.Context) {
		if kept, _ := t.pkg.memo.Lock(); kept.Whole != lock.Whole {
			_ = t.pkg.memo.KeepLock(lock) // a full home must not keep a package from its receipt
		}
	})
}

// lockOf returns the lock that p's files give. It fails if o tells where the files differ.
func lockOf(ctx context.Context, id delivery.ID, o *opening.Opening, p *knownPackage, view *dest.View, tracker *progress.Tracker) (lock opening.Lock, err error) {
	g := p.geometry
	if lock.Sample, err = opening.Sample(id, view, g.ContentBytes); err != nil || !o.CoversAll() {
		return lock, err
	}
	differing, err := o.Compare(lock.Sample, p.listing)
	if err != nil {
		return lock, err
	}
	sums := newSums(p)
	if err := sums.noteAll(ctx, view, tracker); err != nil {
		return lock, err
	}
	lock = sums.lock(id)
	var wrong []dest.Difference
	for _, lot := range differing(lock) {
		stripe, column := lot/g.Data, lot%g.Data
		var suspects []int
		for row := range g.RowsIn(stripe) {
			if index := g.Index(g.Lot(stripe, column), row); !p.implied(index) {
				suspects = append(suspects, index)
			}
		}
		wrong = append(wrong, p.ranges(suspects))
	}
	if len(wrong) > 0 {
		return lock, fault.Integrity.Wrap(view.Conflicts(wrong))
	}
	return lock, nil
}

// VerifyFiles reports whether the file or folder at path, whatever it is called now, has
// exactly the names and bytes behind r's root, and returns their listing. It needs no
// identity and no network. A difference is an error of class [fault.Integrity].
func VerifyFiles(ctx context.Context, r *record.Record, o *opening.Opening, path string, tracker *progress.Tracker) (*listing.Listing, error) {
	if o == nil {
		return nil, fault.WithHint(fault.Usage.Errorf("the proof says nothing of files"), "ask for one that was saved with `baton proof --with-files`")
	}
	var sent *listing.Listing
	err := matchFiles(ctx, r, o, path, tracker, func(p *knownPackage, view *dest.View) error {
		sent = p.listing
		return refuseExtra(ctx, view)
	})
	if err != nil {
		return nil, err
	}
	return sent, nil
}

// LockOfFiles checks the files at path as [VerifyFiles] does, and returns the lock that takes all their bytes.
// Other files may lie among them, such as those that the send left out.
func LockOfFiles(ctx context.Context, r *record.Record, o *opening.Opening, path string, tracker *progress.Tracker) (lock opening.Lock, err error) {
	err = matchFiles(ctx, r, o, path, tracker, func(p *knownPackage, _ *dest.View) error {
		lock = p.sums.lock(r.ID)
		return nil
	})
	return lock, err
}

// matchFiles calls matched if every file of the package is at path, with the bytes behind r's root.
func matchFiles(ctx context.Context, r *record.Record, o *opening.Opening, path string, tracker *progress.Tracker, matched func(*knownPackage, *dest.View) error) error {
	g := r.Whole()
	p := &knownPackage{geometry: g, encoded: o.Outline}
	if err := p.readListing(false); err != nil {
		return fault.Integrity.Wrap(err)
	}
	tracker.Phase("looking at the files", 0)
	view, err := dest.Inspect(ctx, path, p.listing)
	if err != nil {
		return suggestInner(err, filepath.Join(path, p.listing.Name))
	}
	defer view.Close()
	var secrets opening.Secrets
	lock, err := lockOf(ctx, r.ID, o, p, view, tracker)
	if err == nil {
		secrets, err = o.Unlock(r, lock)
	}
	if errors.Is(err, opening.ErrLocked) {
		return fault.WithHint(fmt.Errorf("%s is not what was sent: %w, and this proof can't tell which", printable.Text(path), err), "a recipient's `baton check` names them")
	} else if err != nil {
		return err
	}
	sent, err := listing.Decode(secrets.Listing)
	if err != nil {
		return err
	}
	*p.listing = *sent // the same entries with their times, which hint at the files that differ
	s := &session{Options: Options{Delivery: r.ID, Progress: tracker}, tasks: newTasks(ctx), geometry: g}
	defer s.stop()
	p.sums = newSums(p)
	p.files, p.encoded, p.packageKey = view, secrets.Listing, secrets.Key
	p.listingKey = start(s.tasks, func(context.Context) (crypt.Key, error) { return secrets.Key.Listing(), nil })
	if s.lotRoots, err = r.OpenFileRoots(o.LotRoots); err != nil {
		return err
	}
	if err := (&transfer{session: s, pkg: p}).checkRoots(ctx, view); err != nil {
		return err
	}
	return matched(p, view)
}

// checkRoots encrypts every data lot again, including the listing's pieces, and compares the roots. It skips
// parity, which says nothing more about the files.
func (t *transfer) checkRoots(ctx context.Context, view *dest.View) error {
	g := t.geometry
	m := newMeter(g, t.Progress, "checking the files", g.ContentBytes)
	v := &verifier{transfer: t, has: func(int) bool { return true }, read: m.seeRead}
	var wrong []dest.Difference
	for stripe := range g.Stripes() {
		from := g.FirstRow(stripe) * g.Data
		pieces, err := v.reseal(ctx, from, g.FirstRow(stripe+1)*g.Data)
		if err != nil {
			return err
		}
		for column := range g.Data {
			var hashes []digest.Hash
			var suspects []int
			for at := column; at < len(pieces); at += g.Data {
				if hashes = append(hashes, pieces[at].hash); v.wants(from + at) {
					suspects = append(suspects, from+at)
				}
			}
			if !t.isRoot(g.Lot(stripe, column), hashes) {
				wrong = append(wrong, t.pkg.ranges(suspects))
			}
		}
	}
	if len(wrong) > 0 {
		return fault.Integrity.Wrap(view.Conflicts(wrong))
	}
	m.finish()
	return nil
}
