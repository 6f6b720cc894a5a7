package sender

// This file decides which earlier version a new version builds on, and tells the user why whenever more than the
// changes must be uploaded.

import (
	"context"
	"fmt"
	"slices"

	"baton/internal/core/codec"
	"baton/internal/core/crypt"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/patch"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/home/memo"
	"baton/internal/system/progress"
)

// A patch must save one byte in leastSavedOneIn, since it depends on its base and may keep the whole base on the relays.
const leastSavedOneIn = 10

// planPatch returns the patch of the next attempt and completes s.next, or returns nil if all must be uploaded.
// whole and key are the new version's.
func (s *send) planPatch(ctx context.Context, whole geometry.Geometry, key crypt.Key) (*patching, error) {
	if len(s.pages) > 0 {
		return s.uploadAll("a browser can save only a whole version", nil)
	}
	known, base, why, err := s.findBase(ctx)
	if err != nil || why != "" {
		return s.uploadAll(why, err)
	}
	p, err := s.readForPatch(ctx, whole, key, base)
	if err != nil {
		return nil, err
	}
	stated := &statement.Patch{Whole: whole, Base: known.ID}
	if p.recipe = p.Encode(); !s.ChangesOnly {
		roots, err := progress.Await(ctx, s.Progress, func() ([]byte, error) { return s.records.Attachment(ctx, known.ID, known.Seal.LotRoots) })
		if err != nil {
			return nil, err
		}
		p.recipe = p.EncodeWithKeys(base.Geometry, base.Key)
		p.lender = codec.Encode(statement.Lender{Grant: known.Admitted.Grant, LotRoots: roots, Lots: p.BorrowedLots(base.Geometry)})
		stated.Lender, s.next.LoanSeq = statement.AttachmentHash(p.lender), known.NextSeq
	}
	stated.RecipeBytes = int64(len(p.recipe))
	if saved := whole.ContentBytes - stated.RecipeBytes - p.NewBytes; saved <= whole.ContentBytes/leastSavedOneIn || len(p.Extents) > patch.MaxExtents || stated.RecipeBytes > statement.MaxRecipeBytes {
		return s.uploadAll("the files have too little in common with delivery "+known.ID.Short(), nil)
	}
	if stated.Borrows() && dropsMost(p.Patch, base.Geometry) {
		return s.uploadAll("borrowing would keep all of delivery "+known.ID.Short()+" on the relays, though most of it is cut or changed", nil)
	}
	s.next.Version.Patch = stated
	return p, nil
}

// dropsMost reports whether p needs less than half of its base's contents. Relays delete a delivery only as a whole.
func dropsMost(p *patch.Patch, base geometry.Geometry) bool {
	var needed int64
	for index := range p.Map(true).Pieces(base) {
		needed += int64(base.Span(index).Length)
	}
	return needed < base.ContentBytes/2
}

func (s *send) uploadAll(why string, err error) (*patching, error) {
	if err == nil {
		s.Progress.Warn(why + ", so everything is uploaded")
	}
	return nil, err
}

// findBase returns the version to compare with, or why there is none. With [Options.ChangesOnly] the base is the
// replaced version. Otherwise it is the latest version that was uploaded whole, so that a patch never needs more
// than one other delivery.
func (s *send) findBase(ctx context.Context) (known *record.Record, base patch.Base, why string, err error) {
	replaced, err := s.editor().own(ctx, s.Replaces)
	if known = replaced; err == nil && !s.ChangesOnly && replaced.Borrows() {
		known, err = s.editor().own(ctx, replaced.Patch().Base)
	}
	if err != nil {
		return nil, base, "", err
	}
	if why := s.cantBorrow(known, replaced); why != "" && !s.ChangesOnly {
		return nil, base, "delivery " + known.ID.Short() + " " + why, nil
	}
	kept, err := memo.Open(s.Home, known.ID)
	base = patch.Base{Geometry: known.Whole(), Key: crypt.PackageKey(s.Home.Key, known.Admitted.Salt), Index: kept.Index()}
	if err != nil || !base.Index.Fits(base.Geometry) {
		return nil, base, "delivery " + known.ID.Short() + " was sent from another home, or by an earlier release of baton", err
	}
	if !s.ChangesOnly {
		err = s.leaveShortStripes(ctx, known, base)
	}
	return known, base, "", err
}

