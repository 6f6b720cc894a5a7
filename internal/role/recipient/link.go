package recipient

import (
	"baton/internal/connect/transport"
	"baton/internal/core/fault"
	"baton/internal/core/record"
	"baton/internal/home/memo"
)

// actAs makes the session me's. The sender has made a link's ticket and wrapped its keys for
// the link's own key, so its owner shows that to relays. It signs and reads as itself.
func (s *session) actAs(me record.Recipient) error {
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
	s.named, s.relays = key, transport.NewClient(key, s.Client.Link())
	return nil
}
