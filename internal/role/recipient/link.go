package recipient

import (
	"context"

	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/home/memo"
)

// actAs makes the session act as the recipient me. For a share link, the sender has made the ticket and wrapped
// the keys for the link's own key, so the link's owner shows that key to relays. The owner still signs, and reads
// the record, with the home's key.
func (s *session) actAs(ctx context.Context, me record.Recipient) error {
	if s.me = me; me.Link == "" || s.named.ID() == me.ID {
		return nil
	}
	kept, err := memo.Open(s.Home, s.Delivery)
	if err != nil {
		return err
	}
	key := kept.Link(me.ID)
	if key == nil {
		return fault.WithHint(fault.NotFound.Errorf("this home has lost its link to delivery %s", s.Delivery.Short()), "run `baton receive` with the link again")
	}
	if s.named = key; !s.senderWithdrawn(ctx) {
		s.relays = s.Client.As(key)
	}
	return nil
}

// senderWithdrawn reports whether the sender's invite is withdrawn. Relays then serve a link's owner instead of
// the link, whose key derives from the sender's. If the record nodes don't answer, the record watcher asks again.
func (s *session) senderWithdrawn(ctx context.Context) bool {
	if s.released() {
		return false
	}
	withdrawn, err := s.Records.Withdrawn(ctx, []identity.ID{s.record.Sender})
	return err == nil && len(withdrawn) > 0
}
