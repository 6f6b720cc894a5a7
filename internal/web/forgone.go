package web

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"baton"
	"baton/internal/core/printable"
)

// This file says what becomes of a row's edits when its first form is sent once more.

// after returns s as it takes the place of t's job, which does the same work. A running send keeps its edits. For
// any other, s is a new request, and adds nobody whom its form did not show.
func (s *sendJob) after(t *transfer) *sendJob {
	next, old := *s, t.Job.Send
	if t.State == running {
		next.Amended, next.AmendedBefore, next.Added = old.Amended, old.AmendedBefore, old.Added
		next.Forgone, next.Called = old.Forgone, old.Called
	} else {
		next.Forgone = old.Forgone.with(old.Added)
	}
	return &next
}

// nameForgone warns of those in [sendJob.Forgone] whom j's delivery has never named.
func (j job) nameForgone(ctx context.Context, client *baton.Client, id baton.DeliveryID) error {
	forgone := j.Send.Forgone.namings()
	if len(forgone) == 0 {
		return nil
	}
	status, err := client.Status(ctx, id.String())
	if err != nil {
		return err
	}
	contacts, err := client.Contacts()
	nameOf := map[string]string{}
	for name, key := range contacts {
		nameOf[key.String()] = name
	}
	onRecord, _ := namingsIn(status)
	var names []string
	for _, n := range without(forgone, onRecord) {
		names = append(names, cmp.Or(n.link, nameOf[n.id], n.id))
	}
	if slices.Sort(names); len(names) > 0 {
		j.warn("the last form did not have " + printable.Text(strings.Join(names, ", ")) + ", so the delivery is not for them until you run `baton add`")
	}
	return err
}
