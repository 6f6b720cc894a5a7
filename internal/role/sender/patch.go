package sender

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/dustin/go-humanize"

	"baton/internal/core/codec"
	"baton/internal/core/crypt"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/listing"
	"baton/internal/core/patch"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/home"
	"baton/internal/home/memo"
	"baton/internal/system/buffer"
	"baton/internal/system/progress"
)

// chunksAtOnce are read as one row: see [reader].
const chunksAtOnce = 64

// chunks holds what is read of a new version.
var chunks = buffer.NewPool(160 << 20)

// A patching is what a send has at hand of an attempt that is a patch.
type patching struct {
	*patch.Patch
	listing []byte // encoded, with its pointer to the recipe
	loans   []byte // the attachment
	lenders []statement.Lender
	// unseen are each lender's lots that no count has found with all their copies since the loan.
	unseen []delivery.LotSet
}

// keysKey returns the key under which the patch with this salt has the keys of the pieces that it borrows.
func keysKey(h *home.Home, salt digest.Hash) crypt.Key {
	return crypt.Key(h.Key.Derive("borrowed keys", salt[:]))
}

// carried returns the listing and the contents that the attempt's pieces hold, and the size of those.
func (s *send) carried() (encoded []byte, _ contents, size int64) {
	if s.patch == nil {
		return s.listing, s.source, s.source.Listing().ContentBytes()
	}
	return s.patch.listing, s.patch.Carried(s.source), s.patch.CarriedBytes()
}

// planEdition works out what a new attempt need not upload, and sets s.patch if there is any such thing.
func (s *send) planEdition(ctx context.Context, salt digest.Hash) (*edition, error) {
	if s.patch = nil; !s.replaces() {
		return nil, nil //nolint:nilnil // a first version has none
	}
	earlier, err := s.predecessor(ctx)
	if err != nil {
		return nil, err
	}
	e := &edition{Version: statement.Version{Earlier: []delivery.ID{earlier.ID}}}
	if before := earlier.Version; before != nil {
		e.Version.Earlier = append(e.Version.Earlier, before.Earlier[:min(len(before.Earlier), statement.MaxEarlier-1)]...)
	}
	records, lenders, err := s.findLenders(ctx, earlier)
	if err != nil || len(lenders) == 0 {
		return e, err
	}
	plan, err := s.readForPatch(ctx, lenders, keysKey(s.Home, salt))
	if err != nil {
		return nil, err
	}
	if plan.Withheld > 0 {
		s.Progress.Warn(humanize.Bytes(uint64(plan.Withheld)) + " that have not changed are uploaded again: they are stored together with bytes that this version lacks, and the earlier one does not name all of its recipients")
	}
	if plan.Patch == nil {
		s.Progress.Warn("too little can be taken from delivery " + earlier.ID.Short() + ", so everything is uploaded")
		return e, nil
	}
	var loans []statement.Lender
	for _, loan := range plan.Loans {
		known := records[loan.Lender]
		e.LoanSeqs, loans = append(e.LoanSeqs, known.NextSeq), append(loans, statement.Lender{
			Grant: known.Admitted.Grant, LotRoots: digest.Join(lenders[loan.Lender].LotRoots), Holders: known.Holders, Lots: loan.Lots, Partly: loan.Partly,
		})
	}
	attachment := codec.Encode(loans)
	if len(attachment) > record.MaxAttachmentBytes {
		s.Progress.Warn("the earlier versions are too large to borrow from, so everything is uploaded")
		return e, nil
	}
	e.Version.Bytes, e.Version.Lenders, e.Version.Loans = plan.Bytes(), plan.Lenders, statement.AttachmentHash(attachment)
	return e, s.usePatch(plan.Patch, *s.source.Listing(), attachment)
}

func (s *send) usePatch(p *patch.Patch, files listing.Listing, loans []byte) error {
	lenders, err := codec.Decode[[]statement.Lender](loans)
	files.Recipe = patch.Pointer(p.Encoded)
	s.patch = &patching{Patch: p, listing: files.Encode(), loans: loans, lenders: lenders}
	for _, lender := range lenders {
		s.patch.unseen = append(s.patch.unseen, lender.Lots)
	}
	return err
}

// findLenders returns the earlier version and its own lenders, as far as the rules let the send borrow from them. It says why not.
func (s *send) findLenders(ctx context.Context, earlier *record.Record) (records []*record.Record, lenders []patch.Lender, _ error) {
	if earlier.Ended() {
		s.Progress.Warn(fmt.Sprintf("delivery %s is %s, and the relays no longer keep it for you; everything is uploaded", earlier.ID.Short(), earlier.State))
		return nil, nil, nil
	}
	s.Progress.Phase("asking the holders of the earlier version", 0)
	ids := append(slices.Clone(earlier.Lenders()), earlier.ID) // the oldest first, which has most
	for _, id := range ids[:min(len(ids), statement.MaxLenders)] {
		known, err := s.editor().own(ctx, id)
		if err != nil {
			return nil, nil, err
		}
		index, _ := os.ReadFile(indexFile(s.Home, id))
		if why := s.cantBorrow(known, index); why != "" {
			s.Progress.Warn(fmt.Sprintf("delivery %s %s, so nothing is taken from it and more is uploaded", id.Short(), why))
			continue
		}
		lender, err := s.lender(ctx, known, index)
		if err != nil {
			return nil, nil, err
		}
		records, lenders = append(records, known), append(lenders, lender)
	}
	return records, lenders, nil
}

