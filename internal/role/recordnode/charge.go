package recordnode

import (
	"cmp"
	"encoding/binary"
	"slices"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/admission"
	"baton/internal/core/codec"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/statement"
)

// unlisted is the value of a party's row that only a search by id finds.
var unlisted = []byte{2}

// keptKey is the row of the meta bucket that sums what an invite's ended deliveries cost.
func keptKey(invite network.Serial) []byte { return join([]byte("kept"), invite[:]) }

func keptIn(tx *bolt.Tx, invite network.Serial) int64 {
	kept, _ := binary.Varint(tx.Bucket(metaBucket).Get(keptKey(invite))) // 0 for no row
	return kept
}

// recordBytes returns what is charged to an invite on this node.
func (n *node) recordBytes(invite network.Serial) (int64, error) {
	kept, err := query(n.store, func(tx *bolt.Tx) (int64, error) { return keptIn(tx, invite), nil })
	return kept + n.live.recordBytes(invite), err
}

// checkGrant refuses a new grant whose invite has used up its room on record. Grants can be saved up, and each
// takes space even if it is released at once. A relay may still write such a grant, since it could otherwise never
// delete the lots.
func (n *node) checkGrant(from identity.ID, own, verified *record.Set) error {
	if own.Len() > 0 || verified.Len() == 0 || n.now().IsRecordNode(from) {
		return nil
	}
	onRecord, err := n.recordBytes(inviteOf(verified.Admitted().Offer).Serial)
	if _, isRelay := n.registry.Roster().Get(from); err != nil || isRelay {
		return err
	}
	return refusalOf(admission.CheckRecordToAdd(onRecord))
}

// checkLateNews refuses progress and failures that come after the release, once the invite has no room on record.
// No room was set aside for them, and they change nothing. A receipt still counts, from those whom [setAside] expects.
func (n *node) checkLateNews(from identity.ID, own, verified *record.Set) error {
	if verified == own || own.Summary().Release == nil || n.now().IsRecordNode(from) {
		return nil
	}
	unpaid := !verified.Certified() && len(mayFinish(verified.Record())) > len(mayFinish(own.Record()))
	for _, e := range verified.Since(own) {
		kind := e.Statement.Kind
		unpaid = unpaid || kind == (statement.Progress{}).Kind() || kind == (statement.Failed{}).Kind()
	}
	if !unpaid {
		return nil
	}
	onRecord, err := n.recordBytes(inviteOf(own.Admitted().Offer).Serial)
	return cmp.Or(err, refusalOf(admission.CheckRecordToAdd(onRecord)))
}

// storedBytes returns the size of a set and of the attachments that the store has for it.
func storedBytes(tx *bolt.Tx, set *record.Set) int64 {
	id, size := set.ID(), set.Bytes()
	for _, data := range scan(tx.Bucket(attachmentsBucket), id[:], nil) {
		size += len(data)
	}
	return int64(size)
}

// liveBytes returns what a live delivery takes in the store, with what its
// recipients may yet sign.
func liveBytes(tx *bolt.Tx, rs record.ReplicaState) int64 {
	return storedBytes(tx, rs.Set) + int64(len(codec.Encode(rs.Notes))+len(rs.Set.Parties())*admission.ReceiptBytes)
}

// end finishes a commit to a released delivery: it drops what nobody needs any more, and charges the rest to the invite.
func (t *txn) end(before, rs record.ReplicaState, r *record.Record) {
	if r.Certificate != nil && before.Set.Summary().Release != nil && !before.Set.Certified() {
		t.untrim(rs.Set, r)
	}
	if r.Admitted.Format != statement.Format1 {
		t.trim(r)
	}
	if r.Certificate == nil {
		for _, recipient := range r.Recipients {
			if signer := recipient.Signer(); signer != r.Sender && !r.Appointed(signer) && signer != (identity.ID{}) {
				t.put(partiesBucket, join(signer[:], r.ID[:]), unlisted)
			}
		}
	}
	size := storedBytes(t.tx, rs.Set) + int64(len(codec.Encode(rs.Notes)))
	kept := func(size int64) int64 { return admission.Kept(size, r.Admitted.Geometry, r.Certificate != nil) }
	charge := kept(size + setAside(r))
	if before.Set.Summary().Release != nil {
		charge -= kept(size - int64(rs.Set.Bytes()-before.Set.Bytes()) + setAside(before.Set.Record()))
	}
	if invite := inviteOf(r.Admitted.Offer).Serial; charge != 0 {
		t.put(metaBucket, keptKey(invite), binary.AppendVarint(nil, keptIn(t.tx, invite)+charge))
	}
}

// setAside returns the room that an ended delivery reserves for the statements that its recipients may still sign,
// and that no node refuses.
func setAside(r *record.Record) (bytes int64) {
	const collectedBytes, timestampedReceiptBytes = 512, 3 << 10
	for _, recipient := range mayFinish(r) {
		if !recipient.Collected {
			bytes += collectedBytes
		}
		if recipient.State != record.Complete {
			bytes += timestampedReceiptBytes
		}
	}
	return bytes
}

// mayFinish returns the recipients who may have an ended delivery's files. Without a handoff
// its wrapped keys are deleted, so those are the ones who have begun.
func mayFinish(r *record.Record) []record.Recipient {
	return slices.DeleteFunc(slices.Clone(r.Recipients), func(recipient record.Recipient) bool {
		return r.Certificate == nil && !recipient.Collected && recipient.State != record.Complete
	})
}

// untrim undoes [txn.trim] for a delivery whose certificate reached the node only after its release.
func (t *txn) untrim(set *record.Set, r *record.Record) {
	t.want(r.ID, set.Attachments(record.NewSet(t.store.net, r.ID)))
	for _, party := range set.Parties() {
		t.put(partiesBucket, join(party[:], r.ID[:]), marked)
	}
	t.putSummaries(set)
}

// trim deletes a released delivery's attachments. One that was in custody keeps its
// lot roots and wrapped keys, with which a recipient checks its files later.
func (t *txn) trim(r *record.Record) {
	keep := map[digest.Hash]bool{}
	if r.Certificate != nil {
		keep[r.Seal.LotRoots] = true
		for _, recipient := range r.Recipients {
			keep[recipient.PackageKey], keep[recipient.ListingKey] = true, true
		}
	}
	for _, bucket := range [][]byte{attachmentsBucket, wantedBucket} {
		var drop [][]byte
		for hash := range scan(t.tx.Bucket(bucket), r.ID[:], nil) {
			if !keep[digest.Hash(hash)] {
				drop = append(drop, join(r.ID[:], hash))
			}
		}
		for _, key := range drop {
			t.remove(bucket, key)
		}
	}
}
