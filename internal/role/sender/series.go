package sender

// This file finds all versions of a package. A record names a later version only once that version's send has
// ended, so the others are looked for in the user's list of deliveries.

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/wire"
	"baton/internal/home/note"
	"baton/internal/system/progress"
)

// readsAtOnce bounds the records that are read at one time. Each read may call every record node.
const readsAtOnce = 8

// A Series is the versions of one package, the oldest first.
type Series []*record.Record

// Series returns known and those other versions of its package that the user may read, also the ones whose sends
// are running or were interrupted.
func (e Editor) Series(ctx context.Context, known *record.Record) (Series, error) {
	if known.Version == nil && known.Certificate == nil || known.Admitted.Requested() != nil { // nothing can replace it
		return Series{known}, nil
	}
	pedigrees, err := e.pedigrees(ctx, nil)
	if err != nil {
		return nil, err
	}
	all, err := e.readAll(ctx, relatives(pedigreeOf(known), pedigrees))
	all = append(slices.DeleteFunc(all, func(other *record.Record) bool { return e.checkOwn(other) != nil }), known)
	slices.SortFunc(all, func(a, b *record.Record) int {
		return cmp.Or(a.Number()-b.Number(), cmp.Compare(a.Admitted.Time, b.Admitted.Time))
	})
	return all, err
}

// find returns the version with that id, or nil.
func (all Series) find(id delivery.ID) *record.Record {
	if at := slices.IndexFunc(all, func(version *record.Record) bool { return version.ID == id }); at >= 0 {
		return all[at]
	}
	return nil
}

func (all Series) only(keep func(*record.Record) bool) Series {
	return slices.DeleteFunc(slices.Clone(all), func(version *record.Record) bool { return !keep(version) })
}

// liveBeside returns the versions other than known that have not ended.
func (all Series) liveBeside(known *record.Record) Series {
	return all.only(func(other *record.Record) bool { return other.ID != known.ID && !other.Ended() })
}

// A pedigree is what ties a delivery to a series. It never changes once the delivery is [Declared].
type pedigree struct {
	ID      delivery.ID
	Sender  identity.ID
	Earlier []delivery.ID `cbor:",omitempty"`
	// BarsNobody says that the delivery was released when it was read, with nobody revoked. That is final.
	BarsNobody bool `cbor:",omitempty"`
}

func pedigreeOf(known *record.Record) pedigree {
	return pedigree{known.ID, known.Sender, known.Earlier(), known.Release != nil && Series{known}.barred().empty()}
}

// Declared reports whether known shows if it is a first version or a later one. A send's offer gets on record
// before its version does, and its recipients after both.
func Declared(known *record.Record) bool {
	return known.Version != nil || len(known.Recipients) > 0 || known.Seal != nil
}

// relatives returns the other deliveries in all that are tied to first, directly or through others.
func relatives(first pedigree, all []pedigree) (found []delivery.ID) {
	tied := map[delivery.ID]bool{}
	isTied := func(id delivery.ID) bool { return tied[id] }
	tie := func(p pedigree) {
		for _, id := range append(slices.Clip(p.Earlier), p.ID) {
			tied[id] = true
		}
	}
	tie(first)
	rest := slices.DeleteFunc(slices.Clone(all), func(p pedigree) bool { return p.Sender != first.Sender || p.ID == first.ID })
	for before := -1; len(found) > before; {
		before = len(found)
		rest = slices.DeleteFunc(rest, func(p pedigree) bool {
			related := tied[p.ID] || slices.ContainsFunc(p.Earlier, isTied)
			if related {
				tie(p)
				found = append(found, p.ID)
			}
			return related
		})
	}
	return found
}

// pedigrees returns those of the declared deliveries in the user's list, but none of skipped. The home keeps them,
// so that each record is read only once. That is a cache: losing it costs only time.
func (e Editor) pedigrees(ctx context.Context, skipped map[delivery.ID]bool) (all []pedigree, _ error) {
	listed, err := progress.Await(ctx, e.Progress, func() ([]delivery.ID, error) { return e.Records.List(ctx) })
	if listed = slices.DeleteFunc(listed, func(id delivery.ID) bool { return skipped[id] }); err != nil || len(listed) == 0 {
		return nil, err
	}
	const file = "pedigrees.1"
	noted, _ := note.Read[[]pedigree](e.Home, accountKind, e.Home.ID().String(), file)
	kept := make(map[delivery.ID]pedigree, len(noted))
	for _, p := range noted {
		kept[p.ID] = p
	}
	var unknown []delivery.ID
	for _, id := range listed {
		if p, has := kept[id]; has {
			all = append(all, p)
		} else {
			unknown = append(unknown, id)
		}
	}
	read, err := e.readAll(ctx, unknown)
	if read = read.only(Declared); len(read) > 0 {
		for _, known := range read {
			all, noted = append(all, pedigreeOf(known)), append(noted, pedigreeOf(known))
		}
		_ = note.Write(e.Home, accountKind, e.Home.ID().String(), file, noted)
	}
	return all, err
}

// readAll returns the records of those deliveries that exist. With an error, it returns those that it has read.
func (e Editor) readAll(ctx context.Context, ids []delivery.ID) (all Series, _ error) {
	for page := range slices.Chunk(ids, wire.MaxViews) {
		read := make(Series, len(page))
		reads, ctx := errgroup.WithContext(ctx)
		reads.SetLimit(readsAtOnce)
		batch := e.Records.Batch(ctx, page)
		for i, id := range page {
			reads.Go(func() (err error) {
				if read[i], err = progress.Await(ctx, e.Progress, func() (*record.Record, error) { return batch.Read(ctx, id) }); fault.NotFound.Has(err) {
					return nil
				}
				return err
			})
		}
		if err := reads.Wait(); err != nil {
			return all, err
		}
		all = append(all, read.only(func(known *record.Record) bool { return known != nil })...)
		if len(ids) > wire.MaxViews {
			e.Progress.Advance(0)
		}
	}
	return all, nil
}
