package bucket

// The home's notes also say where a delivery went, and what it has left there.

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"baton/internal/core/fault"
	"baton/internal/core/printable"
)

// A Use is a place into which a home has received some or all of a delivery.
type Use struct {
	Out     string // the address around the package
	Entries int    // how many objects were saved
	Whole   bool
	Partial bool // an upload is open, whose parts are billed

	file, server, place string
}

// Uses returns those that the notes in a delivery's folder have, as far as they can be read. It calls no server.
func Uses(notesFolder string) (all []Use) {
	dropLogins(notesFolder)
	for _, path := range notesIn(notesFolder) {
		if r, err := recall(path); err == nil && strings.Count(r.place, "/") > 2 { // a check may have had a whole bucket
			all = append(all, Use{r.place[:strings.LastIndex(r.place, "/")], len(r.saved), r.whole, len(r.uploads) > 0, path, r.server, r.place})
		}
	}
	return all
}

// Discard aborts the open uploads of a use, unless a receive is at work there. Whole objects stay.
func (c *Client) Discard(ctx context.Context, use Use) error {
	n, err := openNotes(use.file, note{})
	if err != nil {
		return err
	}
	defer n.close()
	top, err := parse(n.place)
	if err != nil {
		return err
	} else if n.server != c.server {
		return fault.Local.Errorf("%s has unfinished uploads on another server than AWS's settings name now", printable.Text(n.place))
	}
	for _, entry := range slices.Collect(maps.Keys(n.uploads)) {
		err = errors.Join(err, c.abort(ctx, top, n, entry))
	}
	return err
}
