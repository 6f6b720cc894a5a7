package sender

// Releases up to b613c1b kept no paths. They named a journal by a hash of the command, and used it for one
// delivery after another. A hash can't be undone, so such a journal is migrated by the first send that has its command.

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/listing"
	"baton/internal/core/printable"
	"baton/internal/core/statement"
	"baton/internal/files/source"
	"baton/internal/home/label"
	"baton/internal/system/disk"
)

// legacyFields has the fields of an attempt that only those releases wrote.
type legacyFields struct {
	RealKey key
	Before  *attempt // the delivery that this one was to replace
	Request *struct {
		terms
		To, Unsure Addressees // Unsure are the recipients whom an interrupted run was adding or dropping
	}
}

// readLegacy fills in a from data, which such a release wrote, and from the list of former deliveries beside it.
func (a *attempt) readLegacy(data []byte) (err error) {
	if a.legacyFields, err = codec.Decode[legacyFields](data); err != nil {
		return err
	}
	if a.legacyFields.Before != nil {
		a.Former = append(a.Former, a.legacyFields.Before.id())
	}
	if data, err = disk.ReadFile(filepath.Join(a.dir, "former")); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	former, err := codec.Decode[[]struct{ ID delivery.ID }](data)
	for _, f := range former {
		a.Former = append(a.Former, f.ID)
	}
	return err
}

// hadJournal reports whether an old release would have used a's journal for this command.
func (o *Options) hadJournal(a *attempt) bool {
	offer, names := a.terms(), o.keysInPlace()
	for _, way := range []*Options{o, o.resolved()} {
		what, to := way.pathsAndPeople()
		if !offer.Holders.IsZero() {
			to = append(to, codec.Encode(offer.Holders)...)
		}
		for _, kind := range []string{"send", "send 2"} { // of 3108eda and 2609d00, which hashed the terms too
			names = append(names, digest.Sum(kind, what, to, digest.Number(offer.Copies), digest.Number(offer.Expires), digest.Number(offer.Keep)).String()[:32])
		}
	}
	return slices.Contains(names, filepath.Base(a.dir)) || slices.Contains(names, a.legacyFields.RealKey)
}

// migrate gives the attempt a the command's keys and paths, if a belongs to this command.
func (s *send) migrate(a *attempt) error {
	last, to := a.legacyFields.Request, s.addressees()
	if !s.hadJournal(a) {
		return nil
	} else if last != nil {
		if !last.Unsure.empty() || !last.To.without(to).empty() || !to.without(last.To).empty() {
			return nil // the page was stopped while it changed the recipients, so the record may name others
		}
		a.Edited = &last.terms
	}
	a.Version, a.Keys, a.Paths = journalVersion, s.keys(), bytesOf(s.places(nil))
	if s.dry {
		return nil
	}
	j, err := openJournal(s.Home.Disk, a, s.what())
	if err != nil {
		return err
	}
	defer j.close()
	return j.save(a)
}

// mayOverlap stands in for [overlap] where a has no paths. It goes by the name of a's package, which may
// be that of anything in the source or of a folder above it.
func (s *send) mayOverlap(a *attempt, places []string) bool {
	then := s.Options
	if last := a.legacyFields.Request; last != nil {
		then.To, then.Teams, then.ToLinks = last.To.To, last.To.Teams, last.To.Links
	}
	if then.hadJournal(a) {
		return true
	}
	name, files := label.Of(s.Home, a.id()).Name, s.source.Listing()
	for i := range files.Entries {
		if name != "" && printable.Text(files.Base(i)) == name {
			return true
		}
	}
	return hasElement(places, name)
}

// hasElement reports whether one of paths, or a folder above it, has that name.
func hasElement(paths []string, name string) bool {
	for _, path := range paths {
		for ; path != filepath.Dir(path); path = filepath.Dir(path) {
			if printable.Text(filepath.Base(path)) == name {
				return true
			}
		}
	}
	return false
}

// isOfEarlierRelease reports whether an old release began a. That stays true after migration, since a's paths
// still lack the targets of followed symlinks.
func (a *attempt) isOfEarlierRelease() bool {
	_, _, hasID := parseJournalDir(a.dir)
	return !hasID
}

// sharesFiles reports whether an earlier delivery may share files with the source, where its name can't tell: an
// old release sent it from several paths, or through symlinks. The listing that the home has kept must have a file
// of the source, with the same name and time. Or, while the delivery's paths are unknown, one of its top entries
// must have the name of one of the command's paths.
func (s *send) sharesFiles(d journalled) bool {
	encoded, err := s.readListing(d.id)
	if encoded == nil {
		return err != nil // a listing that can't be read may have any file
	}
	then, err := listing.Decode(encoded)
	if err != nil {
		return true
	}
	type file struct {
		name string
		time int64
	}
	had, places := map[file]bool{}, s.places(s.source)
	for i, e := range then.Entries {
		if i > 0 && e.Parent == 0 && d.byFiles.Paths == nil && hasElement(places, printable.Text(e.Name)) {
			return true
		}
		had[file{then.Base(i), e.ModTime}] = e.Size > 0
	}
	now := s.source.Listing()
	for i, e := range now.Entries {
		if had[file{now.Base(i), e.ModTime}] {
			return true
		}
	}
	return false
}

// scanAsBefore makes scans include the same entries as did the release that began the present attempt. Otherwise
// the source would seem to have changed.
func (s *send) scanAsBefore() (err error) {
	s.symlinksKept = s.attempt.terms().Format == statement.Format1 && s.Symlinks == source.RefuseSymlinks
	_, s.begunWith, err = s.keptListing()
	return err
}

// scanAsNow undoes scanAsBefore for a new attempt.
func (s *send) scanAsNow(ctx context.Context) error {
	if s.begunWith = nil; !s.source.KeptJunk() && !s.symlinksKept {
		return nil
	}
	s.symlinksKept = false
	return s.scan(ctx, nil)
}
