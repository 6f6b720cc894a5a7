package account

import (
	"context"
	"fmt"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/printable"
	"baton/internal/core/record"
	"baton/internal/core/statement"
)

// revokeHeirs takes the owners of the links among ids off known's later versions. Those
// name such a key only because it used the link, which may have gone to the wrong person.
func (a *Account) revokeHeirs(ctx context.Context, known *record.Record, ids []identity.ID) (err error) {
	links := slices.DeleteFunc(slices.Clone(known.Recipients), func(line record.Recipient) bool {
		return line.Owner == identity.ID{} || !slices.Contains(ids, line.ID) && !slices.Contains(ids, line.Owner)
	})
	later := known
	for steps := 0; len(links) > 0 && later.ReplacedBy != (delivery.ID{}) && steps < statement.MaxEarlier; steps++ {
		if later, err = a.Read(ctx, later.ReplacedBy, ""); err != nil {
			return err
		}
		for _, link := range links {
			if heir, named := later.Recipient(link.Owner); !named || heir.Team != link.Link || heir.Revoked || later.Ended() || later.Release != nil {
				continue
			} else if err := a.Editor().Revoke(ctx, later.ID, []identity.ID{link.Owner}); err != nil {
				return err
			}
			a.Progress.Warn(fmt.Sprintf("the key that used the link for %s is revoked in the later version %s too", printable.Text(link.Link), later.ID.Short()))
		}
	}
	return nil
}
