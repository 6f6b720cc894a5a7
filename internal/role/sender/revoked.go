package sender

// A person who is revoked from a delivery gets no new delivery of overlapping paths, whatever the files now hold.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/text/unicode/norm"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/record"
	"baton/internal/system/disk"
	"baton/internal/system/progress"
)

// A RevokedError refuses a new delivery for recipients who are revoked from earlier deliveries.
type RevokedError struct {
	Delivery delivery.ID // the newest of those deliveries
	Who      Addressees  // the revoked recipients of all of them
	text     string
}

func (e *RevokedError) Error() string { return e.text }

// checkRevoked refuses a new delivery for anyone who is revoked from an earlier one of overlapping paths.
// With Again it warns of them. The versions of the same package are left to [send.checkNamed].
func (s *send) checkRevoked(ctx context.Context) error {
	all, err := s.readIndex()
	if err != nil {
		return err
	}
	earlier, err := s.unjournalled(ctx, all)
	if err != nil {
		return err
	}
	earlier = append(s.overlapping(all), earlier...)
	if (s.Again || !s.Despite.empty()) && s.standsInFor() == nil { // it was given before the delivery of Resume was made, and so before any revocation in it
		resumed := slices.DeleteFunc(slices.Clone(earlier), func(d journalled) bool { return d.id != s.Resume })
		if refusal, err := s.findRevoked(ctx, resumed); err != nil || !refusal.Who.empty() {
			return cmp.Or(err, refusal.withHint())
		}
	}
	refusal, err := s.findRevoked(ctx, slices.DeleteFunc(earlier, func(d journalled) bool { return s.versions.find(d.id) != nil }))
	if err != nil || refusal.Who.empty() {
		return err
	}
	return s.unlessAgain(&refusal)
}

func (e *RevokedError) withHint() error {
	return fault.WithHint(e, "leave them out, or add --again to send to them after all")
}

// unlessAgain returns refusal, or only warns of it with Again, or if Despite has all whom it names.
func (s *send) unlessAgain(refusal *RevokedError) error {
	switch {
	case s.overridesRevocations() || refusal.Who.without(s.Despite).empty():
	case s.Again:
		return fault.WithHint(refusal, "here --again is for the files that this version lacks, so leave them out; `baton add` can give it to them afterwards")
	default:
		return refusal.withHint()
	}
	s.Progress.Warn(refusal.text + "; the new delivery is for them all the same")
	return nil
}

