package web

import (
	"context"
	"errors"
	"slices"
	"time"

	"baton"
	"baton/internal/core/fault"
)

// A send never edits its delivery, and can resume only with the request that began it. A job therefore keeps that
// first request. What the user later changes in the form is written to the record by the same calls as any other
// edit.

// A plan is the part of a send's form that can still be changed on the record: terms, recipients and holders.
type plan struct {
	terms
	To      houses        `json:"to"`
	Holders baton.Holders `json:"holders"`

	LinkTerms linkTerms `json:"link_terms"` // of the links that are added
}

func (s *sendJob) plan() plan { return plan{s.terms(), s.houses(), s.Holders, s.LinkTerms} }

// A naming is one person, alone or in a team, or one link.
type naming struct{ id, team, link string }

func (h houses) namings() (all []naming) {
	for _, t := range append([]team{{Members: h.People}}, h.Teams...) {
		for _, id := range t.Members {
			all = append(all, naming{id: id, team: t.Name})
		}
	}
	for _, name := range h.Links {
		all = append(all, naming{link: name})
	}
	return all
}

func housesOf(namings []naming) (h houses) {
	for _, n := range namings {
		switch at := slices.IndexFunc(h.Teams, func(t team) bool { return t.Name == n.team }); {
		case n.link != "":
			h.Links = append(h.Links, n.link)
		case n.team == "":
			h.People = append(h.People, n.id)
		case at < 0:
			h.Teams = append(h.Teams, team{n.team, []string{n.id}})
		default:
			h.Teams[at].Members = append(h.Teams[at].Members, n.id)
		}
	}
	return h
}

func (h houses) with(more houses) houses {
	return housesOf(append(h.namings(), without(more.namings(), h.namings())...))
}

// namingsIn returns every recipient that a record has named, and as good those that are not revoked.
func namingsIn(status baton.Status) (all, good []naming) {
	add := func(n naming, r baton.Recipient) {
		if all = append(all, n); !r.Revoked {
			good = append(good, n)
		}
	}
	for _, r := range status.Recipients {
		if r.Link {
			add(naming{link: r.Name}, r)
		} else if r.Team == nil {
			add(naming{id: r.ID.String()}, r)
		}
		for _, member := range r.Team {
			add(naming{id: member.ID.String(), team: r.Name}, member)
		}
	}
	return all, good
}

func without[T comparable](all, others []T) []T {
	return slices.DeleteFunc(slices.Clone(all), func(item T) bool { return slices.Contains(others, item) })
}

// planIn returns the current plan of s's delivery. It includes the recipients that s has yet to put on record.
func (s *sendJob) planIn(status baton.Status) plan {
	all, good := namingsIn(status)
	to := housesOf(append(good, without(s.houses().with(s.Added).namings(), all)...))
	return plan{terms{seconds(status.ExpiresSeconds), seconds(status.KeepSeconds)}, to, status.Holders, s.LinkTerms}
}

// An amendment is what the user has changed in a form. It leaves the rest of the record alone, so a form that has
// been open for a long time does not undo a revocation or a change of terms that was made meanwhile.
type amendment struct{ from, to plan }

func (a amendment) added() []naming   { return without(a.to.To.namings(), a.from.To.namings()) }
func (a amendment) dropped() []naming { return without(a.from.To.namings(), a.to.To.namings()) }

// obstacle returns the reason why the amendment can't be applied to the delivery of first, or "" if it can.
func (a amendment) obstacle(first *sendJob, status baton.Status) string {
	widens := func(from, to []string) bool { return (len(from) == 0) == (len(to) == 0) && len(without(from, to)) == 0 }
	if from, to := a.from.Holders, a.to.Holders; !widens(from.Regions, to.Regions) || !widens(from.Volunteers, to.Volunteers) {
		return "a list of regions or volunteers can be added to, but not begun, shortened or lifted"
	}
	if a.from.LinkTerms != a.to.LinkTerms && len(first.ToLinks)+len(a.from.To.Links) > 0 {
		return "a link keeps the time and the passphrase with which it was first sent"
	}
	onRecord, _ := namingsIn(status)
	named := append(first.houses().namings(), onRecord...)
	for _, n := range a.added() {
		if slices.ContainsFunc(named, func(old naming) bool { return n.id != "" && old.id == n.id && old.team != n.team }) {
			return "the delivery names " + n.id + " already, and nobody can move into a team, out of one, or to one of another name"
		}
	}
	if len(without(a.dropped(), append(onRecord, without(first.Added.namings(), first.houses().namings())...))) > 0 { // the first request would name them when it resumes
		return "it was stopped before its recipients were on record, so none can be taken off it"
	}
	return ""
}

// checkComebacks keeps a group from bringing back a revoked recipient. typed is the form's own list of recipients,
// before its groups were expanded.
func (a amendment) checkComebacks(typed houses, status baton.Status) error {
	onRecord, good := namingsIn(status)
	revoked, direct := without(onRecord, good), typed.namings()
	for _, n := range a.added() {
		if n.id != "" && slices.Contains(revoked, n) && !slices.Contains(direct, n) {
			return fault.WithHint(fault.Usage.Errorf("you have revoked %s, who is in a group or a list of this form", n.id),
				"Tick that person too, to undo the revocation. Or tick the others in place of the group.")
		}
	}
	return nil
}

