package sender

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/printable"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/home"
	"baton/internal/home/eventlog"
	"baton/internal/home/memo"
	"baton/internal/remote/quorum"
	"baton/internal/system/progress"
)

// An Editor changes the deliveries that the user sent or is a deputy for, with no new upload. Each method
// returns once the change is in effect, and waits out passing trouble until ctx
// ends. Repeating one is harmless.
type Editor struct {
	Home     *home.Home
	Client   *transport.Client
	Records  *quorum.Client
	Progress *progress.Tracker

	LinkTerms LinkTerms // of the links that it issues
}

// A basis is what an edit starts from: a record that the user may edit, and the statements that may yet get onto it.
type basis struct {
	*record.Record
	open record.Unsettled
}

// own returns the record of a delivery that the user sent or is a deputy for. For someone else's delivery, it
// returns the record together with an error.
func (e Editor) own(ctx context.Context, id delivery.ID) (*record.Record, error) {
	known, err := progress.Await(ctx, e.Progress, func() (*record.Record, error) { return e.Records.Read(ctx, id) })
	if err != nil {
		return nil, err
	}
	return known, e.checkOwn(known)
}

func (e Editor) checkOwn(known *record.Record) error {
	if me := e.Home.Key.ID(); known.Sender != me && !known.ShownToDeputy(me) {
		return fault.NotFound.Errorf("delivery %s is not yours to change: only its sender can, or a deputy of its sender", known.ID.Short())
	}
	return nil
}

// editable is [Editor.own] for an edit that must outrank all earlier edits. It also reads the unsettled statements.
func (e Editor) editable(ctx context.Context, id delivery.ID) (known basis, err error) {
	err = e.Progress.Retry(ctx, func() (err error) {
		known.Record, known.open, err = e.Records.ReadToEdit(ctx, id)
		return err
	})
	if err != nil {
		return known, err
	}
	return known, cmp.Or(e.checkOwn(known.Record), checkEditable(known.Record))
}

// live is [Editor.editable], but fails unless the relays still keep the delivery's data.
func (e Editor) live(ctx context.Context, id delivery.ID) (basis, error) {
	known, err := e.editable(ctx, id)
	if err != nil {
		return known, err
	}
	if err = checkLive(known.Record); err == nil && known.open.MayCancel() {
		err = mayBeCancelled(id)
	}
	return known, err
}

// CheckOpen returns why a delivery can take no more recipients, or nil.
func (e Editor) CheckOpen(ctx context.Context, id delivery.ID) error {
	_, err := e.live(ctx, id)
	return err
}

// halfCancelled says why a live delivery can no longer be relied on.
const halfCancelled = "may yet be ended by a cancel that is still running, or was interrupted"

func mayBeCancelled(id delivery.ID) error {
	return fault.WithHint(fmt.Errorf("delivery %s %s", id.Short(), halfCancelled),
		"send the package again, and end this one with `baton cancel "+id.Short()+"`")
}

func checkLive(known *record.Record) error {
	if known.OnlyLent() {
		return tooLate(fmt.Errorf("delivery %s is %s, and its data stays only for a later version", known.ID.Short(), known.State))
	} else if known.Ended() {
		return tooLate(fmt.Errorf("delivery %s is %s, and its data is released", known.ID.Short(), known.State))
	}
	return nil
}

// overtaken is the error for a change that a concurrent command with the same key has undone.
func overtaken(id delivery.ID, how string) error {
	return fault.WithHint(fmt.Errorf("another command changed delivery %s at the same time, and %s", id.Short(), how),
		"see `baton status`, and run this again if it is still what you want")
}

func tooLate(err error) error { return fault.WithHint(err, "send the package again") }

// splitTimeout is how long a split vote is retried. It gives a node time to restart, since one liar's vote and one
// node's absence look like a split.
const splitTimeout = 10 * time.Second

