package account

import (
	"context"
	"fmt"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
)

// Terms say when a delivery's data is deleted. One that is left out stays as it is.
type Terms struct {
	Expires   *time.Duration // from now; 0 is never
	ExpiresAt time.Time      // in place of Expires
	Keep      *time.Duration // from the last receipt
}

// SetTerms changes them, and warns if the data then goes sooner than it would have.
func (a *Account) SetTerms(ctx context.Context, id delivery.ID, t Terms) error {
	before, err := a.FoundStatus(ctx, id, "")
	if err != nil {
		return err
	}
	if !t.ExpiresAt.IsZero() {
		switch left := t.ExpiresAt.Sub(a.clock.Now(ctx)); {
		case t.Expires != nil:
			return fault.Usage.Errorf("a delivery expires after a time or at a date, but not both")
		case before.HandedOff.IsZero():
			return fault.WithHint(fault.Usage.Errorf("a delivery takes a date only once it is handed off"), "give a duration, which then counts from the handoff")
		case left <= 0:
			return fault.WithHint(fault.Usage.Errorf("%s has passed", dated(t.ExpiresAt)), "`baton cancel` deletes the data now")
		default:
			t.Expires = &left
		}
	}
	if err := a.Editor().SetTerms(ctx, id, t.Expires, t.Keep); err != nil || before.Deadline().IsZero() {
		return err
	}
	after, err := a.Status(ctx, id, "")
	if was, is := before.Deadline(), after.Deadline(); !is.IsZero() && is.Before(was) {
		a.Progress.Warn(fmt.Sprintf("that shortens it: the data was to stay until %s, and now goes on %s; until then you can change that back", dated(was), dated(is)))
	}
	return err
}

func dated(at time.Time) string { return at.Local().Format("2006-01-02 15:04 MST") }
