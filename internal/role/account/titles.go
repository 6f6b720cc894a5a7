package account

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/core/record"
	"baton/internal/home/label"
	"baton/internal/home/memo"
	"baton/internal/system/progress"
)

// titlesTime keeps a list that has been judged within its 15 s.
const titlesTime = 3 * time.Second

// FetchLabels keeps the labels that the home lacks, from its own file lists, or from the relays if statuses
// were judged to be readable. It leaves out those of strangers, whose file lists could be of any size.
// A sender is none if it is a contact, or if the user has signed for something that it sent.
func (a *Account) FetchLabels(ctx context.Context, statuses []Status) {
	ctx, cancel := context.WithTimeout(ctx, titlesTime)
	defer cancel()
	readable := []placement.Verdict{placement.Safe, placement.Short, placement.Endangered}
	known := map[identity.ID]bool{}
	for _, s := range statuses {
		known[s.From] = known[s.From] || s.FromName != "" || s.MyStanding == record.Complete
	}
	var group errgroup.Group
	group.SetLimit(judgedAtOnce / 4) // each is a small download
	for _, s := range slices.Backward(statuses) {
		if !known[s.From] || s.Mine == "" || label.Of(a.Home, s.Delivery) != (label.Label{}) {
			continue
		}
		group.Go(func() error {
			if ctx.Err() != nil {
				return nil
			} else if kept := memo.Files(a.Home, s.Delivery); kept != nil {
				a.KeepLabel(s.Delivery, label.New(kept.Name, kept.Title, kept.Note))
			} else if slices.Contains(readable, s.Custody) {
				quiet := a.Reporting(progress.New(func(string) {}))
				_, _ = quiet.Files(progress.With(ctx, quiet.Progress), s.Delivery) // the next list tries again
			}
			return nil
		})
	}
	_ = group.Wait() // none fails
}
