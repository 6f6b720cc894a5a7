package recordnode

import (
	"cmp"
	"context"
	"errors"
	"time"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
)

// guestsBucket has the keys of all who own a link. It is made by the first commit that needs it.
var guestsBucket = []byte("guests")

// voteForClaim answers anyone who has a link's key.
func (n *node) voteForClaim(ctx context.Context, from identity.ID, request wire.LinkRequest) (wire.LinkReply, error) {
	claim, err := signed.Open[statement.LinkClaim](request.Claim, n.net.ID)
	if err != nil {
		return wire.LinkReply{}, err
	}
	if err := n.checkName(claim.Member, claim.OwnerID()); err != nil {
		return wire.LinkReply{}, err
	}
	id, link := claim.Delivery, request.Claim.Author.ID()
	if filing, err := n.store.filing(id); err != nil {
		return wire.LinkReply{}, err
	} else if filing != nil {
		return n.voteForOwner(ctx, from, *filing, request)
	}
	var entries []record.Entry
	if request.Lock != nil {
		if _, err := record.NewSet(n.net, id).CheckLock(*request.Lock, link); err != nil {
			return wire.LinkReply{}, err
		}
		entries = append(entries, *request.Lock)
	}
	rs, verified, err := n.verify(id, entries)
	cast := func(old record.ReplicaState, now time.Duration) (_ record.ReplicaState, err error) {
		rs, err = n.learn(old, verified, now).VoteForClaim(request.Claim, from, now)
		return rs, err
	}
	if err == nil {
		_, err = cast(rs, 0) // a dry run, so that no refusal waits for the disk
	}
	if err == nil {
		err = cmp.Or(n.checkClaim(rs.Set.Record(), link, claim.OwnerID()), n.checkLapse(ctx, rs.Set, link))
	}
	if err == nil {
		if err = n.store.update(ctx, func(t *txn) error {
			return t.edit(id, func(old record.ReplicaState) (record.ReplicaState, error) { return cast(old, t.now) })
		}); err == nil {
			return wire.LinkReply{Votes: n.votes(id, request.Claim)}, nil
		}
	}
	switch {
	case errors.Is(err, record.ErrOutbid):
		return wire.LinkReply{Contest: rs.Contest(link)}, nil
	case errors.Is(err, record.ErrContext):
		return wire.LinkReply{}, errNotYours
	}
	return wire.LinkReply{}, err
}

// checkLapse refuses a bid for a link that has lapsed, unless a bid for that link has already had a quorum.
func (n *node) checkLapse(ctx context.Context, set *record.Set, link identity.ID) (err error) {
	r := set.Record()
	line, _ := r.Line(link)
	if line.Lapse == 0 || set.Locked(link) {
		return nil
	}
	if r.HandedOff.IsZero() { // the other nodes' timestamps may not have come yet
		if r, err = n.refresh(ctx, set); err != nil {
			return err
		}
		line, _ = r.Line(link)
	}
	if r.LinkLapsed(line, time.Now()) {
		return record.ErrLapsed
	}
	return nil
}

// aboutLinks answers anyone.
func (n *node) aboutLinks(context.Context, identity.ID, wire.None) (wire.AboutLinks, error) {
	return wire.AboutLinks{ProgramURL: n.dir.ProgramURL, Pages: true}, nil
}

// putGuest stores the keys of a link's owner, if e is a final claim.
func (t *txn) putGuest(e record.Entry) {
	if e.Statement.Kind != (statement.LinkClaim{}).Kind() {
		return
	}
	if claim, _ := signed.Decode[statement.LinkClaim](e.Statement); claim.Final {
		owner := claim.OwnerID()
		t.put(guestsBucket, owner[:], codec.Encode(claim.Owner))
	}
}

// guest returns the keys of someone who owns a link and has never joined, or nil.
func (s *store) guest(id identity.ID) (*identity.Public, error) {
	return query(s, func(tx *bolt.Tx) (public *identity.Public, _ error) {
		for range scan(tx.Bucket(membersBucket), id[:], nil) {
			return public, nil
		}
		if guests := tx.Bucket(guestsBucket); guests != nil && guests.Get(id[:]) != nil {
			return codec.Decode[*identity.Public](guests.Get(id[:]))
		}
		return public, nil
	})
}

// awaitsGuest reports whether id is a guest that may fetch some live delivery.
func (s *store) awaitsGuest(id identity.ID) bool {
	if guest, _ := s.guest(id); guest == nil {
		return false
	}
	awaits, _ := query(s, func(tx *bolt.Tx) (bool, error) {
		for key := range scan(tx.Bucket(partiesBucket), id[:], nil) {
			if tx.Bucket(liveBucket).Get(key) == nil {
				continue
			}
			if rs, err := s.replicaStateIn(tx, delivery.ID(key)); err == nil {
				if me, _ := rs.Set.SeenBy(id).Record().Recipient(id); !me.Revoked {
					return true, nil
				}
			}
		}
		return false, nil
	})
	return awaits
}
