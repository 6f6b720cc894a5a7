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
	Traces  []Trace          // see [Source.Traces]
	Stamps  []Stamp          // see [Source.Stamps]
}

// Omitted returns the names, in lower case, of the entries that were left out only because of where they lie. For
// each it also has its folder's name with the pattern's last step, as in "audio/*.tmp". It includes those of
// [Options.Replaced].
func (s *Source) Omitted() []string { return slices.Sorted(maps.Keys(s.omitted)) }

func (s *Source) noteOmitted(by exclusions, inner string) {
	if slices.ContainsFunc(by, func(e exclusion) bool { return e.inner.IsName() }) {
		return
	}
	inner = strings.ToLower(inner)
	s.omitted[path.Base(inner)] = true
	for _, e := range by {
		s.omitted[path.Base(path.Dir(inner))+"/"+path.Base(e.inner.String())] = true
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
// folder to which the pattern's last step still applies has not moved out of its reach.
func (s *Source) checkNotMoved(earlier Replaced) error {
	steps := map[string][]string{}
	for _, omitted := range earlier.Omitted {
		name, step, _ := strings.Cut(omitted, "/")
		steps[name] = append(steps[name], step)
	}
	for i := 1; i < len(s.listing.Entries) && len(steps) > 0; i++ {
		for _, step := range steps[strings.ToLower(s.listing.Entries[i].Name)] {
			if inner := s.listing.Inner(i); !has(earlier.Files, inner) && !s.walker.exclude.apply(step, inner) {
				return askForPatterns(printable.Text(s.listing.Path(i)) + " was not in the earlier version, and by its name may be what it left out")
			}
		}
	}
	return nil
}

func askForPatterns(why string) error {
	return fault.WithHint(fault.Usage.Errorf("%s", why), "give the patterns for this version with --exclude, or add --no-exclude to send every file")
}

// apply reports whether a pattern ends with step inside a folder below the top.
func (all exclusions) apply(step, folder string) bool {
	return slices.ContainsFunc(all, func(e exclusion) bool {
		return slices.ContainsFunc(e.inner.Below(folder, false), func(rest listing.Pattern) bool { return strings.TrimPrefix(rest.String(), "**/") == step })
	})
}
