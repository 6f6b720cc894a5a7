package sender

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/remote/follow"
	"baton/internal/system/progress"
)

// Settle makes sure that no edit which a removed deputy had begun can change a delivery. She may hold a quorum's
// votes for one, and votes stay valid. Settle never finishes such an edit, because a later command may have
// succeeded without seeing it. It outranks the edit with a statement of what is in effect, and fails where it can't.
func (e Editor) Settle(ctx context.Context, id delivery.ID, deputy identity.ID) error {
	known, err := e.editable(ctx, id)
	if err != nil || known.Ended() || known.open.Stakes(known.open.By(deputy)).None() {
		return err
	}
	begun, err := progress.Await(ctx, e.Progress, func() ([]signed.Message, error) {
		return e.Records.MayHaveVotes(ctx, id, deputy, known.open.By(deputy))
	})
	stakes := known.open.Stakes(begun)
	if err != nil || stakes.None() {
		return err
	}
	failure := e.outrank(ctx, known.Record, stakes)
	if failure == nil {
		e.Progress.Warn(fmt.Sprintf("the deputy had begun a change to delivery %s, which is now overruled; `baton status %[1]s` shows what holds", id.Short()))
		return nil
	} else if now, err := e.own(ctx, id); err != nil || now.Ended() {
		return err
	}
	return fault.WithHint(fmt.Errorf("the deputy can begin no more changes, but one that she had begun in delivery %s may yet take effect: %w", id.Short(), failure),
		cmp.Or(choiceFor(known.Record, stakes), "run this again once `baton network status` shows every record node up; if that fails too, first run `baton cancel "+id.Short()+"`"))
}

// choiceFor says what the sender must decide about stakes that can't be outranked, or returns "" if there are none.
func choiceFor(known *record.Record, stakes record.Stakes) string {
	if stakes.Cancel {
		return "run this again once that delivery has ended; to end it now, run `baton cancel " + known.ID.Short() + "`, and send the package again if it is still needed"
	} else if slices.ContainsFunc(stakes.Namings, func(n record.ContestedNaming) bool { return n.Naming.Author.ID() != known.Sender }) {
		return "revoke or add that recipient yourself, and run this again"
	}
	return ""
}

// outrank restates all that is at stake, as far as that is possible. Nothing outranks a cancellation. A deputy's
// naming is not restated, since it would then pass for the sender's own choice.
func (e Editor) outrank(ctx context.Context, known *record.Record, stakes record.Stakes) (err error) {
	for _, seq := range slices.Sorted(maps.Keys(stakes.Outsiders)) { // a revocation outranks a naming with the same Seq
		err = cmp.Or(err, e.restateRevocation(ctx, known, seq, stakes.Outsiders[seq]))
	}
	if stakes.Cancel { // the nodes then vote for nothing else
		return errors.New("it is a cancel, which nothing can overrule")
	}
	for _, contested := range stakes.Namings {
		if contested.Naming.Author.ID() == known.Sender {
			err = cmp.Or(err, e.restateNaming(ctx, known, contested))
		} else {
			line, _ := known.Line(contested.Key)
			err = fmt.Errorf("it is about %s, whom a deputy has added", cmp.Or(line.Owner, line.ID))
		}
	}
	return cmp.Or(err, e.restateTerms(ctx, known, stakes))
}

// restate proposes statements, each after the mark which says that it is no new decision.
func (e Editor) restate(ctx context.Context, known *record.Record, attachments [][]byte, statements ...signed.Message) error {
	var marked []signed.Message
	for _, m := range statements {
		marked = append(marked, sign(e, known.MarkRestated(m)), m)
	}
	return e.propose(ctx, known.ID, marked, attachments)
}

// restateRevocation keeps out keys that are revoked or not named. It has no date, which would restart the Keep period.
func (e Editor) restateRevocation(ctx context.Context, known *record.Record, seq int, keys []identity.ID) error {
	var revocations []signed.Message
	if _, named := known.Line(keys[0]); named && known.OnePerson(keys) {
		keys = append(slices.Clip(keys), record.WholeTeam("")) // or commit 9f0f77b would call that person revoked alone
	}
	for revoked := range apart(known.Admitted, keys) {
		revocations = append(revocations, sign(e, statement.Revoke{Delivery: known.ID, Seq: seq, Revoked: revoked}))
	}
	return e.restate(ctx, known, nil, revocations...)
}

// restateNaming signs the same naming with a higher Seq, so its keys, its date and a link's lapse stay as they are.
func (e Editor) restateNaming(ctx context.Context, known *record.Record, contested record.ContestedNaming) error {
	naming, err := signed.Decode[statement.Recipients](contested.Naming)
	if err != nil {
		return err
	}
	var keys [][]byte
	for _, hash := range record.Attachments(contested.Naming) {
		key, err := progress.Await(ctx, e.Progress, func() ([]byte, error) { return e.Records.Attachment(ctx, known.ID, hash) })
		if err != nil {
			return err
		}
		keys = append(keys, key)
	}
	naming.Seq = contested.Seq + 1
	return e.restate(ctx, known, keys, sign(e, naming))
}

// restateTerms restates the terms that are at stake. A new expiry counts from now, so it gets the time that is left.
func (e Editor) restateTerms(ctx context.Context, known *record.Record, stakes record.Stakes) error {
	if stakes.Expires+stakes.Keep == 0 {
		return nil
	}
	terms := statement.Amendment{Delivery: known.ID, Seq: max(stakes.Expires, stakes.Keep) + 1}
	if stakes.Keep > 0 {
		terms.Keep = &known.Keep
	}
	if stakes.Expires > 0 && known.ExpiresAt.IsZero() {
		terms.Expires = &known.Expires
	} else if stakes.Expires > 0 {
		now, err := progress.Await(ctx, e.Progress, func() (time.Time, error) { return follow.AskTime(ctx, e.Home.Network, e.Client) })
		if err != nil { // this computer's clock may be fast, and would then end the delivery early
			return err
		}
		terms.Expires = new(max(known.ExpiresAt.Sub(now), 0).Truncate(time.Second) + time.Second)
	}
	m := sign(e, terms)
	return e.propose(ctx, known.ID, []signed.Message{sign(e, known.MarkIdle(m)), sign(e, known.MarkRestated(m)), m}, nil)
}
