package sender

// This file answers questions about the deliveries that the home has begun, from what it keeps of them.

import (
	"context"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/opening"
	"baton/internal/core/record"
	"baton/internal/files/endpoint"
	"baton/internal/home"
	"baton/internal/home/memo"
	"baton/internal/home/note"
	"baton/internal/system/progress"
)

// GaveWay reports whether a send has cancelled an upload of its own, as opposed to the user.
func GaveWay(h *home.Home, id delivery.ID) (bool, error) {
	all, err := (&Options{Home: h}).readIndex()
	for _, a := range all.attempts {
		if a.id() == id {
			return a.GaveWay, nil
		}
	}
	return false, err
}

// Patterns returns those with which a delivery was sent, so that they hold for a package of any name. It also
// reports whether the delivery had patterns that the home has not kept.
func Patterns(h *home.Home, id delivery.ID) (patterns []string, lost bool, _ error) {
	then, _ := note.Read[excluded](h, memo.Kind, id.String(), excludedFile) // a send without patterns has no note
	choice, err := choiceOf(h, id)
	return then.fromTheTop(stringsOf(then.Patterns)), then.lacks(choice), err
}

// ErrNoIndex means that the home has not kept what [HasBytes] compares with.
var ErrNoIndex = fault.Local.Errorf("this home has no fingerprints of the delivery")

// HasBytes reports whether contents, which must be of the right size, are those of a delivery that the home has sent.
// It stops at the first piece that differs.
func HasBytes(ctx context.Context, h *home.Home, sent *record.Record, contents endpoint.Reader, tracker *progress.Tracker) (bool, error) {
	kept, err := memo.Open(h, sent.ID)
	if err != nil {
		return false, err
	}
	index, g := kept.Index(), sent.Whole()
	if !index.Fits(g) {
		return false, ErrNoIndex
	}
	tracker.Phase(comparingPhase, g.ContentBytes)
	room := make([]byte, g.PieceBytes)
	for piece := g.ListingPieces(); piece < g.Pieces(); piece++ {
		span := g.Span(piece)
		plain := room[:span.Length]
		if ctx.Err() != nil {
			return false, context.Cause(ctx)
		} else if err := contents.ReadAt(plain, span.Offset); err != nil || opening.PieceSum(plain) != index.At(piece).Sum {
			return false, err
		}
		tracker.Advance(int64(span.Length))
	}
	return true, nil
}
