package source

// No fact tells a new file from an excluded one that was saved, renamed or copied. So inherited patterns vouch only
// for the paths that the earlier version had, and the user is asked about all others. They don't vouch for such a
// path either if it now leads to the very file or folder that was left out, or may have got the bytes of such a file.

import (
	"context"
	"slices"
	"strings"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/printable"
	"baton/internal/files/tree"
	"baton/internal/system/disk"
)

// Replaced describes the version whose patterns a scan inherits.
type Replaced struct {
	Files  *listing.Listing // if nil, every path counts as new
	Traces []Trace          // see [Source.Traces]
	// Unknown says that nobody knows whether it had patterns. Those count as inherited, and leave nothing out.
	Unknown bool
}

// A Trace is what is kept of an excluded entry, to know it under another name.
type Trace struct {
	_      struct{} `cbor:",toarray"`
	Origin disk.Origin
	Unused []byte // stored traces have two elements
}

// Traces returns those of all excluded entries, and of [Options.Replaced].
func (s *Source) Traces() []Trace { return s.traces }

// A NewPathsError asks whether Paths may be sent, since the earlier version's patterns can't tell, or leave them out.
type NewPathsError struct {
	error
	Paths   []string // in the listing's order, as [listing.Listing.Path] gives them
	Exclude []string // the inherited patterns, after any of the scan's own
}

// checkInherited refuses the entries for which inherited patterns don't vouch.
func (s *Source) checkInherited(ctx context.Context, opts Options) error {
	if !opts.Inherited || len(opts.Exclude) == 0 && !opts.Replaced.Unknown {
		return nil
	}
	return s.CheckNewPaths(ctx, opts.Replaced, opts.Exclude, func([]string) bool { return false })
}

// CheckNewPaths shows approve the paths for which the patterns of replaced don't vouch, if there are any. Unless
// approve agrees, it fails with a [*NewPathsError] that offers exclude. It names a new folder only if that is empty.
func (s *Source) CheckNewPaths(ctx context.Context, replaced Replaced, exclude []string, approve func(paths []string) bool) error {
	wasOut, err := s.findTraced(ctx, replaced.Traces)
	if err != nil {
		return err
	}
	had, entries := map[string]*listing.Entry{}, s.listing.Entries
	for i := 1; replaced.Files != nil && i < len(replaced.Files.Entries); i++ {
		had[replaced.Files.Inner(i)] = &replaced.Files.Entries[i]
	}
	copied, err := s.findCopied(ctx, had)
	if err != nil {
		return err
	}
	var paths []string
	var problems tree.Problems
	for i := 1; i < len(entries); i++ {
		why, hasChildren := "is new", i+1 < len(entries) && int(entries[i+1].Parent) == i
		switch {
		case wasOut[i].Known():
			why = "is what an earlier version left out under another name"
		case copied[i] != "":
			why = copied[i]
		case hasChildren || had[s.listing.Inner(i)] != nil:
			continue
		case replaced.Files == nil:
			why = "may be new"
		}
		paths = append(paths, s.listing.Path(i))
		problems.Add(s.listing.Path(i), why)
	}
	if paths == nil || approve(paths) {
		return nil
	}
	heading := "the earlier version left files out, and its patterns can't tell whether these may be sent"
	hint := "to send them, add" + asFlags(exclude) + "; to leave one out, add a pattern for it too; --no-exclude sends every file"
	if replaced.Unknown {
		heading = "this home can't know whether the earlier version left files out, and so whether these may be sent"
		hint = "give the patterns again with --exclude, or add --no-exclude to send every file"
	}
	return fault.WithHint(fault.Usage.Wrap(&NewPathsError{problems.Err(heading), paths, exclude}), hint)
}

// checkDropped refuses the entries that one of [Options.Dropped] leaves out. It names nothing inside such a folder.
func (s *Source) checkDropped(opts Options) error {
	dropped, err := s.walker.readExclusions(opts.Dropped)
	if err != nil || len(dropped) == 0 {
		return err
	}
	var paths []string
	var problems tree.Problems
	covered := make([]bool, len(s.listing.Entries))
	for i := 1; i < len(covered); i++ {
		if covered[i] = covered[s.listing.Entries[i].Parent]; covered[i] {
			continue
		}
		if by := dropped.matching(s.listing.Inner(i), s.realPath(i)); len(by) > 0 {
			covered[i], paths = true, append(paths, s.listing.Path(i))
			problems.Add(s.listing.Path(i), `matches "`+printable.Text(by[0].text)+`"`)
		}
	}
	if paths == nil {
		return nil
	}
	return fault.WithHint(fault.Usage.Wrap(&NewPathsError{problems.Err("the earlier version's patterns leave these out, and this version's don't"), paths, slices.Concat(opts.Exclude, opts.Dropped)}),
		"to leave them out, also give"+asFlags(opts.Dropped)+"; to send them, add --no-exclude")
}

func asFlags(patterns []string) string {
	var flags strings.Builder
	for _, pattern := range patterns {
		flags.WriteString(" --exclude " + printable.Argument(pattern))
	}
	return flags.String()
}

// noteTraces sets s.traces from the entries that the walk has left out, and from the traces of earlier versions.
func (s *Source) noteTraces(ctx context.Context, excluded []sighted, earlier []Trace) error {
	if len(excluded)+len(earlier) == 0 {
		return nil
	}
	traces := make([]Trace, len(excluded))
	mounts, unlisted := mountPoints()
	for _, e := range excluded {
		if unlisted == nil && !mounts[e.path] {
			s.leftOut = append(s.leftOut, e.path)
		}
	}
	if err := tree.Each(ctx, len(excluded), func(at int) error {
		defer s.walker.advance()
		if unlisted == nil && !mounts[excluded[at].path] { // it may be a share that does not answer
			traces[at].Origin = disk.OriginOf(excluded[at].path)
		}
		return nil
	}); err != nil {
		return err
	}
	sent, err := s.findTraced(ctx, traces) // by another hard link
	done := map[disk.Origin]bool{{}: true}
	for _, origin := range sent {
		done[origin] = true
	}
	for _, t := range slices.Concat(traces, earlier) {
		if !done[t.Origin] {
			done[t.Origin], s.traces = true, append(s.traces, Trace{Origin: t.Origin})
		}
	}
	return err
}

// findTraced returns, by entry, the origins that are among the traces. The others are unknown.
func (s *Source) findTraced(ctx context.Context, traces []Trace) ([]disk.Origin, error) {
	found, sought := make([]disk.Origin, len(s.listing.Entries)), map[disk.Origin]bool{}
	for _, t := range traces {
		if t.Origin.Known() {
			sought[t.Origin] = true
		}
	}
	if len(sought) == 0 || !s.onDisk() {
		return found, nil
	}
	return found, tree.Each(ctx, len(found), func(i int) error {
		defer s.walker.advance()
		for _, path := range s.pathsTo(i) {
			if origin := disk.OriginOf(path); i > 0 && sought[origin] {
				found[i] = origin
			}
		}
		return nil
	})
}
