package recordnode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
)

var errEnding = &wire.Refusal{Code: wire.Conflict, Reason: "the delivery is ending", Ending: true}

// write accepts entries from anyone, since they carry their own signatures and votes.
func (n *node) write(ctx context.Context, from identity.ID, request wire.WriteRequest) (wire.WriteReply, error) {
	id := request.Delivery
	if filing, err := n.store.filing(id); err != nil {
		return wire.WriteReply{}, err
	} else if filing != nil {
		return n.writeOwner(ctx, *filing, request)
	}
	if err := n.checkSigned(from, id, request.Entries); err != nil {
		return wire.WriteReply{}, err
	}
	rs, verified, err := n.verify(id, request.Entries)
	if err == nil {
		err = cmp.Or(n.checkCancel(from, rs.Set, verified), n.checkAuthors(from, rs.Set, verified), n.checkGrant(from, rs.Set, verified),
			n.checkLateNews(from, rs.Set, verified))
	}
	if err != nil {
		return wire.WriteReply{}, err
	}
	ended := false
	if request.UnlessLate && rs.Set.ChangesRecipients(verified) { // what one node stores spreads, and this one may have missed the end
		known, err := n.refresh(ctx, rs.Set)
		if err != nil {
			return wire.WriteReply{}, err
		}
		ended = known.Ended()
	}
	if _, heard := rs.Hear(from, request.Entries, 0); heard || rs.Set.Merge(verified) != rs.Set || len(rs.Set.UndatedAmong(request.Date, n.key.ID())) > 0 {
		err = n.store.update(ctx, func(t *txn) error {
			return t.edit(id, func(rs record.ReplicaState) (record.ReplicaState, error) {
				if request.UnlessLate && rs.Misses(verified) || ended && rs.Set.ChangesRecipients(verified) {
					return rs, errEnding
				}
				rs, _ = n.learn(rs, verified, t.now, request.Date...).Hear(from, request.Entries, t.now)
				return rs, nil
			})
		})
		if err == nil {
			rs, err = n.store.replicaState(id)
		}
	}
	if err != nil {
		return wire.WriteReply{}, err
	}
	reply := wire.WriteReply{Stored: n.signStored(request), Late: rs.Late(request.Entries)}
	if len(request.Date) > 0 {
		seen, _, err := n.store.seenBy(rs.Set, from)
		if err != nil {
			return wire.WriteReply{}, err
		}
		reply.Timestamps = seen.Timestamps(request.Date)
	}
	return reply, nil
}

func (n *node) signStored(request wire.WriteRequest) signed.Message {
	return signed.Sign(n.key, n.net.ID, record.Stored{Delivery: request.Delivery, Digest: record.Digest(request.Entries), Epoch: n.now().Epoch})
}

// checkSigned verifies all signatures up front for a caller who may not see the whole record. From the way in
// which forgeries are refused, such a caller could otherwise learn who is named and who has signed.
func (n *node) checkSigned(from identity.ID, id delivery.ID, entries []record.Entry) error {
	rs, err := n.store.replicaState(id)
	if err != nil || rs.Set.Readable(from) && rs.Set.SliceOf(from) == (identity.ID{}) && !rs.Set.Appointed(from) {
		return err
	}
	return record.CheckSigned(n.net, entries)
}

// verify returns the node's replica state, and its set with entries added. Signatures
// are checked here, on the caller's goroutine, and not during a commit.
func (n *node) verify(id delivery.ID, entries []record.Entry) (record.ReplicaState, *record.Set, error) {
	rs, err := n.store.replicaState(id)
	if err != nil {
		return rs, nil, err
	}
	verified, err := rs.Set.Add(rs.Set.WithoutSecondReceipts(entries)...)
	if err != nil {
		return rs, nil, err
	} else if err := n.checkForged(rs, verified); err != nil {
		return rs, nil, err
	} else if rs.Set.Backdates(verified) || rs.Revives(verified) { // if it is genuine, a peer has it, and the next merge brings it
		return rs, nil, wire.Unavailable.Refuse("what a former record node has signed is taken only from the present ones")
	}
	return rs, verified, nil
}

// learn returns rs with the entries of verified, and with the node's timestamps on those entries and on the
// statements in asked.
func (n *node) learn(rs record.ReplicaState, verified *record.Set, now time.Duration, asked ...digest.Hash) record.ReplicaState {
	learned := rs.Set.Learn(verified, asked, n.key, time.Now())
	if !n.isReady() {
		return rs.CatchUp(learned, now)
	}
	return rs.Merge(learned, now)
}

