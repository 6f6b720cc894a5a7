package sender

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/connect/transport"
	"baton/internal/core/crypt"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/home"
	"baton/internal/remote/quorum"
	"baton/internal/system/progress"
)

// lookUp fetches the full keys and the names of the people among to.
func lookUp(ctx context.Context, find func(context.Context, identity.ID) (quorum.User, error), tracker *progress.Tracker, to Addressees) (map[identity.ID]quorum.User, error) {
	users := map[identity.ID]quorum.User{}
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(transport.MaxFlows()/12, 1)) // each asks every record node
	for _, p := range to.people() {
		group.Go(func() error {
			user, err := progress.Await(ctx, tracker, func() (quorum.User, error) { return find(ctx, p.id) })
			if fault.NotFound.Has(err) {
				return fault.Usage.Wrap(err)
			}
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				users[p.id] = user
			}
			return err
		})
	}
	return users, group.Wait()
}

// A naming is a key to be named as a recipient, with the team or link for which it is named.
type naming struct {
	quorum.User
	team, link string
	page       string           // of a link
	lapse      time.Duration    // of a link
	namedIn    *record.Record   // of a link that is named again, and must lapse when it would have
	patch      *statement.Patch // the delivery's patch, or nil
}

// namings returns a naming for each addressee in a. known may be nil.
func (a Addressees) namings(e Editor, id delivery.ID, known *record.Record, users map[identity.ID]quorum.User, patch *statement.Patch) (all []naming) {
	for _, p := range a.people() {
		all = append(all, naming{User: users[p.id], team: p.team, patch: patch})
	}
	for _, name := range a.Links {
		key := e.linkKey(id, known, name)
		link := naming{User: quorum.User{Public: key.Public()}, link: name, page: e.pages[name], lapse: e.LinkTerms.Expires, patch: patch}
		for _, line := range linksOf(known, name) {
			if line.ID == key.ID() {
				link.page, link.lapse, link.namedIn = line.Page, line.Lapse, known
			}
		}
		all = append(all, link)
	}
	return all
}

// apart splits people into the groups that one statement about the delivery may name. In format 2 each person has
// a statement of their own, so that no recipient need be shown another.
func apart[T any](a *statement.Admitted, people []T) iter.Seq[[]T] {
	if a.Format == statement.Format1 {
		return slices.Chunk(people, statement.MaxRecipients)
	}
	return slices.Chunk(people, 1)
}

// name returns the statements that name recipients, and the wrapped keys that
// are their attachments.
func name(h *home.Home, by issuer, a *statement.Admitted, seq int, recipients []naming, now time.Time) (namings []signed.Message, wrapped [][]byte, err error) {
	var all []statement.Recipient
	for _, r := range recipients {
		named, keys, err := equip(h, a, by.key, r.Public)
		if err != nil {
			return nil, nil, err
		}
		all, wrapped = append(all, named), append(wrapped, keys...)
	}
	for named := range apart(a, all) {
		body := statement.Recipients{Delivery: a.ID, Seq: seq, Time: now.UnixMilli(), Named: named}
		if a.Format != statement.Format1 {
			one := recipients[len(namings)]
			body.From, body.Member, body.Team = by.from, one.Member, one.team
			body.Link, body.Lapse, body.Page = one.link, one.lapse, one.page
			if one.namedIn != nil {
				line, _ := one.namedIn.Line(named[0].ID)
				body.Lapse = one.namedIn.LapseFrom(line, now)
			}
			if one.patch.Borrows() {
				body.LenderTicket = signed.Sign(h.Key, h.Network.ID, statement.Ticket{Delivery: one.patch.Base, Recipient: named[0].ID}).Signature
			}
		}
		namings = append(namings, signed.Sign(h.Key, h.Network.ID, body))
	}
	return namings, wrapped, nil
}

// equip signs a ticket for someone, and wraps the package's key and the listing's.
func equip(h *home.Home, a *statement.Admitted, key crypt.Key, to identity.Public) (_ statement.Recipient, wrapped [][]byte, _ error) {
	for _, k := range []crypt.Key{key, key.Listing()} {
		attachment, err := k.Wrap(to, a.ID)
		if err != nil {
			return statement.Recipient{}, nil, fmt.Errorf("wrap the key: %w", err)
		}
		wrapped = append(wrapped, attachment)
	}
	id := to.Card().ID()
	return statement.Recipient{
		ID:         id,
		Ticket:     signed.Sign(h.Key, h.Network.ID, statement.Ticket{Delivery: a.ID, Recipient: id}).Signature,
		PackageKey: statement.AttachmentHash(wrapped[0]),
		ListingKey: statement.AttachmentHash(wrapped[1]),
	}, wrapped, nil
}
