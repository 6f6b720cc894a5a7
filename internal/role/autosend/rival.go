package autosend

// The record lets two corrections of one version both be handed off. This file keeps autosend's from being the
// second, or from overtaking one that a person is uploading.

import (
	"context"
	"errors"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/record"
)

// errRival stops a handoff, so that the card is judged anew.
var errRival = errors.New("another correction has come during the upload")

// checkRivals holds a correction that has a rival, and has job look for new ones just before its handoff.
func (t *try) checkRivals(ctx context.Context, job *Job) error {
	if job.Replaces == (delivery.ID{}) {
		return nil
	}
	var harmless []delivery.ID // autosend's own uploads, and what a person has consented to
	own := func(_ string, n cardNote) { harmless = append(harmless, n.Tried...) }
	own(t.path, t.note)
	t.former(own)
	rivals, err := t.rivals(ctx, job.Replaces, harmless)
	if err != nil {
		return err
	}
	for _, id := range rivals {
		if err := t.unlessAllowed(Rival, "its correction would go out beside delivery "+id.Short()+", which is another correction of it"); err != nil {
			return err
		}
		harmless = append(harmless, id)
	}
	job.Approve = func(ctx context.Context) error {
		own(t.path, t.note) // the send may have begun another
		rivals, err := t.rivals(ctx, job.Replaces, harmless)
		if err == nil && len(rivals) > 0 {
			return errRival
		}
		return err
	}
	return nil
}

// rivals returns the versions that a correction of id would pass over: the one that has replaced id, and those
// that are newer than id or were handed off beside it, unless they are cancelled.
func (t *try) rivals(ctx context.Context, id delivery.ID, except []delivery.ID) (found []delivery.ID, _ error) {
	base, err := t.user.Read(ctx, id, "")
	if err != nil {
		return nil, err
	}
	all, err := t.user.Editor().Series(ctx, base)
	for _, other := range all {
		passed := other.Number() > base.Number() || other.Number() == base.Number() && other.Certificate != nil
		if (other.ID == base.ReplacedBy || passed && other.State != record.Cancelled) && other.ID != id && !slices.Contains(except, other.ID) {
			found = append(found, other.ID)
		}
	}
	return found, err
}

// unlessOvertaken returns the record of the begun upload, or cancels it if it corrects a version that is replaced by now.
func (t *try) unlessOvertaken(ctx context.Context, unfinished *record.Record) (*record.Record, error) {
	if unfinished.State != record.Uploading || t.note.Begun.Replaces == (delivery.ID{}) {
		return unfinished, nil
	}
	base, err := t.user.Read(ctx, t.note.Begun.Replaces, "")
	if err != nil || !base.Replaced() {
		return unfinished, err
	}
	return nil, t.cancelBegun(ctx)
}