// gather collects a quorum's votes for the sender. The node votes first itself, so that only a valid request sets
// the other nodes to work.
func (n *node) gather(ctx context.Context, from identity.ID, request wire.VoteRequest) (wire.Gathered, error) {
	if n.now().IsRecordNode(from) {
		return wire.Gathered{}, errNotYours
	}
	if _, err := n.vote(ctx, from, request); err != nil {
		return wire.Gathered{}, err
	}
	gathered, err := n.quorum.Gather(ctx, request)
	if err != nil {
		return gathered, wire.Unavailable.Refuse(err.Error())
	}
	return gathered, nil
}

// vote handles the sender's request for votes, even if another node passes it on. Such a node can do no more than
// the network could: deliver late what the sender has signed and sent.
func (n *node) vote(ctx context.Context, from identity.ID, request wire.VoteRequest) (wire.Votes, error) {
	if len(request.Proposals) > wire.MaxProposals {
		return wire.Votes{}, wire.Malformed.Refuse(fmt.Sprintf("at most %d statements are put to the vote at once", wire.MaxProposals))
	}
	id := request.Delivery
	if err := n.checkSigned(from, id, request.Entries); err != nil {
		return wire.Votes{}, err
	}
	rs, verified, err := n.verify(id, request.Entries)
	if err != nil {
		return wire.Votes{}, err
	}
	if a := verified.Admitted(); a == nil || a.Sender != from && !bringsOwn(verified, from, request) && !n.now().IsRecordNode(from) {
		return wire.Votes{}, errNotYours
	}
	cast := func(rs record.ReplicaState, now time.Duration) (_ record.ReplicaState, err error) {
		if rs, err = n.learn(rs, verified, now).VoteAll(request.Proposals, now); errors.Is(err, record.ErrConflict) && rs.Set.Record().Release != nil {
			return rs, released(rs.Set.Record())
		} else if errors.Is(err, record.ErrConflict) && (rs.Ending() || rs.Cancelling()) {
			return rs, &wire.Refusal{Code: wire.Conflict, Reason: err.Error(), Ending: true}
		}
		return rs, err
	}
	if rs, err = n.store.withoutDismissed(rs, request.Proposals...); err != nil {
		return wire.Votes{}, err
	}
	if rs, err = cast(rs, 0); err != nil { // a dry run, which also gives a certificate its seal
		return wire.Votes{}, err
	}
	attachments, err := n.checkAttachments(rs, request)
	if err == nil {
		err = n.checkProposals(rs, request)
	}
	if err != nil || request.Trial {
		return wire.Votes{}, err
	}
	err = n.store.update(ctx, func(t *txn) error {
		if err := cmp.Or(t.checkDeputies(rs.Set, request.Proposals), t.checkHandoff(rs.Set, request.Proposals)); err != nil {
			return err
		}
		if err := t.edit(id, func(rs record.ReplicaState) (record.ReplicaState, error) {
			if err := t.checkWidenings(rs, request.Proposals); err != nil {
				return rs, err
			}
			rs, putBack := rs.SetAside(waived(t.tx, rs.Set, request.Proposals))
			rs, err := cast(rs, t.now)
			return putBack(rs), err
		}); err != nil {
			return err
		}
		for hash, data := range attachments {
			t.attach(id, hash, data)
		}
		return nil
	})
	if err != nil {
		return wire.Votes{}, err
	}
	return n.votes(id, request.Proposals...), nil
}

// checkAttachments returns those of the request's attachments that its proposals name.
func (n *node) checkAttachments(rs record.ReplicaState, request wire.VoteRequest) (named map[digest.Hash][]byte, err error) {
	given := map[digest.Hash][]byte{}
	for _, data := range request.Attachments {
		given[statement.AttachmentHash(data)] = data
	}
	n.relays.refresh()
	var readErr error
	evidence := record.Evidence{
		Attachment: func(hash digest.Hash) []byte {
			if data, ok := given[hash]; ok {
				return data
			}
			data, err := n.store.attachment(request.Delivery, hash)
			readErr = cmp.Or(readErr, err)
			return data
		},
		Roster: n.registry.Roster(),
		Relay: func(id identity.ID) (roster.Relay, bool) {
			relay, ok := n.relays.get(id)
			return relay, ok && !n.store.isWithdrawn(relay.Serial)
		},
	}
	named = map[digest.Hash][]byte{}
	for _, m := range request.Proposals {
		if err := rs.CheckAttachments(m, evidence); err != nil {
			return nil, cmp.Or(readErr, err)
		}
		for _, hash := range record.Attachments(m) {
			if data, ok := given[hash]; ok {
				named[hash] = data
			}
		}
	}
	return named, nil
}
