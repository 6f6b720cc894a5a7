package account

import (
	"context"
	"fmt"

	"baton/internal/role/sender"
)

// confirmRepeat asks the holders of an earlier delivery before the user relies
// on it, and sends anew if a part of it can't be found.
func (a *Account) confirmRepeat(ctx context.Context, options sender.Options, earlier sender.Result) (sender.Result, error) {
	held, err := a.Custody(ctx, earlier.Delivery)
	if err != nil {
		return sender.Result{}, err
	}
	name := "the earlier delivery " + earlier.Delivery.Short()
	if held.MinCopies == 0 {
		a.Progress.Warn("no relay answers for a part of " + name + "; starting a new one")
		options.Again = true
		return sender.Send(ctx, options)
	}
	if held.ShortLots > 0 {
		a.Progress.Warn(fmt.Sprintf("%d of the %d lots of %s are short of copies just now", held.ShortLots, held.Lots, name))
	}
	a.Progress.Name(earlier.Delivery.String())
	return earlier, nil
}
