package recordnode

import (
	"bytes"
	"errors"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
)

// query runs read on the store as it was last synced.
func query[T any](s *store, read func(*bolt.Tx) (T, error)) (result T, err error) {
	s.syncing.RLock()
	defer s.syncing.RUnlock()
	err = guard(func() error {
		return s.db.View(func(tx *bolt.Tx) (err error) {
			result, err = read(tx)
			return err
		})
	})
	if errors.Is(err, errDamaged) {
		s.fail(err)
	}
	return result, err
}

// get returns a row's value, or nil. The bucket need not exist yet.
func get(tx *bolt.Tx, name, key []byte) []byte {
	if bucket := tx.Bucket(name); bucket != nil {
		return bucket.Get(key)
	}
	return nil
}

// replicaState returns what the node has of a delivery, which may be nothing.
func (s *store) replicaState(id delivery.ID) (record.ReplicaState, error) {
	if rs, ok := s.recall(id); ok {
		return rs, nil
	}
	return query(s, func(tx *bolt.Tx) (record.ReplicaState, error) {
		rs, err := s.replicaStateIn(tx, id)
		if err == nil {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.remember(rs)
		}
		return rs, err
	})
}

func (s *store) replicaStateIn(tx *bolt.Tx, id delivery.ID) (rs record.ReplicaState, err error) {
	if rs, ok := s.recall(id); ok {
		return rs, nil
	}
	defer func() {
		if err != nil {
			err = damaged("delivery "+id.Short(), err)
		}
	}()
	entries, err := entriesIn(tx, id)
	if err != nil {
		return rs, err
	}
	rs.Node = s.self
	if rs.Set, err = record.Restore(s.net, id, entries); err != nil {
		return rs, err
	}
	indexed := tx.Bucket(indexBucket).Get(id[:])
	if len(entries) == 0 && (indexed == nil || tx.Bucket(inviteStatesBucket).Get(id[:]) != nil || get(tx, filingsBucket, id[:]) != nil || get(tx, deputationsBucket, id[:]) != nil) { // a caller may name any item's key
		return rs, nil
	}
	names := func(sum digest.Hash) bool { return bytes.Equal(sum[:], indexed) }
	if !names(rs.Set.Sum()) && !names(rs.Set.Digest()) { // earlier versions stored the second
		return rs, errors.New("its statements don't give their digest")
	}
	rs.Notes, err = codec.Decode[record.Notes](tx.Bucket(notesBucket).Get(id[:]))
	return rs, err
}

// attachment returns nil if the node lacks it.
func (s *store) attachment(id delivery.ID, hash digest.Hash) ([]byte, error) {
	return query(s, func(tx *bolt.Tx) ([]byte, error) {
		key := join(id[:], hash[:])
		data := tx.Bucket(attachmentsBucket).Get(key)
		return bytes.Clone(data), checkAttachment(key, data)
	})
}

// wanted returns a page of the attachments that entries name and the node lacks.
func (s *store) wanted(after wire.AttachmentRequest) ([]wire.AttachmentRequest, error) {
	return query(s, func(tx *bolt.Tx) (page []wire.AttachmentRequest, _ error) {
		for key := range scan(tx.Bucket(wantedBucket), nil, join(after.Delivery[:], after.Hash[:], marked)) {
			page = append(page, wire.AttachmentRequest{Delivery: delivery.ID(key), Hash: digest.Hash(key[digest.Size:])})
			if len(page) == wire.MaxFetched {
				break
			}
		}
		return page, nil
	})
}

func (s *store) releases(ids []delivery.ID) (wire.ReleasesReply, error) {
	return query(s, func(tx *bolt.Tx) (reply wire.ReleasesReply, _ error) {
		for _, id := range ids {
			if value := tx.Bucket(releasesBucket).Get(id[:]); value != nil {
				votes, err := codec.Decode[[]signed.Message](value)
				if err != nil {
					return reply, err
				}
				reply.Released = append(reply.Released, wire.Ended{Delivery: id, Release: votes})
			} else if tx.Bucket(liveBucket).Get(id[:]) == nil {
				reply.Unknown = append(reply.Unknown, id)
			}
		}
		return reply, nil
	})
}

func inviteStateIn(tx *bolt.Tx, serial network.Serial) (record.InviteState, error) {
	key := inviteStateKey(serial)
	value := tx.Bucket(inviteStatesBucket).Get(key[:])
	if value == nil {
		return record.InviteState{Serial: serial}, nil
	}
	inviteState, err := record.DecodeInviteState(value)
	if err != nil {
		return inviteState, damaged("a standing", err)
	}
	return inviteState, nil
}

