package sender

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/record"
	"baton/internal/core/statement"
)

// checkResumedSource makes sure that the source is still that of a delivery which was found finished without a look at it.
func (s *send) checkResumedSource(ctx context.Context, id delivery.ID) error {
	other := fault.Local.Errorf("delivery %s is handed off, but the source is not known to be what it was then", id.Short())
	if s.attempt == nil || s.attempt.id() != id {
		return other
	}
	if err := s.scan(ctx, s.Progress.Warn); err != nil {
		return err
	}
	if same, err := s.adoptListing(); !same {
		return cmp.Or(err, other)
	}
	e, err := s.newEncoder()
	if err == nil {
		err = s.matchBytes(func() error { return s.compare(ctx, e, s.earlier) })
	}
	if errors.Is(err, errChanged) {
		return other
	}
	return err
}

// checkResumedPaths refuses to report a delivery of other paths as the handoff of these.
func (s *send) checkResumedPaths(id delivery.ID) error {
	if s.Edits == id || s.attempt != nil && s.attempt.id() == id || !s.pathsExist() {
		return nil
	}
	dir, a, _ := s.findJournal(id) // without it, takesOtherFiles decides
	if a == nil || a.RealKey == "" || a.Request == nil || s.hasPathsOf(filepath.Base(dir), a) {
		return nil
	}
	return errResumesOther(id, "is of other paths")
}

// checkResumedTerms refuses terms that this command can't apply, and that a live delivery, whose attempt may be nil,
// neither has nor was last sent with.
func (s *send) checkResumedTerms(known *record.Record, a *attempt) error {
	if checkLive(known) != nil || known.Admitted.Format == statement.Format1 {
		return nil
	}
	last := s.formerOf(known.ID).Asked
	if a != nil {
		last = a.former().Asked
	}
	last = cmp.Or(last, &term{known.Admitted.Expires, known.Admitted.Keep})
	if (s.Expires == known.Expires || s.Expires == last.Expires) && (s.Keep == known.Keep || s.Keep == last.Keep) {
		return nil
	}
	err := fault.Usage.Errorf("delivery %s, which was to be resumed, has other terms, and this send can no longer change them", known.ID.Short())
	return fault.WithHint(err, "change them with `baton expire`")
}

func errResumesOther(id delivery.ID, how string) error {
	return fault.WithHint(fault.Usage.Errorf("delivery %s, which was to be resumed, %s", id.Short(), how), "send without resuming it")
}

// pathsExist is false if nothing shows where one of the command's paths leads.
func (o *Options) pathsExist() bool {
	paths := o.Parts
	if len(paths) == 0 {
		paths = []string{o.Path}
	}
	return !slices.ContainsFunc(paths, func(path string) bool {
		_, err := os.Stat(path)
		return err != nil
	})
}

// choice stands for the options that say what a send takes of its paths.
func (o *Options) choice() digest.Hash {
	return digest.Sum("send's choice", fmt.Appendf(nil, "%v %q", o.Links, slices.Compact(slices.Sorted(slices.Values(o.Exclude)))))
}

// takesOtherFiles compares the source with the listing of a finished delivery, if that was made with
// another [Options.choice], or if no journal says that it was made of these paths.
func (s *send) takesOtherFiles(ctx context.Context, id delivery.ID) (bool, error) {
	a := s.attempt
	if a == nil || a.id() != id {
		_, a, _ = s.findJournal(id) // without it, the listing decides
	}
	if a != nil && (a.Choice == digest.Hash{} || a.Choice == s.choice()) || a == nil && (!s.pathsExist() || s.hasHad(id)) {
		return false, nil
	}
	encoded, err := s.readListing(id)
	if encoded == nil {
		return a != nil, err
	}
	then, err := listing.Decode(encoded)
	if err != nil {
		return false, err
	}
	found, err := s.Scan(ctx, func(string) {})
	if err != nil {
		return false, err
	}
	defer found.Close()
	now := *found.Listing()
	now.Title, now.Note = then.Title, then.Note
	return !then.SameFiles(&now) || a == nil && !slices.Equal(then.Entries, now.Entries), nil // only times tell the paths apart
}

// hasHad reports whether id was made by this command, before a newer delivery replaced it in the journal.
func (s *send) hasHad(id delivery.ID) bool {
	f := s.formerOf(id)
	return f.ID == id && (f.Choice == digest.Hash{} || f.Choice == s.choice())
}

// formerOf returns what the journal remembers of id, if anything.
func (s *send) formerOf(id delivery.ID) former {
	all, _ := readFormer(s.journal.dir) // without it, the record and the listing decide
	if at := slices.IndexFunc(all, func(f former) bool { return f.ID == id }); at >= 0 {
		return all[at]
	}
	return former{}
}
