package sender

// The same paths may go to the same people as several packages. Uploads that are all unfinished then have
// journals beside each other, and a journal remembers the deliveries that it has had.

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/system/disk"
)

// keyBeside names the journal of a send that finds the one at key occupied.
func keyBeside(key string) string { return digest.Sum("send beside", []byte(key)).String()[:32] }

// A keyed is a journal's attempt.
type keyed struct {
	key string
	*attempt
}

// journalsBeside returns the command's own journal and those beside it, the newest last.
func (o *Options) journalsBeside() (all []keyed, _ error) {
	for key, first := o.workKey(), true; ; key, first = keyBeside(key), false {
		a, err := readAttempt(o.Home.WorkPath(workKind, key))
		if a != nil {
			all = append(all, keyed{key, a})
		} else if err != nil || !first {
			slices.SortStableFunc(all, func(a, b keyed) int { return cmp.Compare(a.terms().Time, b.terms().Time) })
			return all, err
		}
	}
}

// An elsewhereError names the journal whose attempt has just what a scan has found.
type elsewhereError struct{ key string }

func (elsewhereError) Error() string { return "another journal has these files" }

// A former is a delivery that a journal has had, and the size of its package.
type former struct {
	ID     delivery.ID
	Bytes  int64
	Choice digest.Hash `cbor:",omitzero"`
	Again  bool        `cbor:",omitempty"` // see [attempt.Again]
	Asked  *term       `cbor:",omitempty"`
}

// A term is how long the last run of a send has asked the relays to keep its delivery.
type term struct{ Expires, Keep time.Duration }

// mostFormer bounds what a journal remembers.
const mostFormer = 64

func (a *attempt) former() former {
	f := former{ID: a.id(), Bytes: a.terms().Geometry.ContentBytes, Choice: a.Choice, Again: a.Again}
	if a.Request != nil {
		f.Asked = &term{a.Request.Expires, a.Request.Keep}
	}
	return f
}

func formerFile(dir string) string { return filepath.Join(dir, "former") }

func readFormer(dir string) ([]former, error) {
	data, err := disk.ReadFile(formerFile(dir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var all []former
	if err == nil {
		all, err = codec.Decode[[]former](data)
	}
	if err != nil {
		return nil, fault.WithHint(fault.Local.Errorf("%s: %w", formerFile(dir), err), "delete that file, and look whom you have revoked in earlier deliveries of these paths")
	}
	return all, nil
}

// keepFormer notes the last delivery of the journal before a new attempt replaces it.
// It also notes an unfinished upload in which the user has revoked someone.
func (s *send) keepFormer() error {
	var ending []former
	if last := s.attempt.lastHandedOff(); last != nil {
		ending = append(ending, last.former())
	}
	if !s.attempt.HandedOff && !s.revoked(s.earlier).empty() {
		ending = append(ending, s.attempt.former())
	}
	if ending == nil {
		return nil
	}
	all, err := readFormer(s.journal.dir)
	if err != nil {
		return err
	}
	for _, last := range ending {
		all = append(slices.DeleteFunc(all, func(f former) bool { return f.ID == last.ID }), last)
	}
	for len(all) > mostFormer { // the oldest that shares its size goes first
		oldest := max(slices.IndexFunc(all, func(f former) bool {
			return slices.ContainsFunc(all, func(other former) bool { return other.ID != f.ID && other.Bytes == f.Bytes })
		}), 0)
		all = slices.Delete(all, oldest, oldest+1)
	}
	return fault.Local.Wrap(s.journal.disk.WriteFile(formerFile(s.journal.dir), codec.Encode(all), 0o600))
}

// checkOthers looks whether the last scan is that of a delivery which the journal's attempt is not. It returns an
// [elsewhereError] if another journal has that, and refuses to give a package that [send.repeats] it to those who were revoked there.
func (s *send) checkOthers(ctx context.Context) error {
	scanned, bytes := listingHash(s.listing), s.source.Listing().ContentBytes()
	if s.earlierKind != "" || s.attempt != nil && s.attempt.Listing == scanned {
		return nil
	}
	journals, err := s.journalsBeside()
	if err != nil {
		return err
	}
	others, err := readFormer(s.journal.dir)
	for _, j := range journals {
		if j.key != s.key && j.Listing == scanned && !s.moved && s.Resume == (delivery.ID{}) && s.Edits == (delivery.ID{}) {
			return elsewhereError{j.key}
		} else if j.key != s.key && j.HandedOff {
			others = append(others, j.former())
		}
	}
	if err != nil || s.Again || s.tookOver {
		return err
	}
	repeatsLast := false // whose record then decides, unless an earlier one is more like the scan
	if last := s.attempt.lastHandedOff(); last != nil {
		if repeatsLast, err = s.repeats(last.former()); err != nil || last.former().Bytes == bytes {
			return err
		}
	}
	return s.refuseRevokedInAny(ctx, slices.DeleteFunc(others, func(other former) bool { return repeatsLast && other.Bytes != bytes }))
}

// checkBeforeEnded lets the journal's former deliveries decide if its last is called off.
func (s *send) checkBeforeEnded(ctx context.Context) error {
	if s.earlier == nil || s.Again || s.tookOver || !s.calledOff(ctx, s.earlier) {
		return nil
	}
	earlier, err := readFormer(s.journal.dir)
	if err != nil {
		return err
	}
	return s.refuseRevokedInAny(ctx, append(earlier, s.attempt.former()))
}

// checkOtherMembers keeps a new delivery from those who were revoked while the command's groups had other
// members, or its contacts other ids, and so it had other journals.
func (s *send) checkOtherMembers(ctx context.Context) error {
	if s.Again || s.Edits != (delivery.ID{}) || s.earlierKind != "" {
		return nil
	}
	all, _ := s.journals() // one that can't be read is most likely of other files, and must not stop every send
	if !s.Groups && !s.hadOtherIDs(all) {
		return nil
	}
	var earlier []former
	for key, a := range all {
		if a.Request == nil || !s.hasPathsOf(key, a) || !s.Groups && a.Words != s.Words {
			continue
		}
		deliveries, err := readFormer(s.Home.WorkPath(workKind, key))
		if err != nil {
			return err
		}
		earlier = append(append(earlier, deliveries...), a.former())
	}
	return s.refuseRevokedInAny(ctx, earlier)
}

// hadOtherIDs reports whether the command's words stood for other people in one of the journals of its paths.
func (s *send) hadOtherIDs(journals map[string]*attempt) bool {
	for key, a := range journals {
		if a.Words == s.Words && a.Words != (digest.Hash{}) && a.Request != nil && !a.Request.isFor(s.addressees()) && s.hasPathsOf(key, a) {
			return true
		}
	}
	return false
}
