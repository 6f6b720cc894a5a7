package sender

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/mech/home"
	"baton/internal/mech/progress"
	"baton/internal/mech/quorum"
	"baton/internal/mech/transport"
)

// An Editor changes the user's own deliveries, with no new upload. Each method
// returns once the change is in effect, and waits out passing trouble until ctx
// ends. Repeating one is harmless.
type Editor struct {
	Home     *home.Home
	Client   *transport.Client
	Progress *progress.Tracker
}

func (e Editor) records() *quorum.Client { return quorum.New(e.Home.Network, e.Home.Key, e.Client) }

// own returns the record of a delivery that the user sent.
func (e Editor) own(ctx context.Context, id delivery.ID) (*record.Record, error) {
	known, err := progress.Await(ctx, e.Progress, func() (*record.Record, error) { return e.records().Read(ctx, id) })
	if err == nil && known.Sender != e.Home.Key.ID() {
		return nil, fault.NotFound.Errorf("delivery %s is not yours to change: only its sender can", id.Short())
	}
	return known, err
}

// live is own for a delivery whose data the relays still keep.
func (e Editor) live(ctx context.Context, id delivery.ID) (*record.Record, error) {
	known, err := e.own(ctx, id)
	if err == nil && (known.Release != nil || known.State == record.Cancelled || known.State == record.Expired) {
		return nil, tooLate(fmt.Errorf("delivery %s is %s, and its data is released", id.Short(), known.State))
	}
	return known, err
}

func tooLate(err error) error { return fault.WithHint(err, "send the package again") }

// propose makes a statement take effect. The record nodes refuse once they have
// voted to release the data.
func (e Editor) propose(ctx context.Context, id delivery.ID, m signed.Message, attachments [][]byte) error {
	err := e.Progress.Retry(ctx, func() error { return e.records().Propose(ctx, id, []signed.Message{m}, attachments) })
	if errors.Is(err, quorum.ErrRefused) {
		return tooLate(fmt.Errorf("delivery %s can't be changed: %w", id.Short(), err))
	}
	return err
}

func sign[T signed.Body](e Editor, body T) signed.Message {
	return signed.Sign(e.Home.Key, e.Home.Network.ID, body)
}

// Add names more recipients, or revoked ones again.
func (e Editor) Add(ctx context.Context, id delivery.ID, to []identity.ID) error {
	to, err := distinct(to)
	if err != nil {
		return err
	}
	known, err := e.live(ctx, id)
	if err != nil {
		return err
	}
	total := len(known.Recipients)
	to = slices.DeleteFunc(to, func(who identity.ID) bool {
		recipient, named := known.Recipient(who)
		if !named {
			total++
		}
		return named && recipient.State != record.Revoked
	})
	if len(to) == 0 {
		return nil
	} else if total > statement.MaxRecipients {
		return fault.Usage.Errorf("that would make %d recipients; the limit is %d", total, statement.MaxRecipients)
	}
	keys, err := publicKeys(ctx, e.records(), e.Progress, to)
	if err != nil {
		return err
	}
	naming, wrapped, err := name(e.Home, known.Admitted, known.NextSeq, keys)
	if err != nil {
		return err
	}
	if err = e.propose(ctx, id, naming, wrapped); errors.Is(err, quorum.ErrRefused) {
		// The withdrawal frees the nodes that did vote for it to release the data.
		_ = e.revoke(ctx, id, known.NextSeq+1, to)
	}
	return err
}

// Revoke keeps recipients from collecting the key. It warns of those who have it.
func (e Editor) Revoke(ctx context.Context, id delivery.ID, to []identity.ID) error {
	to, err := distinct(to)
	if err != nil {
		return err
	}
	known, err := e.own(ctx, id)
	if err != nil {
		return err
	}
	var active []identity.ID
	for _, who := range to {
		if recipient, named := known.Recipient(who); !named {
			return fault.Usage.Errorf("%s is no recipient of delivery %s", who, id.Short())
		} else if recipient.State != record.Revoked && recipient.State != record.Complete {
			active = append(active, who)
		}
	}
	if len(active) > 0 {
		if err := e.revoke(ctx, id, known.NextSeq, active); err != nil {
			return err
		}
		if known, err = e.own(ctx, id); err != nil { // a key may have been collected meanwhile
			return err
		}
	}
	for _, who := range to {
		if recipient, _ := known.Recipient(who); recipient.Collected || recipient.State == record.Complete {
			e.Progress.Warn(who.String() + " has collected the key already, and revoking can't take it back")
		}
	}
	return nil
}

func (e Editor) revoke(ctx context.Context, id delivery.ID, seq int, to []identity.ID) error {
	return e.propose(ctx, id, sign(e, statement.Revoke{Delivery: id, Seq: seq, Time: time.Now().UnixMilli(), Revoked: to}), nil)
}

// Cancel ends a delivery, and the relays delete it.
func (e Editor) Cancel(ctx context.Context, id delivery.ID) error {
	known, err := e.own(ctx, id)
	if err != nil || known.State == record.Cancelled || known.Release != nil {
		return err
	}
	return e.propose(ctx, id, sign(e, statement.Cancel{Delivery: id, Seq: known.NextSeq, Time: time.Now().UnixMilli()}), nil)
}

// SetTerms changes the times to expire and to keep. Nil leaves one as it is.
// After the handoff expires counts from now, so a new term is never over already.
func (e Editor) SetTerms(ctx context.Context, id delivery.ID, expires, keep *time.Duration) error {
	known, err := e.live(ctx, id)
	if err != nil {
		return err
	}
	terms := statement.Terms{Delivery: id, Seq: known.NextSeq, Time: time.Now().UnixMilli(), Expires: known.Expires, Keep: known.Keep}
	if expires != nil {
		terms.Expires = *expires
	}
	if keep != nil {
		terms.Keep = *keep
	}
	if terms.Expires < 0 || terms.Keep < 0 {
		return fault.Usage.Errorf("the times to expire and to keep can't be negative")
	}
	if expires != nil && *expires > 0 && known.Certificate != nil { // the record counts from the handoff
		passed := max(time.Since(time.UnixMilli(known.Certificate.Time)), 0)
		terms.Expires += min(passed, record.Never-terms.Expires)
	}
	return e.propose(ctx, id, sign(e, terms), nil)
}