// propose makes statements take effect. The record nodes refuse once they have voted to
// release the data. It waits only briefly in a split vote, which lasts as long as a node is down.
func (e Editor) propose(ctx context.Context, id delivery.ID, statements []signed.Message, attachments [][]byte) error {
	var split error
	var splitSince time.Time
	unsettled := false
	err := e.Progress.Retry(ctx, func() error {
		err := e.Records.Propose(ctx, id, statements, attachments)
		unsettled = unsettled || errors.Is(err, quorum.ErrUnsettled)
		if !errors.Is(err, quorum.ErrSplit) {
			return err
		}
		if splitSince = cmp.Or(splitSince, time.Now()); time.Since(splitSince) > splitTimeout {
			split = err
			return nil
		}
		return err
	})
	switch {
	// In a split, the node that is against may be a liar who has the others' votes.
	case split != nil || unsettled && err != nil && !errors.Is(err, quorum.ErrReleased):
		return fault.WithHint(fmt.Errorf("the change to delivery %s may yet take effect, but its data may be deleted all the same: %w", id.Short(), cmp.Or(split, err)),
			"run the same command again once `baton network status` shows every record node up, and send the package again if it is released")
	case errors.Is(err, quorum.ErrRefused):
		return tooLate(fmt.Errorf("delivery %s can't be changed: %w", id.Short(), err))
	case err == nil:
		memo.ForgetProposal(e.Home, id)
		if err := eventlog.Of(e.Home).NoteEdits(statements); err != nil {
			e.Progress.Warn("the change is on record, but its time is not kept for `baton log`: " + err.Error())
		}
	}
	return err
}

func sign[T signed.Body](e Editor, body T) signed.Message {
	return signed.Sign(e.Home.Key, e.Home.Network.ID, body)
}

// Add names more recipients, or revoked ones again, and returns the share links among them. A link that is revoked
// or has lapsed stays so, and its name gets a new link. A team comes back without the members who were revoked
// individually.
func (e Editor) Add(ctx context.Context, id delivery.ID, to Addressees) ([]Link, error) {
	to, err := to.Distinct()
	if err != nil {
		return nil, err
	}
	known, err := e.live(ctx, id)
	if err != nil {
		return nil, err
	}
	var lapsed []record.Recipient
	known.Record, lapsed = e.withoutLapsed(ctx, known.Record, to.Links)
	if err := cmp.Or(e.LinkTerms.Check(to.Links), to.fits(known.Record), e.checkLinks(known.Record, to.Links), e.checkLapsing(ctx)); err != nil {
		return nil, err
	}
	to, out := to.withoutRevokedAlone(known.Record)
	for _, p := range out {
		e.Progress.Warn(fmt.Sprintf("%s was revoked alone, and stays out of the team \"%s\"; to undo that, add the team with only that member", p.id, printable.Text(p.team)))
	}
	if err := cmp.Or(e.checkExpiry(ctx, known.Record, to), e.checkNewcomers(ctx, known.Record, to)); err != nil {
		return nil, err
	}
	if err := e.warnOfWithdrawn(ctx, known.Record, to); err != nil {
		return nil, err
	}
	if err := e.add(ctx, known, to); err != nil {
		return nil, err
	}
	if err := e.retire(ctx, id, lapsed); err != nil { // last, since a delivery with nobody to wait for may be deleted
		return nil, err
	}
	if e.LinkTerms.Expires > 0 {
		if dated, err := e.Records.Read(ctx, id); err == nil { // the links are good without their dates
			known.Record = dated
		}
	}
	return e.freshLinks(ctx, known.Record, to.Links), nil
}

// add names each addressee in to that is not named yet, is revoked, or may yet be revoked by an unsettled edit.
func (e Editor) add(ctx context.Context, known basis, to Addressees) error {
	id, missing := known.ID, to.missing(known.Record, true).with(e.inDoubt(known, to))
	if missing.empty() {
		return nil
	}
	users, err := lookUp(ctx, e.Records, e.Progress, missing)
	if err != nil {
		return err
	}
	by, err := e.issuer(ctx, known.Record)
	if err != nil {
		return err
	}
	keys := missing.namings(e, id, known.Record, users, known.Patch())
	named, err := nameOnce(e.Home, by, known.Admitted, known.open.NextSeq, keys, e.now(ctx, known.Record))
	if err != nil {
		return err
	}
	if err = e.propose(ctx, id, named.Statements, named.Attachments); errors.Is(err, quorum.ErrRefused) {
		return cmp.Or(e.withdraw(ctx, id, missing, keys, named), err)
	} else if err != nil {
		return err
	}
	if known, err = e.editable(ctx, id); err != nil {
		return err
	}
	for _, key := range keys {
		who := key.Card().ID()
		if recipient, _ := known.Line(who); recipient.Revoked {
			return overtaken(id, "revoked "+who.String())
		} else if recipient.Team != key.team || known.open.MayMove(who, key.team) {
			return overtaken(id, "named "+who.String()+" for another house")
		}
	}
	return nil
}

