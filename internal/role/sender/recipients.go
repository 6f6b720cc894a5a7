package sender

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/crypt"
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

// publicKeys fetches the full keys that ids stand for.
func publicKeys(ctx context.Context, records *quorum.Client, tracker *progress.Tracker, ids []identity.ID) ([]quorum.User, error) {
	keys := make([]quorum.User, len(ids))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(transport.MaxFlows()/12, 1)) // each asks every record node
	for i, id := range ids {
		group.Go(func() (err error) {
			keys[i], err = progress.Await(ctx, tracker, func() (quorum.User, error) { return records.User(ctx, id) })
			if fault.NotFound.Has(err) {
				return fault.WithHint(fault.Usage.Errorf("%s has not joined this network", id), "the recipient runs `baton join` first")
			}
			return err
		})
	}
	return keys, group.Wait()
}

// unnamed returns those of recipients that known, which may be nil, has never
// named. It may name others: `baton add` can come between two runs of a send.
func unnamed(known *record.Record, recipients []quorum.User) []quorum.User {
	if known == nil {
		return recipients
	}
	return slices.DeleteFunc(slices.Clone(recipients), func(public quorum.User) bool {
		_, named := known.Recipient(public.Card().ID())
		return named
	})
}

// apart returns people in the lists that one statement about a may hold. In format
// 2 that is one each, so that none need be shown another.
func apart[T any](a *statement.Admitted, people []T) iter.Seq[[]T] {
	if a.Format == statement.Format1 {
		return slices.Chunk(people, statement.MaxRecipients)
	}
	return slices.Chunk(people, 1)
}

// name returns the statements that name recipients, and the wrapped keys that
// are their attachments.
func name(h *home.Home, a *statement.Admitted, seq int, recipients []quorum.User) (namings []signed.Message, wrapped [][]byte, err error) {
	key := crypt.PackageKey(h.Key, a.Salt)
	var all []statement.Recipient
	for _, public := range recipients {
		id := public.Card().ID()
		for _, k := range []crypt.Key{key, key.Listing()} {
			attachment, err := k.Wrap(public.Public, a.ID)
			if err != nil {
				return nil, nil, fmt.Errorf("wrap the key: %w", err)
			}
			wrapped = append(wrapped, attachment)
		}
		all = append(all, statement.Recipient{
			ID:         id,
			Ticket:     signed.Sign(h.Key, h.Network.ID, statement.Ticket{Delivery: a.ID, Recipient: id}).Signature,
			PackageKey: statement.AttachmentHash(wrapped[len(wrapped)-2]),
			ListingKey: statement.AttachmentHash(wrapped[len(wrapped)-1]),
		})
	}
	now := time.Now().UnixMilli()
	for named := range apart(a, all) {
		naming := statement.Recipients{Delivery: a.ID, Seq: seq, Time: now, Named: named}
		if a.Format != statement.Format1 {
			naming.From, naming.Member = h.Member.Name, recipients[len(namings)].Member
		}
		namings = append(namings, signed.Sign(h.Key, h.Network.ID, naming))
	}
	return namings, wrapped, nil
}
