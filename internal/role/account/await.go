package account

import (
	"context"
	"fmt"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/record"
	"baton/internal/system/wait"
)

// AwaitDelivered returns the status once every recipient has signed. It fails if the delivery
// ends in another way. A recipient's step counts as progress. see gets each status that it
// reads, with the latest verdict that is worth telling, if there is one.
func (a *Account) AwaitDelivered(ctx context.Context, id delivery.ID, node string, see func(Status) error) (Status, error) {
	const first, longest = 100 * time.Millisecond, 5 * time.Second
	var seen string
	relays := Lookouts{}
	for pause := first; ; pause = min(pause*5/4, longest) {
		s, err := a.Status(ctx, id, node)
		if err == nil {
			err = see(relays.Judge(ctx, a, []Status{s})[0])
		}
		if err != nil || s.Arrived() {
			return s, err
		}
		a.Progress.Wait("")
		complete, named := s.Signed()
		if s.Standing == record.Cancelled || s.Standing == record.Expired || s.Released {
			return s, fmt.Errorf("delivery %s is %s, and %d of %d recipients had signed", id.Short(), s.Standing, complete, named)
		}
		if s.Replaced() && named > complete && len(s.Unsigned()) == 0 && !s.Partial {
			return s, fmt.Errorf("delivery %s is replaced by %s: %d of %d recipients had signed, and the others have signed for a later version", id.Short(), s.ReplacedBy.Short(), complete, named)
		}
		if now := fmt.Sprint(s.State, s.Recipients); now != seen {
			seen = now
			a.Progress.Phase(fmt.Sprintf("waiting for receipts: %d of %d", complete, named), 0)
		}
		if err := wait.Sleep(ctx, pause); err != nil {
			return s, err
		}
	}
}
