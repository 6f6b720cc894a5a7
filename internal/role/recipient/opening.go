package recipient

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"baton/internal/core/crypt"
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

// keepSample reads the sample that locks this user's openings, unless it has that, and stores it beside
// the caller's further work. Only a later `proof --with-files` needs it. Bytes that have changed give none.
func (t *transfer) keepSample() {
	if t.sampled || !t.pkg.only.All() {
		return
	}
	sample, err := opening.Sample(t.Delivery, t.pkg.sums.guard(t.pkg.files), t.geometry.ContentBytes)
	if t.sampled = err == nil; !t.sampled {
		return
	}
	t.spawn(func(context.Context) {
		if kept, _ := t.pkg.memo.Sample(); kept != sample {
			_ = t.pkg.memo.KeepSample(sample) // a full home must not keep a package from its receipt
		}
	})
}

// VerifyFiles reports whether the file or folder at path, whatever it is called now, has
// exactly the names and bytes behind r's root, and returns their listing. It needs no
// identity and no network. A difference is an error of class [fault.Integrity].
func VerifyFiles(ctx context.Context, r *record.Record, o *opening.Opening, path string, tracker *progress.Tracker) (*listing.Listing, error) {
	if o == nil {
		return nil, fault.WithHint(fault.Usage.Errorf("the proof says nothing of files"), "ask for one that was saved with `baton proof --with-files`")
	}
	g := r.Admitted.Geometry
	p := &knownPackage{geometry: g, encoded: o.Outline}
	if err := p.readListing(false); err != nil {
		return nil, fault.Integrity.Wrap(err)
	}
	tracker.Phase("looking at the files", 0)
	view, err := dest.Inspect(ctx, path, p.listing)
	if err != nil {
		return nil, suggestInner(err, filepath.Join(path, p.listing.Name))
	}
	defer view.Close()
	sample, err := opening.Sample(r.ID, view, g.ContentBytes)
	if err != nil {
		return nil, err
	}
	secrets, err := o.Unlock(r, sample)
	if errors.Is(err, opening.ErrLocked) {
		err = fault.WithHint(fmt.Errorf("%w, and this proof can't tell which", err), "a recipient's `baton check` names them")
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not what was sent: %w", printable.Text(path), err)
	}
	sent, err := listing.Decode(secrets.Listing)
	if err != nil {
		return nil, err
	}
	*p.listing = *sent // the same entries with their times, which hint at the files that differ
	s := &session{Options: Options{Delivery: r.ID, Progress: tracker}, tasks: newTasks(ctx), geometry: g}
	defer s.stop()
	p.files, p.encoded, p.packageKey = view, secrets.Listing, secrets.Key
	p.listingKey = start(s.tasks, func(context.Context) (crypt.Key, error) { return secrets.Key.Listing(), nil })
	if s.lotRoots, err = record.OpenLotRoots(r.Admitted, r.Seal.Root, o.LotRoots); err != nil {
		return nil, err
	}
	if err := (&transfer{session: s, pkg: p}).checkRoots(ctx, view); err != nil {
		return nil, err
	}
	if err := refuseExtra(ctx, view); err != nil {
		return nil, err
	}
	return sent, nil
}

// checkRoots seals every data lot again, those of the listing too. Parity says nothing of the files.
func (t *transfer) checkRoots(ctx context.Context, view *dest.View) error {
	g := t.geometry
	m := newMeter(g, t.Progress, "checking the files", g.ContentBytes)
	v := &verifier{transfer: t, has: func(int) bool { return true }, read: m.see}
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
