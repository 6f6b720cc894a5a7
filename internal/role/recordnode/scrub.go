package recordnode

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"time"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/system/wait"
)

// A survey is how far a node has got with checking and upgrading a store that was last written by another program,
// such as an earlier version.
type survey int32

const (
	foreign  survey = iota
	indexed         // the open claims and draws are listed
	summed          // the checksums are right
	verified        // the rows were not already damaged when they were summed
	renewed         // the versions, and what follows from withdrawals, are by today's rules
	labelled        // the members are found by their labels
)

const (
	// groups is how many first bytes a key can have.
	groups = 256
	// longestRead limits how long a scan of a bucket keeps one read transaction open, since that keeps pages from
	// being reused.
	longestRead = 100 * time.Millisecond
)

func (s *store) surveyed() survey { return survey(s.survey.Load()) }

// keepSound runs the [survey] if the store needs one, and then scrubs the store until ctx ends. Damage stops the node.
func (n *node) keepSound(ctx context.Context) {
	s := n.store
	steps := [labelled]func(context.Context) error{
		foreign: func(ctx context.Context) error { return cmp.Or(n.reviewWithdrawn(ctx), s.indexPledges(ctx)) },
		indexed: s.sumRows,
		summed: func(ctx context.Context) error {
			if err := s.verifyRows(ctx); err != nil {
				return err
			}
			return s.rebuildRows(ctx)
		},
		verified: func(ctx context.Context) error { return cmp.Or(n.reviewWithdrawn(ctx), s.renewVersions(ctx)) },
		renewed:  s.labelMembers,
	}
	for ctx.Err() == nil && s.surveyed() < labelled {
		done := s.surveyed()
		err := steps[done](ctx)
		if err == nil {
			err = s.update(ctx, func(t *txn) error { t.surveyed = done + 1; return nil })
		}
		if err != nil && ctx.Err() == nil {
			n.log.Error("can't survey the store", "err", err)
			_ = wait.Sleep(ctx, max(n.net.Timers.Gossip, tick))
		}
	}
	// The first pass is quick, so that a restart does not hide for long what the last run found.
	for pause := time.Duration(0); ctx.Err() == nil; pause = n.net.Timers.Scrub / groups {
		for first := 0; first < groups && ctx.Err() == nil; first++ {
			began := time.Now()
			_ = s.inspect(func(tx *bolt.Tx) error {
				if err := checkPagesOf(tx, byte(first)); errors.Is(err, errDamaged) {
					return err
				}
				return checkRows(tx, byte(first))
			})
			_ = wait.Sleep(ctx, max(pause, 3*time.Since(began)))
		}
	}
}

// inspect is like [query], for a long read, which holds up no commit.
func (s *store) inspect(read func(*bolt.Tx) error) error {
	begin := func() (*bolt.Tx, error) {
		s.syncing.RLock()
		defer s.syncing.RUnlock()
		return s.db.Begin(false)
	}
	err := guard(func() error {
		tx, err := begin()
		if err != nil {
			return err
		}
		defer func() { _ = tx.Rollback() }() // it only ends the read
		return read(tx)
	})
	if errors.Is(err, errDamaged) {
		s.fail(err)
	}
	return err
}

// eachRow visits at least the rows that are in a bucket from the call to its return.
func (s *store) eachRow(ctx context.Context, name []byte, visit func(tx *bolt.Tx, key, value []byte) error) (err error) {
	for from := []byte{}; from != nil && err == nil; err = cmp.Or(err, ctx.Err()) {
		err = s.inspect(func(tx *bolt.Tx) error {
			start, began := from, time.Now()
			from = nil
			for key, value := range scan(tx.Bucket(name), nil, start) {
				if err := visit(tx, key, value); err != nil {
					return err
				} else if time.Since(began) > longestRead {
					from = append(bytes.Clone(key), 0)
					break
				}
			}
			return nil
		})
	}
	return err
}

// sumRows makes the checksums fit the rows.
func (s *store) sumRows(ctx context.Context) error {
	off := tally{}
	for first := range groups {
		err := s.inspect(func(tx *bolt.Tx) error { maps.Copy(off, mismatches(tx, byte(first))); return nil })
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return s.update(ctx, func(t *txn) error {
		for key, by := range off {
			t.checks[key] ^= by
		}
		return nil
	})
}

// verifyRows checks all that proves itself: signatures, and attachments' hashes.
func (s *store) verifyRows(ctx context.Context) error {
	err := s.eachRow(ctx, indexBucket, func(tx *bolt.Tx, key, _ []byte) error {
		messages, err := s.signedIn(tx, key)
		for _, m := range messages {
			if err := m.Verify(s.net.ID); err != nil {
				return damaged("item "+delivery.ID(key).Short(), err)
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	return s.eachRow(ctx, attachmentsBucket, func(_ *bolt.Tx, key, data []byte) error { return checkAttachment(key, data) })
}

// signedIn returns the signed messages of an item.
func (s *store) signedIn(tx *bolt.Tx, key []byte) (messages []signed.Message, _ error) {
	if filing, err := filingIn(tx, delivery.ID(key)); err != nil {
		return nil, err
	} else if filing != nil {
		return filing.Statements(), nil
	} else if d, err := deputationIn(tx, digest.Hash(key)); err != nil {
		return nil, err
	} else if d != nil {
		return []signed.Message{d.Signed}, nil
	}
	value := tx.Bucket(inviteStatesBucket).Get(key)
	if value == nil {
		rs, err := s.replicaStateIn(tx, delivery.ID(key))
		if err != nil {
			return nil, err
		}
		for _, e := range rs.Set.Entries() {
			messages = append(append(messages, e.Statement), e.Votes...)
		}
		return messages, nil
	}
	inviteState, err := record.DecodeInviteState(value)
	if err != nil {
		return nil, damaged("a standing", err)
	}
	if m := inviteState.Member; m != nil {
		messages = append([]signed.Message{m.Membership.Invite, m.Membership.Claim}, m.Votes...)
	}
	if inviteState.Withdrawal != nil {
		messages = append(messages, *inviteState.Withdrawal)
	}
	if inviteState.Rank != nil {
		messages = append(messages, inviteState.Rank.Votes...)
	}
	return messages, nil
}

// checkAttachment checks an attachment against the hash in its key. data is nil if the node lacks the attachment.
func checkAttachment(key, data []byte) error {
	if hash := statement.AttachmentHash(data); data != nil && !bytes.Equal(key[digest.Size:], hash[:]) {
		return damaged("delivery "+delivery.ID(key).Short(), errors.New("an attachment does not have its hash"))
	}
	return nil
}
