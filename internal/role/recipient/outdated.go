package recipient

import (
	"context"
	"slices"

	"baton/internal/core/merkle"
	"baton/internal/core/patch"
	"baton/internal/engine/download"
	"baton/internal/files/dest"
	"baton/internal/system/buffer"
)

// planOutdated revises a reception's first plan. A large file that has changed and can't be cloned must be copied anyway.
// So it is not checked in place, but assembled, which checks each piece on its way and reads the old file only once.
func (r *reception) planOutdated(ctx context.Context, plan download.Plan) (_ download.Plan, err error) {
	outdated := r.findOutdated(ctx)
	if len(outdated) == 0 {
		return plan, nil
	}
	if r.dest.Existing() {
		if plan, err = r.replace(ctx, nil); err != nil {
			return plan, err
		}
	}
	for _, wrong := range outdated {
		r.dest.Outdate(wrong)
	}
	r.outdated = true
	plan.Fetch = setOf(filter(r.pkg.wanted(), func(index int) bool { return !r.filling.kept(index) }))
	return plan, nil
}

// findOutdated returns one wrong piece for each such file, by entry. It reads only pieces in which the patch has new bytes.
func (r *reception) findOutdated(ctx context.Context) map[int]dest.Range {
	if r.recipe == nil {
		return nil
	}
	outdated, sealed := map[int]dest.Range{}, buffer.New(r.geometry.SealedBytes())
	isNew := func(part patch.Part) bool { return !part.Shared }
	for index := range r.pkg.wanted() {
		piece := rangeOf(r.geometry, index)
		entry, may := r.dest.MayOutdate(piece)
		if _, known := outdated[entry]; known || !may || !slices.ContainsFunc(slices.Collect(r.recipe.Parts(piece)), isNew) {
			continue
		}
		r.Progress.Advance(0)
		switch {
		case ctx.Err() != nil || r.pkg.seal(ctx, index, sealed, nil) != nil: // the check in place deals with a failed read
			return nil
		case merkle.Piece(sealed) == r.recipe.Hash(index):
		case len(outdated) == 0 && r.dest.CanClone(entry):
			return nil
		default:
			outdated[entry] = piece
		}
	}
	return outdated
}