// member returns a user's keys if any of its invites is valid.
func (s *store) member(id identity.ID) (wire.KeyReply, error) {
	return query(s, func(tx *bolt.Tx) (reply wire.KeyReply, _ error) {
		for serial := range scan(tx.Bucket(membersBucket), id[:], nil) {
			inviteState, err := inviteStateIn(tx, network.Serial(serial))
			if err != nil {
				return reply, err
			}
			if inviteState.Member.Terms().Role != network.User {
				continue
			}
			if inviteState.Withdrawal == nil {
				reply = wire.KeyReply{Public: &inviteState.Member.Public}
				if inviteState.Member.Membership.Name.Text != "" {
					reply.Member = &inviteState.Member.Membership
				}
				return reply, nil
			}
			reply.Withdrawn = true
		}
		return reply, nil
	})
}

// claimant returns the identity to which an invite is tied, or the zero id.
func (s *store) claimant(serial network.Serial) (identity.ID, error) {
	return query(s, func(tx *bolt.Tx) (id identity.ID, _ error) {
		copy(id[:], tx.Bucket(claimsBucket).Get(serial[:]))
		return id, nil
	})
}

// knows reports whether id is a member, or a party to some delivery.
func (s *store) knows(id identity.ID) (bool, error) {
	return query(s, func(tx *bolt.Tx) (bool, error) {
		for _, bucket := range [][]byte{membersBucket, partiesBucket} {
			for range scan(tx.Bucket(bucket), id[:], nil) {
				return true, nil
			}
		}
		return false, nil
	})
}

func (s *store) bucketGroupSums() [wire.BucketGroups]digest.Hash {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.bucketGroups
}

func (s *store) bucketGroup(i int) wire.BucketGroup {
	s.mu.Lock()
	defer s.mu.Unlock()
	return wire.BucketGroup{Group: i, Buckets: [wire.BucketsPerGroup]digest.Hash(s.sums[i*wire.BucketsPerGroup:])}
}

func (s *store) indexPage(request wire.IndexRequest) (wire.IndexReply, error) {
	return query(s, func(tx *bolt.Tx) (page wire.IndexReply, _ error) {
		for _, hashBucket := range request.Buckets {
			from := hashBucketStart(hashBucket)
			if after := join(request.After[:], marked); bytes.Compare(after, from) > 0 {
				from = after
			}
			for key, value := range scan(tx.Bucket(indexBucket), nil, from) {
				if hashBucketOf(key) != hashBucket {
					break
				}
				page.Rows = append(page.Rows, wire.IndexRow{Key: digest.Hash(key), Digest: digest.Hash(value)})
				if len(page.Rows) == wire.MaxIndexRows {
					return page, nil
				}
			}
		}
		return page, nil
	})
}

// differing returns those rows that the node's own index lacks.
func (s *store) differing(rows []wire.IndexRow) ([]wire.IndexRow, error) {
	return query(s, func(tx *bolt.Tx) (lacking []wire.IndexRow, _ error) {
		for _, row := range rows {
			if !bytes.Equal(tx.Bucket(indexBucket).Get(row.Key[:]), row.Digest[:]) {
				lacking = append(lacking, row)
			}
		}
		return lacking, nil
	})
}

// item returns a delivery, an invite or an upload link for another record node, or nil. It
// leaves the cache to the deliveries that users ask for.
func (s *store) item(key digest.Hash, request wire.ItemsRequest) (*wire.Item, error) {
	return query(s, func(tx *bolt.Tx) (*wire.Item, error) {
		if inviteState := tx.Bucket(inviteStatesBucket).Get(key[:]); inviteState != nil {
			return &wire.Item{InviteState: bytes.Clone(inviteState)}, nil
		} else if filing := get(tx, filingsBucket, key[:]); filing != nil {
			return &wire.Item{Filing: bytes.Clone(filing)}, nil
		} else if d, err := deputationIn(tx, key); err != nil {
			return nil, err
		} else if d != nil {
			return &wire.Item{Deputation: &d.Signed}, nil
		}
		rs, err := s.replicaStateIn(tx, delivery.ID(key))
		if err != nil || rs.Set.Len() == 0 {
			return nil, err
		}
		item := new(wire.Item)
		if item.Entries, item.Next = rs.Set.Page(request.Have, request.From, wire.PageBytes); item.Next != nil {
			return item, nil
		}
		item.Open, item.Ages = rs.Aged(s.clock.now())
		size := 0
		for _, data := range scan(tx.Bucket(attachmentsBucket), key[:], nil) {
			if size += len(data); !request.Attached || size > wire.MaxAttachedBytes {
				break
			}
			item.Attachments = append(item.Attachments, bytes.Clone(data))
		}
		return item, nil
	})
}
