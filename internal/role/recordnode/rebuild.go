package recordnode

import (
	"bytes"
	"context"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/network"
	"baton/internal/core/record"
)

// A derivedRow is a row that can be recomputed from the signed rows.
type derivedRow struct {
	bucket, key, value []byte
	sound              func(stored []byte) bool // if nil, any value will do
}

// rebuildRows writes anew the derived rows that were damaged before the store had checksums.
func (s *store) rebuildRows(ctx context.Context) error {
	var writes []func(*txn) error
	err := s.eachRow(ctx, indexBucket, func(tx *bolt.Tx, key, _ []byte) error {
		rows, err := s.unsoundRows(tx, key)
		if len(rows) > 0 {
			item := bytes.Clone(key)
			writes = append(writes, func(t *txn) error { return t.rebuild(item) })
		}
		return err
	})
	if err != nil {
		return err
	}
	return s.updateAll(ctx, writes)
}

func (t *txn) rebuild(item []byte) error {
	rows, err := t.store.unsoundRows(t.tx, item)
	for _, row := range rows {
		t.put(row.bucket, row.key, row.value)
		if bytes.Equal(row.bucket, withdrawnBucket) {
			t.withdrawn[network.Serial(row.key)] = true
		}
	}
	return err
}

// unsoundRows returns an item's derived rows that are missing from the store, or wrong there.
func (s *store) unsoundRows(tx *bolt.Tx, item []byte) (unsound []derivedRow, _ error) {
	var rows []derivedRow
	if value := tx.Bucket(inviteStatesBucket).Get(item); value != nil {
		inviteState, err := record.DecodeInviteState(value)
		if err != nil {
			return nil, damaged("a standing", err)
		}
		rows = rowsOfInviteState(inviteState)
	} else if filing, err := filingIn(tx, delivery.ID(item)); err != nil {
		return nil, err
	} else if filing != nil {
		rows = rowsOfFiling(*filing)
	} else if d, err := deputationIn(tx, digest.Hash(item)); err != nil {
		return nil, err
	} else if d != nil {
		rows = append(rows, rowOfDeputation(*d))
	} else {
		rs, err := s.replicaStateIn(tx, delivery.ID(item))
		if err != nil {
			return nil, err
		}
		rows = rowsOfSet(rs.Set)
	}
	for _, row := range rows {
		if stored := get(tx, row.bucket, row.key); stored == nil || row.sound != nil && !row.sound(stored) {
			unsound = append(unsound, row)
		}
	}
	return unsound, nil
}

func exactRow(bucket, key, value []byte) derivedRow {
	return derivedRow{bucket, key, value, func(stored []byte) bool { return bytes.Equal(stored, value) }}
}

func rowsOfInviteState(s record.InviteState) (rows []derivedRow) {
	if s.Member != nil {
		member := s.Member.ID()
		rows = append(rows, exactRow(claimsBucket, s.Serial[:], member[:]), derivedRow{membersBucket, join(member[:], s.Serial[:]), marked, nil})
	}
	if s.Withdrawal != nil {
		rows = append(rows, derivedRow{withdrawnBucket, s.Serial[:], marked, nil})
	}
	return rows
}

func rowsOfSet(set *record.Set) (rows []derivedRow) {
	id, summary := set.ID(), set.Summary()
	rows = append(rowsOfUse(set), rowsOfAppointed(set)...)
	for _, party := range set.Parties() {
		rows = append(rows, derivedRow{partiesBucket, join(party[:], id[:]), marked, nil})
	}
	if summary.Seal != nil {
		rows = append(rows, exactRow(rootsBucket, id[:], summary.Seal.Root[:]))
	}
	if summary.Release != nil {
		rows = append(rows, exactRow(releasesBucket, id[:], codec.Encode(summary.Release)))
	}
	return rows
}
