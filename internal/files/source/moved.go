package source

// A pattern with a slash stops matching what has moved. So a new version that inherits such patterns looks for the
// names of what they have left out.

import (
	"maps"
	"path"
	"slices"
	"strings"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/printable"
)

// Replaced describes the version whose patterns a scan inherits.
type Replaced struct {
	Files   *listing.Listing // or nil
	Omitted []string         // see [Source.Omitted]
}

// Omitted returns the names, in lower case, of the entries that were left out only because of where they lie, and of
// their folders. It includes those of [Options.Replaced].
func (s *Source) Omitted() []string { return slices.Sorted(maps.Keys(s.omitted)) }

func (s *Source) noteOmitted(met sightings, by exclusions, inner string) {
	if !slices.ContainsFunc(by, func(e exclusion) bool { return e.inner.IsName() }) {
		met.sifted[path.Dir(inner)] = true
		inner = strings.ToLower(inner)
		s.omitted[path.Base(inner)], s.omitted[path.Base(path.Dir(inner))] = true, true
	}
}

func (r Replaced) omitted() map[string]bool {
	names := map[string]bool{}
	for _, name := range r.Omitted {
		names[name] = true
	}
	return names
}

// checkNotMoved refuses a path that is new in this version, if it has a name that earlier ones have omitted. A
// folder in which a pattern still matches has not moved out of its reach.
func (s *Source) checkNotMoved(met sightings, earlier Replaced) error {
	names := earlier.omitted()
	for i := 1; i < len(s.listing.Entries) && len(names) > 0; i++ {
		if names[strings.ToLower(s.listing.Entries[i].Name)] && !met.sifted[s.listing.Inner(i)] && !has(earlier.Files, s.listing.Inner(i)) {
			return fault.WithHint(fault.Usage.Errorf("%s was not in the earlier version, and by its name may be what it left out", printable.Text(s.listing.Path(i))),
				"give the patterns for this version with --exclude, or add --no-exclude to send every file")
		}
	}
	return nil
}
