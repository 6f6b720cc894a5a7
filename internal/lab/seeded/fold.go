package seeded

import (
	"slices"

	"baton/internal/engine/build"
	"baton/internal/engine/frame"
	"baton/internal/engine/rebuild"
	"baton/internal/lab/seeded/world"
)

// A sum is what has gone into a rebuild.
type sum struct {
	columns []int
	tainted bool
}

// sums has those of one node.
type sums map[*rebuild.Recipe]*sum

// fold is the end of a [rebuild.Fold]. The sums are sound only once each input has gone
// in, sound and once. has says which pieces the node has with no buffer.
func (all sums) fold(n *world.Node, job rebuild.Fold, has func(frame.Piece) bool) rebuild.Folded {
	recipe, folded := job.Recipe, rebuild.Folded{Row: job.Row}
	bytes := recipe.Geometry.SealedBytes()
	if job.First {
		all[recipe] = &sum{}
	}
	s := all[recipe]
	for _, part := range job.Parts {
		piece := recipe.Piece(part.Column)
		sound := part.Buffer == 0 && has(piece) || part.Buffer != 0 && n.Buffer(part.Buffer).Verify(piece, bytes)
		if part.Buffer == 0 && !sound || part.Hash != nil && (!sound || *part.Hash != hashOf(piece)) {
			folded.False = append(folded.False, part.Column)
			continue
		}
		s.tainted = s.tainted || !sound || slices.Contains(s.columns, part.Column) || !slices.Contains(recipe.Inputs, part.Column)
		s.columns = append(s.columns, part.Column)
	}
	whole := len(s.columns) == recipe.Geometry.Data
	for i, column := range recipe.Wanted {
		n.Buffer(job.Sums[i]).Fill(recipe.Piece(column), bytes, whole && !s.tainted)
	}
	return folded
}

// checkBuilt is the end of a [build.Check]. A liar passes its own check, and then spoils the pieces.
func (r *Relay) checkBuilt(job build.Check) build.Checked {
	checked, bytes := build.Checked{First: job.Pieces[0].Buffer}, job.Delivery.Geometry.SealedBytes()
	for _, made := range job.Pieces {
		buffer := r.Buffer(made.Buffer)
		checked.False = checked.False || !buffer.Verify(made.Piece, bytes) || made.Signature != signatureOn(hashOf(made.Piece))
		if r.Lie == Corrupts || r.Lie == Spoils {
			buffer.Fill(made.Piece, bytes, false)
		}
	}
	return checked
}
