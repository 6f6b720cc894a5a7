package sender

import (
	"context"
	"errors"
	"path/filepath"
	"slices"

	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/files/endpoint"
	"baton/internal/files/source"
)

// A scanned is a source, with what its scan has learned of drives and of entries that it left out. Those facts only
// help to know a send again, and a source that is on no disk has none.
type scanned interface {
	endpoint.Source
	MountPoints() []string
	Unmounted(earlier []string) string
	Roots() []string
	Traces() []source.Trace
	KeptJunk() bool
}

// Found is what [Options.Find] returns.
type Found = scanned

// offDisk is a source of [Options.From].
type offDisk struct{ endpoint.Source }

func (offDisk) MountPoints() []string     { return nil }
func (offDisk) Unmounted([]string) string { return "" }
func (offDisk) Roots() []string           { return nil }
func (offDisk) Traces() []source.Trace    { return nil }
func (offDisk) KeptJunk() bool            { return false }

// hasFingerprint reports whether a source is known to be as it was when it gave stamp.
func hasFingerprint(s endpoint.Source, stamp digest.Hash) bool {
	return stamp != digest.Hash{} && s.Fingerprint() == stamp
}

func (o *Options) normalizePaths() (err error) {
	if o.From != nil && len(o.Parts) > 0 {
		return fault.Usage.Errorf("several paths need a source on disk")
	} else if o.From != nil {
		return nil
	}
	if len(o.Parts) == 0 {
		o.Path, err = filepath.Abs(o.Path)
	}
	o.Parts = slices.Clone(o.Parts)
	for i := 0; i < len(o.Parts) && err == nil; i++ {
		if o.Parts[i] != "" { // the scan refuses an empty path
			o.Parts[i], err = filepath.Abs(o.Parts[i])
		}
	}
	return fault.Local.Wrap(err)
}

// scanSource is [Options.Scan] for any source.
func (o *Options) scanSource(ctx context.Context, warn func(string)) (scanned, error) {
	if o.From == nil {
		return orNone(o.Scan(ctx, warn))
	}
	opts := o.scanOptions(warn)
	opts.Checks = o.Scanned
	found, err := o.From(ctx, opts)
	if err != nil {
		return nil, err
	} else if err := found.Listing().Validate(); err != nil {
		return nil, errors.Join(fault.Local.Wrap(err), found.Close())
	}
	return offDisk{found}, nil
}

// Find returns the source that a send with these options would read, which the caller closes.
func (o *Options) Find(ctx context.Context, warn func(string)) (Found, error) {
	return o.scanSource(ctx, warn)
}

// orNone keeps a nil pointer from passing for a source.
func orNone(found *source.Source, err error) (scanned, error) {
	if err != nil {
		return nil, err
	}
	return found, nil
}

// Scan lists what a send with these options takes from disk. warn is nil only for the later scans of a send, which wait for no writer.
func (o *Options) Scan(ctx context.Context, warn func(string)) (found *source.Source, err error) {
	if warn == nil || o.OpenFiles {
		found, err = source.Scan(ctx, o.Path, o.scanOptions(warn))
	} else {
		found, err = source.ScanClosed(ctx, o.Path, o.scanOptions(warn), o.Progress.Wait)
	}
	if err != nil {
		return nil, err
	}
	for _, check := range o.Scanned {
		if err := check(found); err != nil {
			return nil, errors.Join(err, found.Close())
		}
	}
	return found, nil
}

func (o *Options) scanOptions(warn func(string)) source.Options {
	symlinks := o.Symlinks
	if o.symlinksKept {
		symlinks = source.KeepSymlinks
	}
	return source.Options{
		Parts: o.Parts, Title: o.Title, Note: o.Note, Exclude: o.Exclude, Symlinks: symlinks, Earlier: o.begunWith, Home: o.Home.Root(),
		Warn: warn, Rescan: warn == nil, Inherited: o.unstated.Exclude, Standing: o.Standing, Replaced: o.patternsFrom, Dropped: o.dropped,
		Advance: func() { o.Progress.Advance(0) },
	}
}

// scan reads the source's listing, in place of any earlier one.
func (s *send) scan(ctx context.Context, warn func(string)) error {
	found, err := s.scanSource(ctx, warn)
	if err != nil {
		return err
	}
	s.closeSource()
	s.useSource(found)
	return nil
}

func (s *send) useSource(found scanned) {
	s.source, s.listing, s.adopted, s.touched = found, found.Listing().Encode(), false, false
}

func (s *send) closeSource() {
	if s.source != nil {
		_ = s.source.Close() // it was only read
	}
}
