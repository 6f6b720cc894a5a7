package recipient

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"baton/internal/mech/dest"
	"baton/internal/mech/disk"
	"baton/internal/mech/fetch"
)

// Receive writes a delivery into opts.Out, and waits out passing trouble until
// ctx ends. On success every wanted byte is verified against the root and synced
// under its final name and, for a whole package, the receipt is on a quorum of
// record nodes. After a failure or a kill, the same call goes on from there.
func Receive(ctx context.Context, opts Options) (Result, error) {
	s := newSession(ctx, opts)
	defer s.close()
	if err := s.load(ctx); err != nil {
		return Result{}, s.nameLeftovers(err)
	}
	result, err := s.receive(ctx)
	if err != nil && ctx.Err() != nil {
		return Result{}, context.Cause(ctx)
	} else if err != nil {
		return Result{}, s.nameLeftovers(s.explain(ctx, err))
	}
	return result, nil
}

// A reception is one run of [Receive] from the moment that the destination is open.
type reception struct {
	*session
	parcel *parcel
	dest   *dest.Dest
	marks  marks
}

func (s *session) receive(ctx context.Context) (Result, error) {
	p, err := s.open(ctx, len(s.Only)+len(s.Entries) == 0)
	if err != nil {
		return Result{}, err
	}
	if p.only, err = p.listing.Select(s.Only, s.Entries...); err != nil {
		return Result{}, err
	}
	places := placesOf(s.Home, s.Delivery)
	if err := places.CheckMounted(s.Out); err != nil {
		return Result{}, err
	}
	r := &reception{session: s, parcel: p}
	if r.marks, err = p.memo.openMarks(); err != nil {
		return Result{}, err
	}
	defer r.marks.close()
	options := dest.Options{Tag: s.Delivery.String(), Overwrite: s.Overwrite, Only: p.only, Warn: s.Progress.Warn}
	done := s.localPhase(ctx, "preparing the destination")
	r.dest, err = dest.Open(ctx, s.Out, p.listing, options)
	if done(); err != nil {
		return Result{}, err
	}
	defer r.dest.Close()
	// A full home must not keep a package that is there from its receipt.
	if err := places.Note(r.dest.PartialPath()); err != nil && !r.dest.Existing() {
		return Result{}, err
	}
	if err := r.fill(ctx); err != nil {
		return Result{}, err
	}
	return r.finish(ctx)
}

// fill returns once the destination holds every wanted byte, verified.
func (r *reception) fill(ctx context.Context) error {
	if r.released() && !r.dest.Existing() {
		_ = r.dest.Discard() // at worst a hidden folder stays
		return ended(r.record)
	}
	// Ciphertext is fetched while the key is on its way.
	r.parcel.packageKey = start(r.tasks, r.collect)
	if r.dest.Existing() {
		wrong, err := r.compare(ctx)
		switch {
		case err != nil || len(wrong) == 0:
			return err
		case !r.Overwrite:
			return r.dest.Conflicts(r.parcel.ranges(wrong))
		case r.released():
			return ended(r.record)
		}
		if err := r.dest.Replace(ctx); err != nil {
			return err
		}
	}
	return r.download(ctx)
}

// compare returns the pieces in which a tree under the final name differs from
// the package. It fetches only those that can't be checked otherwise.
func (r *reception) compare(ctx context.Context) (wrong []int, err error) {
	p := r.parcel
	_, total := p.bytes(p.wanted())
	m := newMeter(r.geometry, r.Progress, "checking what is there", total)
	v := &verifier{session: r.session, parcel: p, files: r.dest, marks: r.marks, has: p.whole, read: m.see, passed: m.pass, mending: r.Overwrite}
	found, err := v.run(ctx)
	if err != nil || len(found.wrong) > 0 {
		return found.wrong, err
	}
	open := slices.AppendSeq(found.unproven, filter(p.wanted(), func(index int) bool { return !p.whole(index) }))
	slices.Sort(open)
	var mu sync.Mutex
	err = r.fetch(ctx, fetch.Job{Pieces: slices.Values(open), Count: len(open), Deliver: func(index int, sealed []byte) error {
		same, err := r.isOnDisk(ctx, index, sealed)
		mu.Lock()
		defer mu.Unlock()
		if r.Progress.Advance(0); !same {
			wrong = append(wrong, index)
		}
		return err
	}})
	slices.Sort(wrong)
	return wrong, err
}

func (r *reception) isOnDisk(ctx context.Context, index int, sealed []byte) (bool, error) {
	plain, off, err := r.parcel.open(ctx, index, sealed)
	if err != nil {
		return false, err
	}
	stored := slices.Clone(plain) // ReadAt leaves the bytes of unwanted files as they are
	if err = r.dest.ReadAt(stored, off); r.Overwrite && disk.Lost(err) {
		return false, nil
	}
	return bytes.Equal(stored, plain), err
}

func (r *reception) finish(ctx context.Context) (Result, error) {
	p := r.parcel
	// A package of empty files has had no piece that needed the key.
	if _, err := p.packageKey.wait(ctx); err != nil {
		return Result{}, err
	}
	done := r.localPhase(ctx, "syncing")
	path, err := r.dest.Commit(ctx)
	if done(); err != nil {
		return Result{}, err
	}
	if p.only.All() {
		if err := r.complete(ctx); err != nil {
			return Result{}, err
		}
	}
	if err := r.dest.Finish(); err != nil {
		r.Progress.Warn(err.Error())
	}
	return Result{Delivery: r.Delivery, Root: r.record.Seal.Root, Bytes: p.only.Bytes(p.listing), Path: path, Complete: p.only.All()}, nil
}
