package sender

import (
	"context"
	"errors"
	"slices"
	"strings"

	"baton/internal/core/codec"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/listing"
	"baton/internal/core/merkle"
	"baton/internal/core/printable"
	"baton/internal/core/record"
	"baton/internal/files/source"
)

const workKind = "send"

// workKey is the same for two commands that ask for the same delivery.
func (o *Options) workKey() string {
	domain := "send 2"
	if o.firstVersion {
		domain = "send"
	}
	to := codec.Encode(slices.SortedFunc(slices.Values(o.To), identity.Compare))
	var houses []string
	for _, p := range (Addressees{Teams: o.Teams}).people() {
		houses = append(houses, p.team+","+p.id.String())
	}
	if houses = append(houses, o.ToLinks...); len(houses) > 0 {
		to = append(to, codec.Encode(slices.Sorted(slices.Values(houses)))...)
	}
	if !o.Holders.IsZero() {
		to = append(to, codec.Encode(o.Holders)...)
	}
	what := strings.Join(append([]string{o.Path}, slices.Sorted(slices.Values(o.Parts))...), "\x00")
	return digest.Sum(domain, []byte(what), to,
		digest.Number(o.Copies), digest.Number(o.Expires), digest.Number(o.Keep)).String()[:32]
}

// asFirstVersion returns what the same command meant to the first version of
// baton, which may have begun it.
func (o *Options) asFirstVersion() Options {
	then := *o
	then.firstVersion = true
	if o.KeepByDefault {
		then.Keep = 0
	}
	if o.Links == source.RefuseLinks {
		then.Links = source.KeepLinks
	}
	return then
}

// absentDrive returns an error if the last scan differs from the attempt's as it
// would with a drive missing.
func (s *send) absentDrive() error {
	if listingHash(s.listing) == s.attempt.Listing {
		return nil
	}
	earlier := s.attempt.id().Short()
	if folder := s.source.Unmounted(s.attempt.mountPoints()); folder != "" {
		return fault.Local.Errorf("no drive is mounted at %s, as one was for delivery %s", printable.Text(folder), earlier)
	}
	if isBareFolder(s.source.Listing()) && s.attempt.terms().Geometry.ContentBytes > 0 {
		return fault.Local.Errorf("%s holds no data, and did for delivery %s: its drive may not be mounted", printable.Text(s.Path), earlier)
	}
	return nil
}

// isBareFolder reports whether a source looks like a mount point with no drive.
func isBareFolder(l *listing.Listing) bool {
	isLink := func(e listing.Entry) bool { return e.Kind == listing.Link }
	return l.Entries[0].Kind == listing.Folder && l.ContentBytes() == 0 && !slices.ContainsFunc(l.Entries, isLink)
}

// checkDrives keeps a rerun from taking an absent drive for a new source. Again
// overrules it only once no upload is at stake.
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

// repeat returns the result of an attempt that was handed off, if it still does
// what the command asks for, and otherwise errStartAnew.
func (s *send) repeat(ctx context.Context, known *record.Record) (Result, error) {
	if s.Again || known == nil || known.State != record.InCustody || !s.addressees().missing(known, true).empty() || s.outlasts(known) {
		return Result{}, errStartAnew
	}
	e, err := s.newEncoder()
	if err == nil {
		err = s.matchSource(func() error { return s.matchRoot(ctx, e, known.Certificate.Root) })
	}
	if errors.Is(err, errChanged) {
		return Result{}, errStartAnew
	}
	result := resultOf(known.Admitted, known.Certificate.Root)
	result.Repeated, result.Links = true, links(s.Home, known.ID, known, s.ToLinks)
	return result, err
}

// outlasts reports whether the command asks for a longer term than known has come to have.
func (o *Options) outlasts(known *record.Record) bool {
	sooner := !known.ExpiresAt.IsZero() && (o.Expires == 0 || known.Expires != o.Expires && known.ExpiresAt.Sub(known.HandedOff) < o.Expires)
	return sooner || known.Keep < o.Keep
}

// matchRoot returns errChanged unless the source gives root. It sends nothing.
func (s *send) matchRoot(ctx context.Context, e *encoder, root digest.Hash) (err error) {
	if err := s.journal.forgetRows(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.journal.forgetRows()) }()
	if err := s.reread(ctx, e, true); err != nil {
		return err
	}
	var lots []digest.Hash
	for stripe := range e.g.Stripes() {
		roots, err := e.roots(stripe)
		if err != nil {
			return err
		}
		lots = append(lots, roots.Roots...)
	}
	if merkle.Root(e.id, lots) != root {
		return errChanged
	}
	return nil
}
