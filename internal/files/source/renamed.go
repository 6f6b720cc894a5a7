package source

// No pattern matches what has got another name. So a new version that inherits patterns accounts for each thing that
// they have left out. It never looks inside an excluded folder.

import (
	"context"
	"io/fs"
	"slices"

	"baton/internal/core/listing"
	"baton/internal/core/printable"
	"baton/internal/files/tree"
	"baton/internal/system/disk"
)

// A Trace is what is kept of an excluded entry, to know it again.
type Trace struct {
	_      struct{} `cbor:",toarray"`
	Origin disk.Origin
	Folder []byte // its path below the package's top, if it is a folder that this very version has left out
}

// Traces returns those of all excluded entries, and of [Options.Replaced].
func (s *Source) Traces() []Trace { return s.traces }

// An omission is an excluded entry, as a walk meets it.
type omission struct {
	inner, path string
	mode        fs.FileMode
}

func (s *Source) noteTraces(ctx context.Context, all []omission, earlier []Trace) error {
	if len(all)+len(earlier) == 0 {
		return nil
	}
	mounts, err := mountPoints()
	s.traces, s.withheld = make([]Trace, len(all)), make([]stamped, len(all))
	if err := tree.Each(ctx, len(all), func(at int) error {
		defer s.walker.advance()
		if all[at].mode.IsDir() {
			s.traces[at].Folder = []byte(all[at].inner)
		}
		if err == nil && !mounts[all[at].path] { // it may be a share that does not answer
			s.traces[at].Origin, s.withheld[at] = disk.OriginOf(all[at].path), all[at].stamped()
		}
		return nil
	}); err != nil {
		return err
	}
	s.withheld = slices.DeleteFunc(s.withheld, func(f stamped) bool { return f.Size == 0 })
	found, err := s.findOrigins(ctx, originsOf(s.traces))
	if err != nil {
		return err
	}
	sent := map[disk.Origin]bool{} // by another hard link
	for _, origin := range found {
		sent[origin] = origin.Known()
	}
	s.traces = slices.DeleteFunc(s.traces, func(t Trace) bool { return sent[t.Origin] || !t.Origin.Known() && t.Folder == nil })
	s.stillOut = originsOf(s.traces)
	for _, t := range earlier {
		if t.Origin.Known() && !s.stillOut[t.Origin] {
			s.traces = append(s.traces, Trace{Origin: t.Origin})
		}
	}
	return nil
}

func originsOf(traces []Trace) map[disk.Origin]bool {
	origins := map[disk.Origin]bool{}
	for _, t := range traces {
		if t.Origin.Known() {
			origins[t.Origin] = true
		}
	}
	return origins
}

// findOrigins returns, by entry, the origins that are among those sought. The others are unknown.
func (s *Source) findOrigins(ctx context.Context, sought map[disk.Origin]bool) ([]disk.Origin, error) {
	if len(sought) == 0 {
		return nil, nil
	}
	found := make([]disk.Origin, len(s.listing.Entries))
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

// checkNotRenamed refuses an entry that an earlier version has left out under another name.
func (s *Source) checkNotRenamed(ctx context.Context, earlier Replaced) error {
	found, err := s.findOrigins(ctx, originsOf(earlier.Traces))
	if i := slices.IndexFunc(found, disk.Origin.Known); i >= 0 {
		return askForPatterns(printable.Text(s.listing.Path(i)) + " is what an earlier version left out under another name")
	}
	return err
}

// checkFoldersStayed refuses a new folder if one that was left out is gone. It may be a copy of that one, or lie on a
// drive that keeps no origins.
func (s *Source) checkFoldersStayed(earlier Replaced) error {
	folders := map[string]bool{"": true}
	for _, t := range s.traces {
		folders[string(t.Folder)] = true
	}
	gone := slices.IndexFunc(earlier.Traces, func(t Trace) bool { return !folders[string(t.Folder)] && !s.stillOut[t.Origin] })
	for i := 1; i < len(s.listing.Entries) && gone >= 0; i++ {
		if s.listing.Entries[i].Kind == listing.Folder && !has(earlier.Files, s.listing.Inner(i)) {
			return askForPatterns(printable.Text(s.listing.Path(i)) + " is new, and may be the folder " + printable.Text(string(earlier.Traces[gone].Folder)) +
				", which the earlier version left out and which is gone")
		}
	}
	return nil
}
