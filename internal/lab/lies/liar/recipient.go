package liar

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/home"
	"baton/internal/lab/lies/front"
)

// A Forgery is one try at speaking for another, and what came of it.
type Forgery struct {
	What     string `json:"what"`
	Accepted int    `json:"accepted"` // by this many record nodes
}

// Forge has a recipient of a delivery that was handed off sign in the names of
// victim, who is another recipient, of the sender and of the record nodes, and
// ask for victim's key. It asks each record node directly, and knows all that
// is in the sender's proof.
func Forge(ctx context.Context, h *home.Home, proof []byte, victim identity.ID) ([]Forgery, error) {
	u, err := newUser(h)
	if err != nil {
		return nil, err
	}
	defer u.Close()
	r, err := record.VerifyProof(proof, h.Network)
	if err != nil {
		return nil, err
	}
	id := r.ID
	named, ok := r.Recipient(victim)
	if !ok || r.Seal == nil {
		return nil, errors.New("the delivery must be handed off, and name the victim")
	}
	public, err := u.Records.User(ctx, victim)
	if err != nil {
		return nil, err
	}
	var forgeries []Forgery
	for _, f := range u.forgeries(r, public.Card(), named.Ticket) {
		written := accepted(ctx, u, wire.RecordWrite, wire.WriteRequest{Delivery: id, Entries: []record.Entry{f.entry}})
		voted := accepted(ctx, u, wire.RecordVote, wire.VoteRequest{Delivery: id, Proposals: []signed.Message{f.entry.Statement}})
		forgeries = append(forgeries, Forgery{f.what, max(written, voted)})
	}
	theft := wire.AttachmentRequest{Delivery: id, Hash: named.PackageKey}
	return append(forgeries, Forgery{"the victim's wrapped key", accepted(ctx, u, wire.RecordAttachment, theft)}), context.Cause(ctx)
}

type forged struct {
	what  string
	entry record.Entry
}

func (u user) forgeries(r *record.Record, victim identity.Card, ticket identity.Signature) (all []forged) {
	add := func(what string, m signed.Message, votes ...signed.Message) {
		all = append(all, forged{fmt.Sprintf("%s %s", m.Kind, what), record.Entry{Statement: m, Votes: votes}})
	}
	complete := statement.Complete{Delivery: r.ID, Root: r.Seal.Root}
	for _, body := range []signed.Body{complete, statement.Collected{Delivery: r.ID}, statement.Failed{Delivery: r.ID, Seq: 1}} {
		m := u.Sign(body)
		add("under the victim's name", signed.Attach(victim, body, m.Signature))
		add("with the victim's ticket as its signature", signed.Attach(victim, body, ticket))
		spliced := signed.Attach(identity.Card{Signing: m.Author.Signing, Wrapping: victim.Wrapping}, body, m.Signature)
		add("under half of the victim's card", spliced)
	}
	add("from a stranger", signed.Sign(identity.NewKey(), u.Network.ID, complete))
	complete.Root[0]++
	add("for another root", u.Sign(complete))
	cancel := r.Admitted.Cancelling(r.NextSeq, time.Now())
	add("in its own name", u.Sign(cancel))
	add("under the sender's name", signed.Attach(r.Admitted.Grant.Offer.Author, cancel, u.Sign(cancel).Signature))
	add("as if a record node", u.Sign(statement.ReleaseVote{Delivery: r.ID, Reason: statement.Delivered}))
	revoke := u.Sign(statement.Revoke{Delivery: r.ID, Seq: r.NextSeq, Revoked: []identity.ID{victim.ID()}})
	add("with its own votes", revoke, slices.Repeat([]signed.Message{u.Sign(statement.Vote{Delivery: r.ID, For: revoke.Hash()})}, u.Network.Quorum())...)
	return all
}

func accepted[Request, Reply any](ctx context.Context, u user, call wire.Call[Request, Reply], request Request) (nodes int) {
	for _, node := range u.Network.Records {
		if _, err := front.Ask(ctx, u.Actor, node, call, request); err == nil {
			nodes++
		}
	}
	return nodes
}