// apply makes the changes to a delivery. It adds recipients before it revokes any, since a delivery with no recipient
// to wait for may be deleted.
func (a amendment) apply(ctx context.Context, client *baton.Client, status baton.Status) (_ baton.Status, err error) {
	id := status.Delivery.String()
	onRecord, _ := namingsIn(status)
	newcomers := without(a.added(), onRecord)
	batches := [][]naming{newcomers}
	for _, n := range without(a.added(), newcomers) { // a revoked recipient comes back only if named alone
		batches = append(batches, []naming{n})
	}
	for _, batch := range batches {
		if len(batch) > 0 && err == nil {
			status, _, err = client.Add(ctx, id, a.to.LinkTerms.on(housesOf(batch)))
		}
	}
	if t := (baton.Terms{Expires: changed(a.from.Expires, a.to.Expires), Keep: changed(a.from.Keep, a.to.Keep)}); t != (baton.Terms{}) && err == nil {
		status, err = client.SetTerms(ctx, id, t)
	}
	more := baton.Holders{Regions: without(a.to.Holders.Regions, a.from.Holders.Regions), Volunteers: without(a.to.Holders.Volunteers, a.from.Holders.Volunteers)}
	if !more.IsZero() && err == nil {
		status, err = client.Widen(ctx, id, more)
	}
	if revoked := a.revoked(onRecord); len(revoked) > 0 && err == nil {
		status, err = client.Revoke(ctx, id, housesOf(revoked).who())
	}
	return status, err
}

// revoked returns those of onRecord whom the form has dropped. It names a team only if the form has dropped that too.
func (a amendment) revoked(onRecord []naming) (all []naming) {
	for _, n := range a.dropped() {
		if !slices.Contains(onRecord, n) {
			continue
		}
		if slices.ContainsFunc(a.to.To.Teams, func(t team) bool { return t.Name == n.team }) {
			n.team = ""
		}
		all = append(all, n)
	}
	return all
}

func changed(from, to seconds) *time.Duration {
	if from == to {
		return nil
	}
	return new(to.duration())
}

// mayOwe reports whether a form has edited another of s's deliveries than this one.
func (s *sendJob) mayOwe(delivery string) bool {
	return s.Amended != "" && (s.Amended != delivery || s.AmendedBefore)
}

// carryOver takes the changes that j's form made to its first delivery, and applies them to the new delivery that j
// had to begin. Whatever the user has done to the new delivery meanwhile stays. It does not add a recipient whom a
// send would refuse, or who was added to the first delivery other than through the form: the send has warned that the
// new delivery is not for them.
func (j job) carryOver(ctx context.Context, client *baton.Client, id baton.DeliveryID) error {
	s := j.Send
	if !s.mayOwe(id.String()) {
		return nil
	}
	first, err := client.Status(ctx, s.Amended)
	if err != nil {
		return err
	}
	now, err := client.Status(ctx, id.String())
	if err != nil {
		return err
	}
	changes, stands := amendment{s.plan(), s.planIn(first)}, s.planIn(now)
	if s.Amended == id.String() { // it can lack only those who were added to a delivery before it
		changes = amendment{stands, stands}
		changes.from.To = housesOf(without(stands.To.namings(), s.Added.namings()))
	}
	if stands.Expires != changes.from.Expires {
		changes.to.Expires = changes.from.Expires
	}
	if stands.Keep != changes.from.Keep {
		changes.to.Keep = changes.from.Keep
	}
	onRecord, _ := namingsIn(now)
	notByForm := without(changes.added(), s.Added.namings())
	newcomers, err := j.withoutRevoked(ctx, client, without(changes.added(), append(onRecord, notByForm...)))
	if err != nil {
		return err
	}
	changes.to.To = housesOf(append(without(changes.to.To.namings(), changes.added()), newcomers...))
	_, err = changes.apply(ctx, client, now)
	return err
}

// withoutRevoked returns the recipients in all who are not revoked from any delivery of j's paths, and warns about
// the others.
func (j job) withoutRevoked(ctx context.Context, client *baton.Client, all []naming) ([]naming, error) {
	if len(all) == 0 {
		return nil, nil
	}
	o := j.sendOptions()
	o.To, o.Again = housesOf(all).who(), false
	err := client.CheckSend(ctx, o)
	refusal, is := errors.AsType[*baton.RevokedError](err)
	if !is {
		return all, err
	}
	j.warn(refusal.Error() + "; the new delivery is not for them")
	return slices.DeleteFunc(all, func(n naming) bool {
		return slices.Contains(refusal.Links, n.link) || slices.ContainsFunc(refusal.People, func(id baton.ID) bool { return id.String() == n.id })
	}), nil
}
