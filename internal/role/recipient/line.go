package recipient

import (
	"context"
	"errors"

	"baton/internal/core/record"
	"baton/internal/home/memo"
)

// errOtherKey ends a session whose key the relays no longer serve, while the user may go on with another.
var errOtherKey = errors.New("the key that is shown to relays has changed")

// inSession runs work in a session, and in a new one after each [errOtherKey].
func inSession[T any](ctx context.Context, opts Options, work func(*session) (T, error)) (T, error) {
	for {
		s := newSession(ctx, opts)
		result, err := work(s)
		again := errors.Is(err, errOtherKey) && s.confirmed(ctx) == nil
		if s.close(); !again {
			return result, err
		}
		opts.Record, opts.SingleNodeRead = nil, nil
	}
}

// line returns the user's entry in rec to act as: the first that is not revoked and whose key this home has, or
// else [record.Record.Recipient]. A user may be named by id, and may own links too.
func (s *session) line(rec *record.Record) (_ record.Recipient, named bool) {
	if deputy, is := s.deputysLine(rec); is {
		return deputy, true
	}
	lines := rec.Lines(s.Home.Key.ID())
	for _, line := range lines {
		if len(lines) > 1 && !line.Revoked && s.hasKeyOf(line) {
			return line, true
		}
	}
	return rec.Recipient(s.Home.Key.ID())
}

// deputysLine returns an entry with the ticket and the keys with which a deputy looks at a delivery, unless the
// deputy can do so as a recipient. A deputy does not sign for the key.
func (s *session) deputysLine(rec *record.Record) (_ record.Recipient, is bool) {
	deputy, appointed := rec.Deputy(s.Home.Key.ID())
	me, named := rec.Recipient(s.Home.Key.ID())
	asRecipient := named && !me.Revoked && (!s.heals || me.Collected && !rec.Ended())
	return record.Recipient{Recipient: deputy.Recipient, State: record.Waiting, Collected: true}, s.looks && appointed && !asRecipient
}

func (s *session) hasKeyOf(line record.Recipient) bool {
	if line.Link == "" {
		return true
	}
	kept, err := memo.Open(s.Home, s.Delivery)
	return err == nil && kept.Link(line.ID) != nil
}