// inDoubt returns the addressees in to that an unsettled edit would revoke or move to another team.
func (e Editor) inDoubt(known basis, to Addressees) (doubted Addressees) {
	for _, p := range to.people() {
		if known.open.MayRevoke(p.id) || known.open.MayMove(p.id, p.team) {
			doubted.add(p)
		}
	}
	for _, name := range to.Links {
		if known.open.MayRevoke(e.linkKey(known.ID, known.Record, name).ID()) {
			doubted.Links = append(doubted.Links, name)
		}
	}
	return doubted
}

// withdraw revokes namings that were refused, so that the nodes which voted for them are free to release the data.
// It spares recipients whom another command has named meanwhile, and returns an error if that command caused the
// refusal.
func (e Editor) withdraw(ctx context.Context, id delivery.ID, to Addressees, keys []naming, refused proposal) error {
	known, err := e.live(ctx, id)
	if err != nil {
		return nil //nolint:nilerr // the refusal says more
	}
	own := map[digest.Hash]bool{}
	for _, key := range refused.Attachments {
		own[statement.AttachmentHash(key)] = true
	}
	var ids []identity.ID
	for _, key := range keys {
		if recipient, named := known.Line(key.Card().ID()); !named || recipient.Revoked || own[recipient.PackageKey] {
			ids = append(ids, key.Card().ID())
		}
	}
	_ = e.revoke(ctx, known.Record, at(refused.Seq), ids)
	return to.fits(known.Record)
}

// Revoke keeps recipients from collecting the key, and their receipts from releasing the data. Revoking the owner
// of a link revokes the link. Revoke warns of recipients who have the key already.
func (e Editor) Revoke(ctx context.Context, id delivery.ID, to []identity.ID) error {
	once, err := Addressees{To: to}.Distinct()
	if err != nil {
		return err
	}
	known, err := e.editable(ctx, id)
	if err != nil {
		return err
	}
	for _, who := range once.To {
		if len(known.Lines(who)) == 0 && !known.open.MayName(who) {
			return fault.Usage.Errorf("%s is no recipient of delivery %s", who, id.Short())
		}
	}
	err = e.shutOut(ctx, known, once.To)
	if err == nil || known.Ended() { // it is not too late for the other versions
		err = cmp.Or(err, e.warnOfOtherVersions(ctx, known.Record, once.To))
	}
	return err
}

// shutOut does the work of Revoke. It also accepts people who are not named yet.
func (e Editor) shutOut(ctx context.Context, known basis, to []identity.ID) (err error) {
	var active []identity.ID
	id, live := known.ID, checkLive(known.Record) == nil
	for _, who := range to {
		lines := known.Lines(who)
		if live && (len(lines) == 0 || known.open.MayName(who)) {
			active = append(active, who)
		}
		for _, line := range lines {
			if !line.Revoked || live && known.open.MayName(line.ID) {
				active = append(active, line.ID)
			}
		}
	}
	if live {
		active = append(active, restated(known.Record, to, active)...)
	}
	slices.SortFunc(active, identity.Compare)
	if active = slices.Compact(active); len(active) > 0 {
		if !live {
			return fmt.Errorf("delivery %s is %s: nobody can fetch it any more, and its record is final", id.Short(), known.State)
		}
		if err := e.revoke(ctx, known.Record, known.open.NextSeq, active); err != nil {
			return err
		}
		if known.Record, err = e.own(ctx, id); err != nil { // a key may have been collected meanwhile
			return err
		}
	}
	for _, who := range to {
		recipient, _ := known.Recipient(who)
		if !recipient.Revoked && slices.Contains(active, recipient.ID) {
			return overtaken(id, "named "+who.String()+" again")
		}
		if recipient.Collected || recipient.State == record.Complete {
			e.Progress.Warn(recipient.Signer().String() + " has collected the key already, and revoking can't take it back")
		}
	}
	return nil
}

// restated returns the keys in to that are revoked already but must be revoked again together with active, so that
// the record shows whether a person was revoked individually or with a team.
func restated(known *record.Record, to, active []identity.ID) (keys []identity.ID) {
	alone := known.OnePerson(to)
	for _, who := range to {
		for _, line := range known.Lines(who) {
			if alone && line.Revoked && !known.RevokedAlone(line.ID) {
				keys = append(keys, line.ID)
			} else if !alone && known.OnePerson(active) && !known.OnePerson([]identity.ID{active[0], line.ID}) {
				return []identity.ID{line.ID}
			}
		}
	}
	return keys
}

