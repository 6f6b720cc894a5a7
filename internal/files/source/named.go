package source

// A source that is on no disk has only names. This file applies the rules of a scan to them.

import (
	"context"
	"path"
	"slices"
	"strings"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/printable"
	"baton/internal/files/tree"
)

// A Named is a file or folder of a source that is on no disk. The folders above it need no mention.
type Named struct {
	Inner         string // its path below the top, with slashes; "" is the top itself
	Folder        bool
	Size, ModTime int64
	Unfit         string // why it can't be sent, or ""
}

// Choose returns the listing that [Scan] would give for a file or folder called name that holds all, in any order.
// Messages call it address. Nothing is read, so every ._NAME is sent unless its NAME is left out.
func Choose(ctx context.Context, address, name string, all []Named, opts Options) (*listing.Listing, error) {
	if opts.Warn == nil {
		opts.Warn = func(string) {}
	}
	if err := listing.CheckLabels(opts.Title, opts.Note); err != nil {
		return nil, fault.Usage.Wrap(err)
	}
	l := &listing.Listing{Name: name, Title: opts.Title, Note: opts.Note, Entries: []listing.Entry{Named{Folder: true}.entry()}}
	c := choice{Source: &Source{listing: l, walker: walker{top: address, name: name, advance: func() {}}}, met: sightings{matched: map[string]bool{}}, places: map[string]int{}, excluded: map[string]bool{}}
	var err error
	if c.walker.exclude, err = c.walker.readExclusions(opts.Exclude); err != nil {
		return nil, err
	}
	if len(all) == 1 && all[0].Inner == "" && !all[0].Folder {
		if l.Entries[0] = all[0].entry(); len(c.walker.exclude.matching(name, "")) > 0 {
			return nil, fault.Usage.Errorf("%s is excluded, so there is nothing to send", printable.Text(address))
		}
	}
	slices.SortFunc(all, func(a, b Named) int { return comparePaths(a.Inner, b.Inner) })
	for _, n := range all {
		c.add(n)
	}
	heading := "can't send " + printable.Text(address)
	if err := c.problems.Err(heading); err != nil {
		return nil, fault.WithHint(err, "fix these, or leave them out with --exclude")
	} else if err := l.Validate(); err != nil {
		return nil, fault.Local.Errorf("%s: %w", heading, err)
	}
	if !opts.Rescan {
		if err := c.checkExclusions(ctx, c.met, opts); err != nil {
			return nil, err
		}
	}
	c.skipped.report(opts.Warn)
	for _, warning := range l.Warnings() {
		opts.Warn(warning)
	}
	for _, check := range opts.Checks {
		if err := check(c.Source); err != nil {
			return nil, err
		}
	}
	return l, nil
}

// comparePaths gives a listing's order, which has a/b before a.txt.
func comparePaths(a, b string) int {
	for {
		first, restOfA, moreOfA := strings.Cut(a, "/")
		second, restOfB, moreOfB := strings.Cut(b, "/")
		if first != second || !moreOfA || !moreOfB {
			if order := strings.Compare(first, second); order != 0 {
				return order
			}
			return len(a) - len(b)
		}
		a, b = restOfA, restOfB
	}
}

func (n Named) entry() listing.Entry {
	if n.Folder {
		return listing.Entry{Kind: listing.Folder, Mode: gatheredMode}
	}
	return listing.Entry{Kind: listing.File, Mode: 0o644, Size: n.Size, ModTime: n.ModTime}
}

// A choice is the work of [Choose].
type choice struct {
	*Source
	met      sightings
	skipped  skipTally
	problems tree.Problems
	places   map[string]int  // the entry at each path, or -1 if it is left out
	excluded map[string]bool // the paths that a pattern has left out
}

func (c *choice) add(n Named) {
	shown, parent := strings.TrimSuffix(c.walker.top, "/")+"/"+n.Inner, 0
	names := strings.Split(n.Inner, "/")
	for depth := 0; depth < len(names) && n.Inner != ""; depth++ {
		inner, e := strings.Join(names[:depth+1], "/"), Named{Folder: true}.entry()
		if depth == len(names)-1 {
			e = n.entry()
		}
		at, known := c.places[inner]
		if !known {
			if at = -1; !c.leavesOut(inner, e.Kind) {
				at, e.Name, e.Parent = len(c.listing.Entries), names[depth], int32(parent)
				c.listing.Entries = append(c.listing.Entries, e)
			}
			c.places[inner] = at
		}
		if at < 0 {
			if c.excluded[inner] && !n.Folder {
				c.leftOutNames = append(c.leftOutNames, unsent{shown, n.Size, true})
			}
			return
		} else if parent = at; c.listing.Entries[at].Kind != e.Kind {
			c.problems.Add(shown, "one name on its path is both a file and a folder")
			return
		}
	}
	if n.Unfit != "" {
		c.problems.Add(shown, n.Unfit)
	}
}

func (c *choice) leavesOut(inner string, kind listing.Kind) bool {
	if by := c.walker.exclude.matching(inner, ""); len(by) > 0 {
		c.met.note(sighted{inner: inner, by: by})
		c.excluded[inner] = true
		return true
	}
	folder, name := path.Split(inner)
	var why reason
	switch owner, isFork := strings.CutPrefix(name, macNotePrefix); {
	case kind == listing.Folder && listing.IsHomeTrash(strings.TrimSuffix(c.walker.top, "/")+"/"+inner):
		why = isJunk
	case !isFork:
		why = skipsName(name, "", 0)
	case kind == listing.File && len(c.walker.exclude.matching(folder+owner, "")) > 0:
		why = isJunk
	}
	if why != "" {
		c.skipped.add(strings.TrimSuffix(c.walker.top, "/")+"/"+inner, why)
	}
	return why != ""
}

// onDisk is false for the source of [Choose].
func (s *Source) onDisk() bool { return s.tree != nil }

// realPath returns where entry i is on this computer, or "".
func (s *Source) realPath(i int) string {
	if !s.onDisk() {
		return ""
	}
	return s.tree.RealPath(i)
}
