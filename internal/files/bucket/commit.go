package bucket

import (
	"context"
	"slices"
	"strings"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/files/endpoint"
	"baton/internal/files/objectstore"
	"baton/internal/files/tree"
)

// Commit returns once one listing has shown every wanted key with the size, the ETag and the time of a saved object. Each of
// those was there before that listing began, so they all held the sender's bytes at that moment.
func (d *deposit) Commit(ctx context.Context, check endpoint.Check) (_ string, err error) {
	defer context.AfterFunc(ctx, func() { d.fail(context.Cause(ctx)) })()
	if d.uploads.Wait(); d.ctx.Err() != nil {
		return "", context.Cause(d.ctx)
	}
	isMissing := func(i int) bool { return d.targets[i].state != objectstore.Saved }
	err = each(ctx, d.wanted(isMissing), func(ctx context.Context, i int) error {
		if u := d.notes.upload(i); u != nil { // an earlier run may have sent all its parts
			return d.finish(ctx, i, u)
		} else if d.Listing.Entries[i].Size == 0 {
			return d.put(ctx, i, strings.NewReader(""), d.facts.checksum.ofText(""))
		}
		return nil
	})
	if err != nil {
		return "", err
	} else if lost := d.wanted(isMissing); len(lost) > 0 {
		return "", d.askAgain(ctx, lost, "the server has dropped its upload")
	}
	d.readKept(func(t target) bool { return t.state == objectstore.Saved })
	if err := d.readBack(ctx, check); err != nil {
		return "", err
	} else if err := d.removeCut(ctx, d.cut()); err != nil {
		return "", err
	} else if err := d.confirm(ctx, check); err != nil {
		return "", err
	}
	if d.abortEarlier(ctx); d.Only.All() && !d.notes.whole {
		_ = d.notes.add(note{Whole: true}) // it is only a hint where to look
	}
	return d.top.String(), d.endUpdate()
}

// mostReads bounds the race with a program that keeps touching the objects.
const mostReads = 3

// confirm lists the objects until all are as they were saved. It reads those again of which only the time has changed.
func (d *deposit) confirm(ctx context.Context, check endpoint.Check) (err error) {
	for reads := 0; ; reads++ {
		if d.found, err = d.listWithTop(ctx, d.top); err != nil {
			return err
		}
		var problems tree.Problems
		var touched []int
		folders := foldersOf(d.found) // a folder with others' objects in it needs no marker
		entries := d.wanted(func(i int) bool { return d.found[d.key(i)].exists() || !folders[d.key(i)] })
		for _, i := range entries {
			switch o, size, saved := d.found[d.key(i)], d.Listing.Entries[i].Size, d.targets[i].there; {
			case !o.exists():
				problems.Add(d.top.address(d.key(i)), "is missing")
			case o.size != size || size > 0 && o.etag != saved.ETag:
				problems.Add(d.top.address(o.key), "is not the object that was written")
			case size == 0 || saved.covers(o):
			case reads == mostReads:
				problems.Add(d.top.address(o.key), "is touched again each time that it is verified")
			default:
				touched = append(touched, i)
			}
		}
		wrong, err := d.wrongAmong(ctx, touched, check)
		if err != nil {
			return err
		}
		for _, i := range wrong {
			problems.Add(d.top.address(d.key(i)), "may have changed after it was verified")
		}
		if err := problems.Err("another program changes the objects, or the server does not keep them"); err != nil {
			return fault.WithHint(err, otherWritersHint)
		}
		for _, i := range entries {
			if err := d.save(i, voucherOf(d.found[d.key(i)])); err != nil {
				return err
			}
		}
		if len(touched) == 0 {
			return nil
		}
	}
}

// wrongAmong reads the objects of some entries, and returns those that may not have the verified bytes.
func (d *deposit) wrongAmong(ctx context.Context, entries []int, check endpoint.Check) ([]int, error) {
	if len(entries) == 0 {
		return nil, nil
	}
	d.readKept(func(t target) bool { return t.state == objectstore.Saved }) // with nothing read ahead
	differing, err := check(ctx, d, d.rangesOf(entries))
	var suspect listing.RangeSet
	for _, r := range differing {
		suspect.Add(r)
	}
	return slices.DeleteFunc(slices.Clone(entries), func(i int) bool { return !suspect.Touches(d.rangeOf(i)) }), err
}

// readBack verifies the objects whose bytes the server has not checked.
func (d *deposit) readBack(ctx context.Context, check endpoint.Check) error {
	unread := d.wanted(func(i int) bool { return d.targets[i].unread })
	wrong, err := d.wrongAmong(ctx, unread, check)
	if err != nil {
		return err
	}
	for _, i := range unread {
		if _, isWrong := slices.BinarySearch(wrong, i); isWrong {
			continue
		} else if err := d.save(i, d.targets[i].there); err != nil {
			return err
		}
	}
	if len(wrong) > 0 {
		return d.askAgain(ctx, wrong, "may not have the bytes that were written")
	}
	return nil
}

func (d *deposit) rangeOf(entry int) listing.Range {
	size := d.Listing.Entries[entry].Size
	return listing.Range{Off: d.layout[entry] - size, Length: size}
}

func (d *deposit) rangesOf(entries []int) []listing.Range {
	var all listing.RangeSet
	for _, i := range entries {
		all.Add(d.rangeOf(i))
	}
	return all.All()
}

// askAgain returns the [*endpoint.Changed] for some objects that must be written anew.
func (d *deposit) askAgain(ctx context.Context, entries []int, why string) error {
	var problems tree.Problems
	for _, i := range entries {
		if err := d.abort(ctx, d.top, d.notes, i); err != nil {
			return err
		}
		d.mu.Lock()
		d.targets[i].state, d.targets[i].unread = objectstore.Missing, false
		d.mu.Unlock()
		problems.Add(d.top.address(d.key(i)), why)
	}
	d.spool.clear()
	d.readKept(func(t target) bool { return t.state == objectstore.Saved && !t.unread })
	return &endpoint.Changed{Err: problems.Err("the server does not keep what is written"), Ranges: d.rangesOf(entries)}
}

func (d *deposit) Outcome() objectstore.Outcome {
	outcome := objectstore.Outcome{Extra: extraAt(d.top, d.Listing, d.found), OldFiles: d.oldFiles, Changes: d.changes(), Whole: true}
	for i, t := range d.targets {
		if t.state == objectstore.Saved {
			outcome.Present += d.Listing.Entries[i].Size
		} else if hasObject(d.Listing, i) {
			outcome.Whole = false
		}
	}
	return outcome
}

func keysOf(top place, l *listing.Listing) map[string]bool {
	keys := make(map[string]bool, len(l.Entries))
	for i := range l.Entries {
		keys[keyOf(top, l, i)] = true
	}
	return keys
}

// extraAt returns the addresses of the objects that a package does not have, except those that a send would skip.
func extraAt(top place, l *listing.Listing, found map[string]object) (extra []string) {
	own := keysOf(top, l)
	isSkipped := func(name string) bool { return listing.IsJunk(name) || listing.IsPartial(name) }
	for key := range found {
		if !own[key] && !slices.ContainsFunc(strings.Split(strings.TrimPrefix(key, top.prefix()), "/"), isSkipped) {
			extra = append(extra, top.address(key))
		}
	}
	slices.Sort(extra)
	return extra
}