// findRevoked returns the refusal for those whom the command names, and who are revoked from one of earlier. Its
// Who is empty if there are none.
func (s *send) findRevoked(ctx context.Context, earlier []journalled) (refusal RevokedError, _ error) {
	revoked := make([]Addressees, len(earlier))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(8)
	for i, d := range earlier {
		group.Go(func() (err error) {
			revoked[i], err = s.revokedFrom(ctx, d)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return refusal, err
	}
	var clauses []string
	for i, d := range earlier {
		named, where := s.addressees().namesIn(revoked[i]), " in delivery "+d.id.Short()
		switch {
		case named.empty() || d.overlaps || d.id == s.Resume || d.byFiles != nil && s.sharesFiles(d):
		case !d.pathless:
			continue
		default:
			named, where = named.without(s.settled(d.id)), where+" (whose paths this home does not know)"
			if !named.empty() { // this counts only if the refusal is overridden
				s.overridden = append(s.overridden, overridden{d.id, named})
			}
		}
		if more := named.without(refusal.Who); !more.empty() {
			refusal.Delivery = cmp.Or(refusal.Delivery, d.id)
			refusal.Who, clauses = refusal.Who.with(more), append(clauses, more.describe(s.Home)+where)
		}
	}
	hit := s.addressees().within(refusal.Who) // a caller leaves out a team by its members
	refusal.Who = Addressees{To: hit.ids(), Links: hit.Links}
	refusal.text = fmt.Sprintf("you have revoked %s, which may have had some of these files", strings.Join(clauses, ", and "))
	return refusal, nil
}

// withRevoked adds to a [*DiffersError], whose hint offers --again, the revoked recipients to whom --again would send.
func (s *send) withRevoked(ctx context.Context, differs error) error {
	err := s.checkRevoked(ctx)
	if _, is := errors.AsType[*RevokedError](err); is {
		return fault.WithHint(fmt.Errorf("%w; %w, and --again would send to them", differs, err), fault.Hint(differs))
	}
	return cmp.Or(err, differs)
}

// A journalled is a delivery's id, with the folder of the journal that names it.
type journalled struct {
	id  delivery.ID
	dir string
	// byFiles is that journal's attempt, if only [send.sharesFiles] can tell whether the delivery bears on the send.
	byFiles  *attempt
	overlaps bool // its paths may overlap the send's, as far as the home knows them
	pathless bool // see pathless.go
}

// overlapping returns the home's deliveries whose paths may overlap those of the last scan, the newest first. It
// includes any delivery whose journal can't be read.
func (s *send) overlapping(all index) (found []journalled) {
	places, onDrives := append(s.places(s.source), s.Former...), s.keyOnDrives()
	inner, whole := fromDriveTops(places, s.source.MountPoints())
	for _, a := range all.attempts {
		d := journalled{dir: a.dir, pathless: a.isOfEarlierRelease()}
		innerThen, wholeThen := fromDriveTops(stringsOf(a.Paths), stringsOf(a.Mounts))
		d.overlaps = a.Paths == nil && s.mayOverlap(a, places) || overlap(stringsOf(a.Paths), places) ||
			overlap(innerThen, inner) || slices.Contains(a.Keys, onDrives) && s.hasMoved(a)
		if !d.overlaps {
			if d.byFiles = a; !d.pathless && !whole && !wholeThen { // a whole drive may hold any path
				continue
			}
		}
		for _, d.id = range a.deliveries() {
			found = append(found, d)
		}
	}
	for dir := range all.unread {
		if _, id, named := parseJournalDir(dir); named {
			found = append(found, journalled{id: id, dir: dir, overlaps: true})
		}
	}
	return found
}

// places returns the command's paths as they were typed and as they are on disk, and
// those to which a scan, which may be nil, has followed symbolic links.
func (o *Options) places(found scanned) (all []string) {
	if o.From != nil {
		return []string{filepath.Clean(o.Path)} // as [anyWithin] comes to it from below
	}
	typed := o.Parts
	if len(typed) == 0 {
		typed = []string{o.Path}
	}
	for _, path := range typed {
		if all = append(all, path); path != "" {
			if resolved, err := disk.RealPath(path); err == nil && resolved != path {
				all = append(all, resolved)
			}
		}
	}
	if found != nil {
		all = append(all, found.Roots()...)
	}
	return slices.Compact(slices.Sorted(slices.Values(all)))
}

// overlap reports whether a path of one list is, or lies in, a path of the other.
func overlap(a, b []string) bool { return anyWithin(a, b) || anyWithin(b, a) }

func anyWithin(paths, tops []string) bool {
	isTop := make(map[string]bool, len(tops))
	for _, top := range tops {
		isTop[spelling(top)] = true
	}
	return slices.ContainsFunc(paths, func(path string) bool {
		for path = spelling(path); !isTop[path] && path != filepath.Dir(path); {
			path = filepath.Dir(path)
		}
		return isTop[path]
	})
}

// spelling normalizes a path's case and Unicode form, since a file system may ignore both. Linux has such file
// systems too: shares, and exFAT drives.
func spelling(path string) string { return strings.ToLower(norm.NFC.String(path)) }

// revokedFrom returns the people and the names of links that a delivery has revoked. A released record is final,
// so its answer is kept beside the journal, and a folder that is sent each day costs no query for each earlier day.
func (s *send) revokedFrom(ctx context.Context, d journalled) (Addressees, error) {
	if kept, ended := d.ended(); ended {
		return kept, nil
	}
	known, err := progress.Await(ctx, s.Progress, func() (*record.Record, error) { return s.records.Read(ctx, d.id) })
	if fault.NotFound.Has(err) {
		return Addressees{}, nil
	} else if err != nil {
		return Addressees{}, err
	}
	s.Progress.Advance(0)
	revoked := Series{known}.barred()
	if known.Release != nil {
		_ = s.Home.Disk.WriteFile(d.endedFile(), codec.Encode(revoked), 0o600) // without it, the next send asks again
		if _, id, _ := parseJournalDir(d.dir); id == d.id && known.Certificate == nil {
			_ = os.Remove(filepath.Join(d.dir, "hashes")) // of an upload that was abandoned
		}
	}
	return revoked, nil
}

func (d journalled) endedFile() string { return filepath.Join(d.dir, "ended.2-"+d.id.String()) }

// ended returns what [send.revokedFrom] has kept of a delivery that is released.
func (d journalled) ended() (revoked Addressees, kept bool) {
	data, err := disk.ReadFile(d.endedFile())
	if err == nil {
		revoked, err = codec.Decode[Addressees](data)
	}
	return revoked, err == nil
}