// cantBorrow returns why the send must take nothing from known, or "".
func (s *send) cantBorrow(known *record.Record, index []byte) string {
	switch {
	case known.Release != nil || s.unlent[known.ID]:
		return "is being deleted"
	case len(index) == 0 || known.Admitted.Format == statement.Format1:
		return "was sent from another home or by an earlier version of baton"
	case known.Admitted.Copies < s.Copies:
		return fmt.Sprintf("has fewer copies than the %d that you ask for", s.Copies)
	case !allowsAll(s.Holders, known.Holders):
		return "may be held on relays that you now rule out"
	}
	return ""
}

func (s *send) lender(ctx context.Context, known *record.Record, index []byte) (patch.Lender, error) {
	a := known.Admitted
	l := patch.Lender{ID: a.ID, Geometry: a.Geometry, Key: crypt.PackageKey(s.Home.Key, a.Salt), Index: index, NamesAll: !known.Ended() && s.addressees().allNamedIn(known)}
	joined, err := progress.Await(ctx, s.Progress, func() ([]byte, error) { return s.records.Attachment(ctx, a.ID, known.Seal.LotRoots) })
	if err == nil {
		l.LotRoots, err = record.OpenLotRoots(a, known.Seal.Root, joined)
	}
	if err != nil {
		return l, err
	}
	copies, err := s.copiesOf(ctx, a.ID)
	l.Sound = lotsWith(copies, s.Copies)
	if short := a.Geometry.Lots() - l.Sound.Len(); short > 0 && err == nil {
		s.Progress.Warn(fmt.Sprintf("%d of the %d parts of delivery %s lack a copy just now; what they hold is uploaded again", short, a.Geometry.Lots(), a.ID.Short()))
	}
	return l, err
}

// readForPatch reads the source once.
func (s *send) readForPatch(ctx context.Context, lenders []patch.Lender, key crypt.Key) (patch.Plan, error) {
	planner := patch.NewPlanner(patch.NewTagger(s.Home.Key), s.source.Listing(), lenders)
	if planner == nil {
		return patch.Plan{}, nil
	}
	s.Progress.Phase("finding what has changed", s.source.Listing().ContentBytes())
	err := s.readEach(ctx, planner.Chunks(), planner.Chunk, func(n int, data []byte) error {
		planner.See(n, data)
		return nil
	})
	if err != nil {
		return patch.Plan{}, err
	}
	return planner.Plan(key)
}

// readEach reads count ranges of the source in order, and works on them side by side. Each comes with its share of the progress.
func (s *send) readEach(ctx context.Context, count int, nth func(n int) (listing.Range, int64), use func(n int, data []byte) error) (err error) {
	var turns reader
	for first := 0; first < count && err == nil; first += chunksAtOnce {
		err = turns.row(min(chunksAtOnce, count-first), func(i int, hasRead func()) error {
			r, share := nth(first + i)
			data, err := chunks.Get(ctx, int(r.Length+1<<20-1)&^(1<<20-1)) // the pool reuses only equal sizes
			if err != nil {
				return err
			}
			defer chunks.Put(data)
			data = data[:r.Length]
			if err := errors.Join(context.Cause(ctx), s.source.ReadAt(data, r.Off)); err != nil {
				return err
			}
			hasRead()
			defer s.Progress.Advance(share)
			return use(first+i, data)
		})
	}
	return err
}

// compareBlocks returns errChanged unless the source is the version that the patch describes. The
// journal's rows don't show that, since they have only what is new.
func (s *send) compareBlocks(ctx context.Context) error {
	if s.patch == nil {
		return nil
	}
	s.Progress.Phase(comparingPhase, s.patch.Bytes())
	nth := func(n int) (listing.Range, int64) { return s.patch.Block(n).Range, s.patch.Block(n).Length }
	return s.readEach(ctx, s.patch.Count(), nth, func(n int, data []byte) error {
		if !s.patch.Holds(n, data) {
			return errChanged
		}
		return nil
	})
}

// keepPatch stores what a rerun of the new attempt needs, and a proof with files.
func (s *send) keepPatch() error {
	if s.patch == nil {
		return nil
	}
	m, err := memo.Open(s.Home, s.attempt.id())
	if err != nil {
		return err
	}
	return errors.Join(m.KeepRecipe(s.patch.Encoded), m.KeepLoans(s.patch.loans))
}

// resumePatch sets s.patch to the attempt's, whose listing the send has adopted. It returns
// errChanged if the source is no longer that version, or the home has lost the recipe.
func (s *send) resumePatch(ctx context.Context) error {
	if s.patch = nil; !s.attempt.isPatch() {
		return nil
	}
	files, err := listing.Decode(s.listing)
	if err != nil {
		return err
	}
	kept := memo.Peek(s.Home, s.attempt.id())
	p, _ := kept.Patch(files)
	if p == nil || s.usePatch(p, *files, kept.Loans()) != nil {
		return errChanged
	} else if s.untouched() {
		return nil
	}
	return s.compareBlocks(ctx)
}

func (a *attempt) isPatch() bool { return len(a.lenders()) > 0 }

func (a *attempt) lenders() []delivery.ID {
	if a.Edition == nil {
		return nil
	}
	return a.Edition.Version.Lenders
}
