package sender

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/printable"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/system/progress"
)

// Revoke keeps recipients from collecting the key, and their receipts from releasing the data. Revoking the owner
// of a link revokes the link. Revoke warns of recipients who have the key already. See carry.go for the package's
// other versions.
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
	before, err := progress.Await(ctx, e.Progress, func() ([]*record.Record, error) { return e.Records.Series(ctx, known.Record) })
	if err != nil {
		return err
	}
	seen, err := e.seenAsDeputy(ctx, known.Record)
	if err != nil {
		return err
	}
	e.staffed = e.staffedHouses(before, known.Record, once.To)
	e.byName, e.Houses = e.Houses, slices.Concat(e.Houses, e.linkHouses(before, known.Record, once.To))
	if err = e.shutOut(ctx, known, once.To); err == nil {
		return e.carryOver(ctx, known.Record, before, seen, once.To)
	} else if !known.Ended() {
		return err
	}
	all, unread := e.Series(ctx, known.Record) // it is not too late for the other versions
	for _, other := range all.liveBeside(known.Record) {
		e.warnIfStillFor(other, e.behind(all, known.Record, once.To))
	}
	return errors.Join(err, unread)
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
			if !line.Revoked || line.Overruled || live && known.open.MayName(line.ID) || e.isYetToBar(known.Record, line) {
				active = append(active, line.ID)
			}
		}
	}
	if live {
		active = append(active, e.restated(known.Record, to, active)...)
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
		} else if e.isYetToBar(known.Record, recipient) && addresseesOf(known.Record).teamAt(recipient.Team) < 0 {
			return overtaken(id, "revoked only the people of "+printable.Text(recipient.Team))
		}
		if recipient.Collected || recipient.State == record.Complete {
			e.Progress.Warn(recipient.Signer().String() + " has collected the key already, and revoking can't take it back")
		}
	}
	return nil
}

// restated returns the keys in to that are revoked already but must be revoked again together with active, so that
// the record shows whether a person was revoked individually or with a team.
func (e Editor) restated(known *record.Record, to, active []identity.ID) (keys []identity.ID) {
	alone := known.OnePerson(to) && e.wholeTeam(known, to) == nil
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

// now returns the date for a statement. Readers compare such dates with the record nodes' timestamps and with each
// other, so they are by the nodes' clocks, if those answer.
func (e Editor) now(ctx context.Context) time.Time {
	if e.clock != nil {
		return e.clock.Now(ctx)
	}
	return e.nodesTime(ctx)
}

func (e Editor) revoke(ctx context.Context, known *record.Record, next ranking, to []identity.ID) error {
	a, vacancies, wholeTeam := known.Admitted, e.vacancies(known, to), e.wholeTeam(known, to)
	var parties []string
	for _, who := range slices.Concat(to, wholeTeam, vacancies) {
		parties = append(parties, who.String())
	}
	now := e.now(ctx)
	revocations, _ := signOnce(e.Home, a.ID, statement.Revoke{}.Kind(), parties, next, func(p *proposal) error {
		add := func(seq int, keys []identity.ID, meant statement.Meant) {
			for revoked := range apart(a, keys) {
				p.Statements = append(p.Statements, sign(e, statement.Revoke{Delivery: a.ID, Seq: seq, Time: now.UnixMilli(), Revoked: revoked, Meant: meant}))
			}
		}
		if a.Format < statement.Format3 { // its readers may know no other way to say what is meant
			add(p.Seq+1, vacancies, statement.Meant{})
			add(p.Seq, slices.Concat(to, wholeTeam), statement.Meant{})
			return nil
		}
		for _, key := range to {
			line, _ := known.Line(key)
			add(p.Seq, []identity.ID{key}, statement.Meant{
				OnlyPeople: slices.Contains(vacancies, record.Vacancy(cmp.Or(line.Link, line.Team))),
				WholeTeam:  slices.Contains(wholeTeam, record.WholeTeam(line.Team)),
			})
		}
		return nil
	})
	return e.propose(ctx, a.ID, revocations.Statements, nil)
}