// cantBorrow returns why the new version must take nothing from lender, or "".
func (s *send) cantBorrow(lender, replaced *record.Record) string {
	switch {
	case s.badLoans >= mostBadLoans:
		return "can't be relied on"
	case lender.Release != nil || lender.Ended() && replaced.Ended():
		return "is no longer kept by the relays (see --changes-only)"
	case lender.Patch() != nil:
		return "carries only changes"
	case lender.Admitted.Format == statement.Format1:
		return "is of format 1"
	case lender.Admitted.Copies < s.Copies:
		return fmt.Sprintf("has fewer copies than the %d that you ask for", s.Copies)
	case lender.Holders.Key() != s.Holders.Key():
		return "is held on other relays than you now ask for"
	}
	return ""
}

// leaveShortStripes removes from base's index the pieces of each stripe that has lost more lots than parity can
// replace, so that the patch does not borrow them. Once an attempt has waited in vain for its lender, it removes
// every stripe in which any lot lacks a copy.
func (s *send) leaveShortStripes(ctx context.Context, lender *record.Record, base patch.Base) error {
	s.Progress.Phase("asking the holders of the earlier version", 0)
	count, err := s.custodyOf(ctx, lender, delivery.LotSet{})
	if err != nil {
		return err
	}
	held, g, left := count.Report(), base.Geometry, 0
	for stripe := range g.Stripes() {
		copies := held.Copies[g.Lot(stripe, 0):][:g.Width()]
		if readable := slices.DeleteFunc(slices.Clone(copies), func(n int) bool { return n == 0 }); len(readable) >= g.Data && (s.badLoans == 0 || slices.Min(copies) >= held.Wanted) {
			continue
		}
		for index := g.FirstRow(stripe) * g.Data; index < g.FirstRow(stripe+1)*g.Data; index++ {
			base.Index.Set(index, patch.Print{})
		}
		left++
	}
	if left > 0 {
		s.Progress.Warn(fmt.Sprintf("%d of the %d sections of delivery %s lack copies just now; what they hold is uploaded again", left, g.Stripes(), lender.ID.Short()))
	}
	return nil
}

// hasSigned reports whether someone's receipt for known counts.
func hasSigned(known *record.Record, who identity.ID) bool {
	return slices.ContainsFunc(known.Lines(who), func(line record.Recipient) bool { return line.State == record.Complete && !line.Revoked })
}

// signersAmong takes out of a's teams the members who have not signed for known, unless that leaves a team empty.
func (a Addressees) signersAmong(known *record.Record) Addressees {
	a.Teams = slices.Clone(a.Teams)
	for i, team := range a.Teams {
		if signers := slices.DeleteFunc(slices.Clone(team.Members), func(id identity.ID) bool { return !hasSigned(known, id) }); len(signers) > 0 {
			a.Teams[i].Members = signers
		}
	}
	return a
}

// checkSigned refuses to send only the changes since base to anyone who has not signed for base.
func (e Editor) checkSigned(base *record.Record, to Addressees) error {
	unsigned := Addressees{Links: to.Links}
	for _, p := range to.people() {
		if !hasSigned(base, p.id) {
			unsigned.add(p)
		}
	}
	if unsigned.empty() {
		return nil
	}
	return fault.WithHint(fault.Usage.Errorf("the changes alone are only for those who have signed for delivery %s, and these have not: %s", base.ID.Short(), unsigned.describe(e.Home)),
		"leave them out, or send a version without --changes-only")
}

// checkNewcomers returns why a patch can't be for some more recipients, or nil.
func (e Editor) checkNewcomers(ctx context.Context, known *record.Record, to Addressees) error {
	if !known.ChangesOnly() {
		return nil
	}
	base, err := progress.Await(ctx, e.Progress, func() (*record.Record, error) { return e.Records.Read(ctx, known.Patch().Base) })
	if err != nil {
		return fmt.Errorf("delivery %s is only for those who have signed for %s: %w", known.ID.Short(), known.Patch().Base.Short(), err)
	}
	return e.checkSigned(base, to.missing(known, true))
}
