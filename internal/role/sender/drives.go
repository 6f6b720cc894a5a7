package sender

import (
	"slices"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/printable"
)

// absentDrive returns an error if the last scan differs from the attempt's listing in a way that suggests a
// missing drive.
func (s *send) absentDrive() error {
	if listingHash(s.listing) == s.attempt.Listing {
		return nil
	}
	earlier := s.attempt.id().Short()
	if folder := s.source.Unmounted(stringsOf(s.attempt.Mounts)); folder != "" {
		return fault.Local.Errorf("no drive is mounted at %s, as one was for delivery %s", printable.Text(folder), earlier)
	}
	if isBareFolder(s.source.Listing()) && s.attempt.terms().Geometry.ContentBytes > 0 {
		return fault.Local.Errorf("%s holds no data, and did for delivery %s: its drive may not be mounted", printable.Text(s.Path), earlier)
	}
	return nil
}

// isBareFolder reports whether a source looks like a mount point with no drive.
func isBareFolder(l *listing.Listing) bool {
	isSymlink := func(e listing.Entry) bool { return e.Kind == listing.Symlink }
	return l.Entries[0].Kind == listing.Folder && l.ContentBytes() == 0 && !slices.ContainsFunc(l.Entries, isSymlink)
}

// checkDrives keeps a rerun from mistaking an absent drive for a changed source. [Options.Again] overrules it, but
// not while an unfinished upload is at stake.
func (s *send) checkDrives(uploading bool) error {
	const mount = "mount it and run the same command again; to send what is there now, "
	switch err := s.absentDrive(); {
	case err == nil || s.Again && !uploading:
		return nil
	case uploading:
		return fault.WithHint(err, mount+"run `baton cancel "+s.attempt.id().Short()+"` and add --again")
	default:
		return fault.WithHint(err, mount+"add --again")
	}
}
