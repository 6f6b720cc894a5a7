package recordnode

// This file keeps the upload links, and serves their makers and holders. requested.go judges the deliveries that come by them.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
)

// These buckets are created by the first commit that needs them.
var (
	filingsBucket = []byte("filings")
	filersBucket  = []byte("filers") // the maker and the owner of each filing
	usesBucket    = []byte("uses")   // the deliveries of each
)

// A link is listed until filingListed after it has lapsed, and a member has at most maxFilings listed.
const (
	filingListed = 90 * 24 * time.Hour
	maxFilings   = 2000
)

// filingIn returns nil if id names no upload link that the node knows.
func filingIn(tx *bolt.Tx, id delivery.ID) (f *record.Filing, err error) {
	if value := get(tx, filingsBucket, id[:]); value != nil {
		if f, err = codec.Decode[*record.Filing](value); err != nil {
			return nil, damaged("an upload link", err)
		}
	}
	return f, nil
}

func (s *store) filing(id delivery.ID) (*record.Filing, error) {
	return query(s, func(tx *bolt.Tx) (*record.Filing, error) { return filingIn(tx, id) })
}

// filingsOf returns the links that user has made or owns, and that lapse after since.
func filingsOf(tx *bolt.Tx, user identity.ID, since time.Time) (all []record.Filing, _ error) {
	for id, value := range scan(tx.Bucket(filersBucket), user[:], nil) {
		if lapses, _ := codec.Decode[int64](value); lapses < since.UnixMilli() {
			continue
		}
		f, err := filingIn(tx, delivery.ID(id))
		if f == nil {
			return nil, cmp.Or(err, damaged("an upload link", errors.New("it is listed and not there")))
		}
		all = append(all, *f)
	}
	return all, nil
}

func rowsOfFiling(f record.Filing) (rows []derivedRow) {
	terms := f.Terms()
	for _, user := range []identity.ID{terms.By, f.Owner()} {
		if user != (identity.ID{}) {
			rows = append(rows, exactRow(filersBucket, join(user[:], terms.ID[:]), codec.Encode(terms.Lapses().UnixMilli())))
		}
	}
	return rows
}

// file merges a checked filing, and returns the result.
func (t *txn) file(news record.Filing) (record.Filing, error) {
	id := news.ID()
	old, err := filingIn(t.tx, id)
	if err != nil {
		return news, err
	}
	f := cmp.Or(old, new(record.Filing)).Merge(news)
	t.put(filingsBucket, id[:], codec.Encode(f))
	t.index(digest.Hash(id), f.Digest())
	for _, row := range rowsOfFiling(f) {
		t.put(row.bucket, row.key, row.value)
	}
	if f.Final != nil {
		t.putGuest(*f.Final)
	}
	for use := range scan(t.tx.Bucket(usesBucket), id[:], nil) {
		t.recount[delivery.ID(use)] = true
	}
	return f, nil
}

// file stores an upload link that the calling member has made. The reply is computed in the commit that stores it,
// so it shows every handoff for which the node voted before a retraction.
func (n *node) file(ctx context.Context, from identity.ID, f record.Filing) (wire.Filed, error) {
	if err := f.Check(n.net); err != nil {
		return wire.Filed{}, err
	} else if f.Terms().By != from {
		return wire.Filed{}, wire.Forbidden.Refuse("only its maker may file an upload link")
	} else if err := n.claim(ctx, f.Member, from); err != nil {
		return wire.Filed{}, err
	} else if err := n.checkRoomFor(f); err != nil {
		return wire.Filed{}, err
	}
	var reply wire.Filed
	if err := n.store.update(ctx, func(t *txn) error {
		merged, err := t.file(f)
		if err != nil {
			return err
		}
		uses, err := t.usesOf(f.ID())
		reply = uses.filed(merged)
		return err
	}); err != nil {
		return wire.Filed{}, err
	}
	return reply, nil
}

// checkRoomFor bounds what a member's links take of the store.
func (n *node) checkRoomFor(f record.Filing) error {
	since := time.Now().Add(-filingListed)
	_, err := query(n.store, func(tx *bolt.Tx) (none struct{}, _ error) {
		if old, err := filingIn(tx, f.ID()); err != nil || old != nil {
			return none, err
		} else if time.Since(f.Terms().Lapses()) > time.Hour {
			return none, record.ErrLapsed
		}
		listed, err := filingsOf(tx, f.Terms().By, since)
		if len(listed) >= maxFilings {
			err = wire.Conflict.Refuse(fmt.Sprintf("a member has at most %d upload links, counting those that lapsed in the last 90 days", maxFilings))
		}
		return none, err
	})
	return err
}

