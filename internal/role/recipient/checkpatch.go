package recipient

import (
	"context"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/patch"
	"baton/internal/engine/download"
	"baton/internal/engine/machine"
	"baton/internal/files/dest"
	"baton/internal/system/progress"
)

// A patchInspection is the errand of [Check] for a patch. It fetches at most the recipe.
type patchInspection struct {
	*inspection
	recipe *recipeReader
}

func (c *patchInspection) step(ctx context.Context, job machine.Job) (machine.Event, error) {
	if _, first := job.(download.Prepare); first {
		if _, err := c.inspection.step(ctx, job); err != nil {
			return nil, err
		}
		c.recipe = newRecipeReader(c.pkg)
		return download.Plan{Fetch: c.recipe.lacking()}, nil
	}
	p, err := c.recipe.open()
	if err == nil {
		err = checkBlocks(ctx, p, c.pkg.listing, c.view, c.Progress)
	}
	if err != nil {
		return nil, err
	}
	return c.inspection.step(ctx, job)
}

func (c *patchInspection) store(ctx context.Context, index int, sealed []byte) (bool, error) {
	plain, off, err := c.pkg.open(ctx, index, sealed)
	if err == nil {
		c.recipe.store(plain, off)
	}
	return false, err
}

// checkBlocks names the files in view that are not the version's.
func checkBlocks(ctx context.Context, p *patch.Patch, l *listing.Listing, view *dest.View, tracker *progress.Tracker) error {
	tracker.Phase("checking", p.Bytes())
	wrong, err := findWrong(ctx, p, len(l.Entries), view, func(int) bool { return true }, false, tracker.Advance)
	var differences []dest.Difference
	for i := range wrong {
		if first, _ := p.Of(i); wrong[i].Load() {
			differences = append(differences, dest.Difference{p.Block(first).Range})
		}
	}
	if len(differences) > 0 {
		return fault.Integrity.Wrap(view.Conflicts(differences))
	}
	return err
}

// checkPatch is the part of [VerifyFiles] that only a patch needs. It leaves p with the
// contents that the patch carries, whose root then vouches for the recipe.
func checkPatch(ctx context.Context, p *knownPackage, recipe []byte, view *dest.View, tracker *progress.Tracker) error {
	if !p.listing.IsPatch() {
		return nil
	}
	opened, err := openRecipe(p, recipe)
	if err != nil {
		return err
	}
	p.files = opened.Carried(view)
	return checkBlocks(ctx, opened, p.listing, view, tracker)
}
