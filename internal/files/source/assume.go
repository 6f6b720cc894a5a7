package source

import (
	"slices"

	"baton/internal/core/listing"
)

// Assume returns the source at path as an earlier scan listed it, without looking at its files. It is only for
// [Source.ReadAt], which fails for a file that is not as listed or lies behind a followed symlink. It fails if
// opts leave out something that the earlier scan took.
func Assume(path string, opts Options, earlier *listing.Listing) (*Source, error) {
	s, err := locate(path, opts)
	if err != nil {
		return nil, err
	}
	s.listing.Entries, s.layout = earlier.Entries, earlier.Layout()
	for i := 1; i < len(earlier.Entries); i++ {
		if e := earlier.Entries[i]; e.Parent == 0 && s.walker.gathered() {
			named := slices.IndexFunc(s.walker.parts, func(p part) bool { return p.name == e.Name })
			if named < 0 {
				return nil, errChanged
			}
			s.tree.Graft(i, s.walker.parts[named].path)
		}
		if len(opts.Exclude) > 0 && len(s.walker.exclude.matching(earlier.Inner(i), s.tree.RealPath(i))) > 0 {
			return nil, errChanged
		}
	}
	return s, nil
}
