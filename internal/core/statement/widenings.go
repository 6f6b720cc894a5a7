package statement

import (
	"baton/internal/core/identity"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
)

// Widenings are a sender's amendments that allow more holders of one delivery. Anyone may pass them on.
type Widenings map[identity.Signature]widening

type widening struct {
	signed signed.Message
	more   roster.Filter
}

// Take adds the messages that widen a's delivery. It stops at the first one that the sender has not signed.
func (w Widenings) Take(messages []signed.Message, network identity.ID, a *Admitted) error {
	for _, m := range messages {
		if _, known := w[m.Signature]; known {
			continue
		}
		amendment, err := signed.OpenFrom[Amendment](m, network, a.Sender)
		if err != nil {
			return err
		}
		if amendment.Delivery == a.ID {
			w[m.Signature] = widening{m, amendment.Holders}
		}
	}
	return nil
}

// Apply returns holders, with all that w adds.
func (w Widenings) Apply(holders roster.Filter) roster.Filter {
	for _, one := range w {
		holders = holders.Widened(one.more)
	}
	return holders
}

// Messages returns the widenings as they were signed.
func (w Widenings) Messages() (messages []signed.Message) {
	for _, one := range w {
		messages = append(messages, one.signed)
	}
	return messages
}
