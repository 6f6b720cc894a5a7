package sender

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"baton/internal/core/crypt"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/remote/quorum"
	"baton/internal/system/progress"
)

// An issuer holds what is needed to name a recipient: the package's key, and the sender's name.
type issuer struct {
	key  crypt.Key
	from network.Name
}

// issuer derives the key for the sender, and fetches it for a deputy.
func (e Editor) issuer(ctx context.Context, known *record.Record) (issuer, error) {
	deputy, appointed := known.Deputy(e.Home.ID())
	if !appointed {
		return issuer{crypt.PackageKey(e.Home.Key, known.Admitted.Salt), e.Home.Member.Name}, nil
	}
	wrapped, err := progress.Await(ctx, e.Progress, func() ([]byte, error) { return e.Records.Attachment(ctx, known.ID, deputy.PackageKey) })
	if fault.NotFound.Has(err) { // the record says why: she is removed, or the delivery has ended
		_, why := e.live(ctx, known.ID)
		err = cmp.Or(why, err)
	}
	if err != nil {
		return issuer{}, err
	}
	key, err := crypt.Unwrap(wrapped, e.Home.Key, known.ID, known.Admitted.PackageKey)
	return issuer{key, deputy.From}, err
}

// appointDeputies gives the user's deputies the keys of a delivery that is on record. A concurrent command that
// adds a deputy records the deputy first and lists the deliveries afterwards, so at least one of the two commands
// sees the other's work.
func (r *run) appointDeputies(ctx context.Context) error {
	if !TakesDeputies(r.admitted) {
		return nil
	}
	all, err := progress.Await(ctx, r.Progress, func() (map[identity.ID]record.Deputation, error) { return r.records.Deputations(ctx, r.Home.ID()) })
	if err != nil {
		return err
	}
	var deputies []quorum.User
	for id, deputation := range all {
		if deputation.Removed || r.known != nil && r.known.Appointed(id) {
			continue
		}
		switch user, err := progress.Await(ctx, r.Progress, func() (quorum.User, error) { return r.records.User(ctx, id) }); {
		case fault.NotFound.Has(err):
			r.Progress.Warn(fmt.Sprintf("a deputy is left out, since %v; `baton deputy remove` ends this warning", err))
		case err != nil:
			return err
		default:
			deputies = append(deputies, user)
		}
	}
	if err := r.editor().AppointToBase(ctx, r.attempt.patch(), deputies...); err != nil {
		return err
	}
	return r.editor().Appoint(ctx, r.admitted, deputies...)
}

// TakesDeputies reports whether a delivery can have deputies.
func TakesDeputies(a *statement.Admitted) bool {
	return a.Format != statement.Format1 && a.Requested() == nil
}

// AppointToBase appoints deputies to the base of a changes-only version, even if the base has ended. Such a version
// is only for recipients who have signed for its base. For any other patch, or nil, it does nothing.
func (e Editor) AppointToBase(ctx context.Context, patch *statement.Patch, deputies ...quorum.User) error {
	if patch == nil || patch.Borrows() || len(deputies) == 0 {
		return nil
	}
	base, err := e.own(ctx, patch.Base)
	if err != nil {
		return err
	}
	strangers := slices.DeleteFunc(slices.Clone(deputies), func(deputy quorum.User) bool { return base.Appointed(deputy.Card().ID()) })
	return e.Appoint(ctx, base.Admitted, strangers...)
}

// Appoint gives deputies the keys of one of the user's deliveries.
func (e Editor) Appoint(ctx context.Context, a *statement.Admitted, deputies ...quorum.User) error {
	if len(deputies) == 0 || !TakesDeputies(a) {
		return nil
	}
	deputations, err := progress.Await(ctx, e.Progress, func() (map[identity.ID]record.Deputation, error) { return e.Records.Deputations(ctx, e.Home.ID()) })
	if err != nil {
		return err
	}
	var p proposal
	now := e.now(ctx)
	for _, deputy := range deputies {
		named, wrapped, err := equip(e.Home, a, crypt.PackageKey(e.Home.Key, a.Salt), deputy.Public)
		if err != nil {
			return err
		}
		date := max(now.UnixMilli(), deputations[named.ID].Time) // an earlier removal must not seem to follow it
		appointment := statement.Appointment{Delivery: a.ID, Time: date, Deputy: named, From: e.Home.Member.Name, Member: deputy.Member}
		p.Statements, p.Attachments = append(p.Statements, sign(e, appointment)), append(p.Attachments, wrapped...)
	}
	return e.Progress.Retry(ctx, func() error { return e.Records.Propose(ctx, a.ID, p.Statements, p.Attachments) })
}

// issuedByAnother reports whether the record known, which may be nil, has an unrevoked link of that name, and
// someone other than the user issued it.
func (e Editor) issuedByAnother(known *record.Record, name string) bool {
	active := slices.DeleteFunc(linksOf(known, name), func(line record.Recipient) bool { return line.Revoked })
	own := func(line record.Recipient) bool { return cmp.Or(line.AddedBy, known.Sender) == e.Home.ID() }
	return len(active) > 0 && !slices.ContainsFunc(active, own)
}

// checkSender returns an error if a deputy tries what only the sender may do.
func (e Editor) checkSender(known *record.Record, verb string) error {
	if known.Sender != e.Home.ID() {
		return fault.NotFound.Errorf("a deputy can't %s delivery %s: only its sender can", verb, known.ID.Short())
	}
	return nil
}
