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

// Commit returns once one listing has shown every wanted key with the size and the ETag of a saved object. Each of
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
	} else if d.found, err = d.listWithTop(ctx, d.top); err != nil {
		return "", err
	}
	var problems tree.Problems
	folders := foldersOf(d.found) // a folder with others' objects in it needs no marker
	for _, i := range d.wanted(func(i int) bool { return d.found[d.key(i)].exists() || !folders[d.key(i)] }) {
		if o, size := d.found[d.key(i)], d.Listing.Entries[i].Size; !o.exists() {
			problems.Add(d.top.address(d.key(i)), "is missing")
		} else if o.size != size || size > 0 && o.etag != d.targets[i].etag {
			problems.Add(d.top.address(d.key(i)), "is not the object that was written")
		}
	}
	if err := problems.Err("another program changes the objects, or the server does not keep them"); err != nil {
		return "", fault.WithHint(err, otherWritersHint)
	}
	if d.abortEarlier(ctx); d.Only.All() && !d.notes.whole {
		_ = d.notes.add(note{Whole: true}) // it is only a hint where to look
	}
	return d.top.String(), d.endUpdate()
}

// readBack verifies the objects whose bytes the server has not checked.
func (d *deposit) readBack(ctx context.Context, check endpoint.Check) error {
	unread := d.wanted(func(i int) bool { return d.targets[i].unread })
	if len(unread) == 0 {
		return nil
	}
	differing, err := check(ctx, d, d.rangesOf(unread))
	if err != nil {
		return err
	}
	var suspect listing.RangeSet
	for _, r := range differing {
		suspect.Add(r)
	}
	var wrong []int
	for _, i := range unread {
		if suspect.Touches(d.rangeOf(i)) {
			wrong = append(wrong, i)
		} else if err := d.save(i, d.targets[i].etag); err != nil {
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

// extraAt returns the addresses of the objects that a package does not have, except those that a send would skip.
func extraAt(top place, l *listing.Listing, found map[string]object) (extra []string) {
	own := make(map[string]bool, len(l.Entries))
	for i := range l.Entries {
		own[keyOf(top, l, i)] = true
	}
	isSkipped := func(name string) bool { return listing.IsJunk(name) || listing.IsPartial(name) }
	for key := range found {
		if !own[key] && !slices.ContainsFunc(strings.Split(strings.TrimPrefix(key, top.prefix()), "/"), isSkipped) {
			extra = append(extra, top.address(key))
		}
	}
	slices.Sort(extra)
	return extra
}