func (n *node) filings(_ context.Context, from identity.ID, _ wire.None) (codec.List[wire.Filed], error) {
	return query(n.store, func(tx *bolt.Tx) (reply codec.List[wire.Filed], _ error) {
		all, err := filingsOf(tx, from, time.Now().Add(-filingListed))
		for _, f := range all {
			if f.Terms().By == from {
				uses, unread := n.store.usesIn(tx, f.ID())
				reply, err = append(reply, uses.filed(f)), cmp.Or(err, unread)
			}
		}
		return reply, err
	})
}

// showFiling returns an upload link's state. A link that can no longer be used is shown only to its maker and its owner.
func (n *node) showFiling(_ context.Context, from identity.ID, request signed.Message) (wire.Filed, error) {
	look, err := n.openLook(from, request)
	if err != nil {
		return wire.Filed{}, err
	}
	f, err := n.store.filing(look.Delivery)
	if f == nil || f.Terms().Link != look.Link {
		return wire.Filed{}, cmp.Or(err, error(errNotYours))
	} else if err := n.checkMaker(*f); err != nil {
		return wire.Filed{}, err
	} else if err := f.Allows(from, time.Now()); err != nil && from != f.Owner() && from != f.Terms().By {
		return wire.Filed{}, err
	}
	uses, err := n.store.uses(f.ID())
	return uses.filed(*f), err
}

var errVoidRequest = fmt.Errorf("%w: the network's operator has withdrawn its maker's invite", record.ErrConflict)

func (n *node) checkMaker(f record.Filing) error {
	if n.store.isWithdrawn(f.Member.Terms().Serial) {
		return errVoidRequest
	}
	return nil
}

// voteForOwner is like [node.voteForClaim], for an upload link.
func (n *node) voteForOwner(ctx context.Context, from identity.ID, f record.Filing, request wire.LinkRequest) (wire.LinkReply, error) {
	shown := record.Filing{Request: f.Request, Member: f.Member, Name: f.Name, Lock: request.Lock}
	if err := cmp.Or(shown.Check(n.net), n.checkMaker(f)); err != nil {
		return wire.LinkReply{}, err
	}
	id := f.ID()
	cast := func(old record.Filing) (err error) {
		f, err = old.Merge(shown).VoteForClaim(n.net, request.Claim, from, time.Now())
		return err
	}
	err := cast(f) // a dry run, so that no refusal waits for the disk
	if err == nil {
		err = n.store.update(ctx, func(t *txn) error {
			old, err := filingIn(t.tx, id)
			if err == nil {
				err = cast(*old)
			}
			if err == nil {
				_, err = t.file(f)
			}
			return err
		})
	}
	if errors.Is(err, record.ErrOutbid) {
		return wire.LinkReply{Contest: f.Contest()}, nil
	} else if err != nil {
		return wire.LinkReply{}, err
	}
	return wire.LinkReply{Votes: n.votes(id, request.Claim)}, nil
}

// writeOwner is like [node.write], for the final claim to an upload link.
func (n *node) writeOwner(ctx context.Context, f record.Filing, request wire.WriteRequest) (wire.WriteReply, error) {
	if len(request.Entries) != 1 {
		return wire.WriteReply{}, errNotYours
	}
	f.Final = &request.Entries[0]
	if err := f.Check(n.net); err != nil {
		return wire.WriteReply{}, err
	} else if err := n.store.update(ctx, filer(f)); err != nil {
		return wire.WriteReply{}, err
	}
	return wire.WriteReply{Stored: n.signStored(request)}, nil
}

func filer(f record.Filing) func(*txn) error {
	return func(t *txn) error {
		_, err := t.file(f)
		return err
	}
}

// checkFiling is like [node.checkItem], for an upload link.
func (n *node) checkFiling(key digest.Hash, encoded []byte) (func(*txn) error, error) {
	f, err := codec.Decode[record.Filing](encoded)
	if err != nil {
		n.noteUnreadable(key)
		return nil, nil
	} else if digest.Hash(f.ID()) != key {
		return nil, bad(errNoProgress)
	} else if err := f.Check(n.net); err != nil {
		return nil, bad(err)
	}
	return filer(f), nil
}
