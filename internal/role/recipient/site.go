package recipient

import (
	"context"
	"io"
	"path/filepath"

	"baton/internal/core/patch"
)

// A builder is an operation that takes the pieces of a patch's whole version.
type builder interface {
	site(context.Context, *patching) (*site, error)
}

// A site is what an [assembly] needs of the place that it builds in.
type site struct {
	*lineage
	store    func(ctx context.Context, index int, sealed []byte) (bool, error)
	target   string
	spill    spill
	spare    int64 // bytes that the drive has left for the spill
	horizon  int64 // see [endpoint.Destination.Horizon]
	anyOrder bool  // see [dest.Dest.TakesAnyOrder]
	copies   []localCopy
	views    []io.Closer
}

func (s *site) addCopy(files openContents, places patch.Map) {
	s.views, s.copies = append(s.views, files), append(s.copies, localCopy{files, places})
}

// close comes before the commit, since Windows replaces no file that is open.
func (s *site) close() {
	for _, view := range s.views {
		_ = view.Close() // it was only read
	}
	s.spill.close()
}

// site finds the base's files, and those of other patches on it.
func (r *reception) site(_ context.Context, p *patching) (*site, error) { //nolint:unparam // it is a [builder]
	at := &site{lineage: r.lineage, store: r.store, target: r.target(), spare: r.dest.SpareBytes(), anyOrder: r.dest.TakesAnyOrder()}
	at.spill = newSpillFile(filepath.Join(r.dest.PartialPath(), "parts"), p.geometry.PieceBytes)
	for _, e := range r.earlier {
		places, related := e.places(p.record.Patch().Base)
		for _, path := range e.paths {
			if !related {
				break
			} else if view := r.openCopy(path, e.Listing); view != nil {
				at.addCopy(view, places)
			}
		}
	}
	// The outdated files were not checked in place, so they may have right bytes of which the home knows nothing.
	if r.outdated {
		if view, err := r.dest.Earlier(p.pkg.listing); err == nil {
			at.addCopy(view, p.recipe.Map(true))
		}
	}
	// A power cut during the commit may leave bytes only in the partial data, and lose the note that they are there.
	if p.record.ChangesOnly() && r.dest.Resumed() {
		at.copies = append(at.copies, localCopy{r.dest, p.recipe.Map(true)})
	}
	return at, nil
}
