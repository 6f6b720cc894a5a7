package web

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"baton"
	"baton/internal/cli/units"
	"baton/internal/core/fault"
)

// This file handles the edited form of a send that did not finish. Either the upload continues, or the user is asked
// before it is discarded.

// A needsNewUpload refuses a form until the user agrees to cancel the delivery that it edits.
type needsNewUpload struct{ error }

func (e needsNewUpload) Unwrap() error { return e.error }

// upload returns the record of a row's delivery, if there is one. live reports that the delivery has not ended.
func (s *server) upload(ctx context.Context, t transfer) (status baton.Status, live bool, _ error) {
	if t.Delivery == "" {
		return status, false, nil
	}
	status, err := query(ctx, func(ctx context.Context) (baton.Status, error) { return s.client().Status(ctx, t.Delivery) })
	if errors.Is(err, baton.ErrNotFound) {
		return status, false, nil
	}
	return status, err == nil && !status.Cancelled && !status.Released && !status.OnlyLent, err
}

// resend queues j, the job from the edited form of an earlier send.
func (s *server) resend(ctx context.Context, f sendForm, j job, row transferView) (transferView, error) {
	old, err := s.transfers.atRest(f.Replaces)
	if err != nil {
		return row, err
	} else if old.Job.Send == nil {
		return row, errGone
	}
	status, live, err := s.upload(ctx, old)
	if err != nil {
		return row, err
	} else if !live {
		return s.transfers.add(j, row, f.Replaces)
	}
	changes := amendment{old.Job.Send.planIn(status), j.Send.plan()}
	if f.Was != nil {
		changes.from = *f.Was
	}
	if err := changes.checkComebacks(f.To, status); err != nil {
		return row, err
	}
	obstacle := old.obstacle(j)
	if obstacle == "" {
		obstacle = changes.obstacle(old.Job.Send, status)
	}
	switch {
	case obstacle == "":
		if _, err := observed(ctx, nil, func(ctx context.Context) (baton.Status, error) { return changes.apply(ctx, s.client(), status) }); err != nil {
			return row, err
		}
		return s.transfers.goOn(f.Replaces, j, changes, row)
	case !f.Discard:
		return row, needsNewUpload{fault.WithHint(fault.Usage.Errorf("this needs a new upload: %s", obstacle), old.loss(status))}
	}
	if _, err := observed(ctx, nil, func(ctx context.Context) (none struct{}, _ error) {
		return none, s.client().CheckSend(ctx, j.sendOptions())
	}); err != nil {
		return row, keptUpload(err)
	}
	if _, err := observed(ctx, nil, func(ctx context.Context) (baton.Status, error) { return s.client().Cancel(ctx, old.Delivery) }); err != nil {
		return row, err
	}
	return s.transfers.add(j, row, f.Replaces)
}

// keptUpload is the error for a form whose new send can't begin. It says that the stopped upload was not cancelled.
func keptUpload(err error) error {
	hint := "Change the form, and send it again."
	if errors.As(err, new(*baton.RevokedError)) {
		hint = "Leave them out, or tick Make a new delivery."
	}
	return fault.WithHint(fault.ClassOf(err).Errorf("the stopped upload is kept, since the new one can't begin: %s", err), hint)
}

// obstacle returns the reason, apart from their plans, why j can't continue t's upload, or "" if there is none.
func (t *transfer) obstacle(j job) string {
	old, now := t.Job.Send, j.Send
	switch {
	case t.Problem != nil && t.Problem.Remedy == restart:
		return "the stopped one can't go on"
	case !slices.Equal(t.Job.paths(), j.paths()) || old.Name != now.Name || !slices.Equal(old.Exclude, now.Exclude) || old.Symlinks != now.Symlinks:
		return "you have chosen other files"
	case old.Title != now.Title || old.Note != now.Note:
		return "the title and the note are uploaded with the files"
	case old.ChangesOnly != now.ChangesOnly:
		return "you have changed whether only the changes are sent"
	case old.Copies != now.Copies:
		return "a delivery keeps its number of copies"
	case old.Urgent != now.Urgent:
		return "a delivery is urgent, or not, from its start"
	case now.Again:
		return "you have ticked Make a new delivery"
	}
	return ""
}

// loss describes what cancelling t's delivery would throw away.
func (t *transfer) loss(status baton.Status) string {
	const otherwise = " To keep it too, use New delivery instead."
	switch {
	case !status.HandedOff.IsZero():
		return "The earlier delivery is handed off. It would be cancelled, and its recipients could no longer fetch it." + otherwise
	case t.Total > 0:
		return fmt.Sprintf("The stopped upload would be cancelled, with the %s of %s that it has done.%s", units.Size(t.Done), units.Size(t.Total), otherwise)
	}
	return "The stopped upload would be cancelled, with all that it has done." + otherwise
}

// goOn resumes a send whose delivery has been amended to match j.
func (ts *transfers) goOn(number int, j job, changes amendment, row transferView) (resumed transferView, err error) {
	err = ts.update(func() (*transfer, error) {
		t, err := ts.edited(number)
		if err != nil {
			return nil, err
		}
		first := *t.Job.Send // a copy, since other goroutines may be reading the original
		first.AmendedBefore = t.owesEdits()
		first.Amended, first.Called, first.Unnamed, first.Portable = t.Delivery, j.Send.Called, nil, j.Send.Portable
		first.Added = housesOf(append(without(first.Added.namings(), append(changes.dropped(), changes.added()...)), changes.added()...))
		first.Approved, first.OpenFiles = j.Send.Approved, j.Send.OpenFiles
		first.LinkTerms = j.Send.LinkTerms // they differ only if the first request has no links
		t.Job.Send, t.Job.Limit = &first, j.Limit
		t.To, t.Named, t.Links, t.Holders = row.To, row.Named, row.Links, row.Holders
		t.resume()
		resumed = t.view()
		return t, nil
	})
	return resumed, err
}

// atRest returns a copy of the transfer that a form edits.
func (ts *transfers) atRest(number int) (transfer, error) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t, err := ts.edited(number)
	if err != nil {
		return transfer{}, err
	}
	return *t, nil
}
