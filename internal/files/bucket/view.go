package bucket

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/printable"
	"baton/internal/files/dest"
	"baton/internal/files/objectstore"
	"baton/internal/files/tree"
)

// A view reads a received package, and changes nothing in its bucket.
type view struct {
	*reader
	store   Store
	id      delivery.ID
	listing *listing.Listing
	found   map[string]object
}

// Inspect implements [objectstore.Store].
func (s Store) Inspect(ctx context.Context, address string, id delivery.ID, l *listing.Listing, only listing.Selection) (objectstore.View, error) {
	top, err := parse(address)
	if err != nil {
		return nil, err
	}
	found, err := s.listWithTop(ctx, top)
	if err != nil {
		return nil, err
	} else if len(found) == 0 {
		return nil, tree.Failure("examine", address, errNothing)
	}
	var problems tree.Problems
	objects := make([]object, len(l.Entries))
	for i, e := range l.Entries {
		key := keyOf(top, l, i)
		switch objects[i] = found[key]; {
		case !only.Has(i) || !hasObject(l, i):
		case !objects[i].exists() || e.Kind == listing.Symlink:
			problems.Add(top.address(key), "is missing")
		case objects[i].size != e.Size:
			problems.Add(top.address(key), fmt.Sprintf("has %d bytes, not %d", objects[i].size, e.Size))
		}
	}
	if err := problems.Err(printable.Text(address) + " is not what was sent"); err != nil {
		if inner := top.child(l.Name); found[inner.key].exists() || foldersOf(found)[inner.prefix()] {
			err = fault.WithHint(err, "did you mean "+printable.Text(inner.String())+"?")
		}
		return nil, fault.Integrity.Wrap(err)
	}
	return &view{s.newReader(ctx, top, l, only, objects), s, id, l, found}, nil
}

func (v *view) Conflicts(wrong []dest.Difference) error {
	var problems tree.Problems
	certain := dest.Suspects(v.layout, v.only, wrong)
	for _, i := range slices.Sorted(maps.Keys(certain)) {
		problems.Add(v.top.address(v.objects[i].key), map[bool]string{true: "has other content", false: "may differ"}[certain[i]])
	}
	heading := printable.Text(v.top.String()) + " differs from what was sent"
	return cmp.Or(problems.Err(heading), fault.Local.Errorf("%s", heading))
}

func (v *view) Extra(context.Context) ([]string, error) {
	return extraAt(v.top, v.listing, v.found), nil
}

// Verified does what it can, since a check succeeds with a full home too.
func (v *view) Verified() {
	n, err := v.store.openNotes(v.id, v.top)
	if err != nil {
		return
	}
	defer n.close()
	for i, o := range v.objects {
		if v.only.Has(i) && n.vouch(i, voucherOf(o)) != nil {
			return
		}
	}
	if v.only.All() && !n.whole {
		_ = n.add(note{Whole: true})
	}
}