// now returns the date for a naming or a revocation. After the handoff such a statement restarts the keep period,
// whose end is computed from the statement's date. So the date is then taken from the record nodes' clocks, if
// they answer, and likewise for a link that lapses. known may be nil.
func (e Editor) now(ctx context.Context, known *record.Record) time.Time {
	if (known == nil || known.Certificate == nil) && e.LinkTerms.Expires == 0 {
		return time.Now()
	}
	return e.nodesTime(ctx)
}

func (e Editor) revoke(ctx context.Context, known *record.Record, next ranking, to []identity.ID) error {
	a, parties := known.Admitted, make([]string, len(to))
	for i, who := range to {
		parties[i] = who.String()
	}
	now := e.now(ctx, known)
	revocations, _ := signOnce(e.Home, a.ID, statement.Revoke{}.Kind(), parties, next, func(p *proposal) error {
		for revoked := range apart(a, to) {
			p.Statements = append(p.Statements, sign(e, statement.Revoke{Delivery: a.ID, Seq: p.Seq, Time: now.UnixMilli(), Revoked: revoked}))
		}
		return nil
	})
	return e.propose(ctx, a.ID, revocations.Statements, nil)
}

// Cancel ends a delivery, and the relays delete it. A delivery that is already delivered keeps that state. The
// maker of the upload link by which a delivery came may cancel it too.
func (e Editor) Cancel(ctx context.Context, id delivery.ID) error {
	known, err := e.own(ctx, id)
	var cancellation signed.Body
	switch {
	case known != nil && known.Admitted.MayDecline(e.Home.Key.ID()), err == nil && known.Appointed(e.Home.Key.ID()):
		cancellation = known.Admitted.Declining()
	case err != nil:
		return err
	default:
		cancellation = known.Admitted.Cancelling(known.NextSeq, time.Now())
	}
	if known.Ended() {
		return e.nameWhatStays(ctx, known)
	}
	err = e.propose(ctx, id, []signed.Message{sign(e, cancellation)}, nil)
	if err == nil || errors.Is(err, quorum.ErrReleased) { // it may have just ended by itself
		return e.nameWhatStays(ctx, known)
	}
	return err
}

// liveVersions returns the other versions of known's package that have not ended.
func (e Editor) liveVersions(ctx context.Context, known *record.Record) ([]*record.Record, error) {
	all, err := progress.Await(ctx, e.Progress, func() ([]*record.Record, error) { return e.Records.Series(ctx, known, known.LentTo...) })
	return slices.DeleteFunc(all, func(other *record.Record) bool { return other == known || other.Ended() }), err
}

// nameWhatStays runs after a cancel, and warns of the other versions that keep the delivery's bytes on the relays.
func (e Editor) nameWhatStays(ctx context.Context, known *record.Record) error {
	others, err := e.liveVersions(ctx, known)
	for _, other := range others {
		if slices.Contains(known.LentTo, other.ID) {
			e.Progress.Warn(fmt.Sprintf("the data of delivery %s stays on the relays, because its later version %s needs it; only that one's recipients can fetch it, and it is deleted when that ends",
				known.ID.Short(), other.ID.Short()))
		} else {
			e.Progress.Warn(fmt.Sprintf("version %d of this package stays on the relays under its own terms; `baton cancel %s` ends that too", other.Number(), other.ID.Short()))
		}
	}
	return err
}

// warnOfOtherVersions runs after a revocation, and names the versions that are still for those people.
func (e Editor) warnOfOtherVersions(ctx context.Context, known *record.Record, revoked []identity.ID) error {
	others, err := e.liveVersions(ctx, known)
	var gone Addressees
	for _, who := range revoked {
		line, _ := known.Recipient(who)
		gone.To, gone.Links = append(gone.To, line.Signer()), append(gone.Links, line.Link)
	}
	for _, other := range others {
		still := addresseesOf(other)
		for _, line := range other.Recipients {
			if !line.Revoked && line.Owner != (identity.ID{}) {
				still.To = append(still.To, line.Owner)
			}
		}
		if still = still.among(gone); !still.empty() {
			e.Progress.Warn(fmt.Sprintf("version %d of this package, delivery %s, is still for %s; revoke them there too", other.Number(), other.ID.Short(), still.describe(e.Home)))
		}
	}
	return err
}
