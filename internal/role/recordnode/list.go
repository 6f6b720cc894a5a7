package recordnode

import (
	"bytes"
	"iter"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
)

// When a delivery is released, each party's row gains a summary: the start of the root, and the party's version of
// the record. A user's list or search then reads only its own rows, in order, instead of one page for every old
// delivery.
const (
	rootStart    = 8
	summaryBytes = 1 + rootStart + digest.Size
)

func (t *txn) putSummaries(set *record.Set) {
	if set.Admitted().Format == statement.Format1 { // a program that knows no summaries may change its rows
		return
	}
	id := set.ID()
	root := t.tx.Bucket(rootsBucket).Get(id[:])
	for _, party := range set.Parties() {
		key := join(party[:], id[:])
		if old := t.tx.Bucket(partiesBucket).Get(key); root != nil && !bytes.Equal(old, unlisted) {
			version := versionIn(t.tx, id[:], party)
			if row := join(marked, root[:rootStart], version[:]); !bytes.Equal(old, row) {
				t.put(partiesBucket, key, row)
			}
		}
	}
}

func (s *store) list(party identity.ID, request wire.ListRequest) (wire.ListReply, error) {
	return query(s, func(tx *bolt.Tx) (page wire.ListReply, _ error) {
		if request.Known != nil {
			page.Same = request.Known.Same(wire.SumList(s.listed(tx, party, wire.ListRequest{Versions: true})))
		}
		for id, version := range s.listed(tx, party, request) {
			if page.Same.Has(id) {
				continue
			} else if request.Versions {
				page.Versions = append(page.Versions, version)
			}
			if page.Deliveries = append(page.Deliveries, id); len(page.Deliveries) == wire.MaxListed {
				break
			}
		}
		return page, nil
	})
}

// listed yields the deliveries of party that request asks for, with their versions if it asks for those.
func (s *store) listed(tx *bolt.Tx, party identity.ID, request wire.ListRequest) iter.Seq2[delivery.ID, digest.Hash] {
	prefix := request.Prefix
	return func(yield func(delivery.ID, digest.Hash) bool) {
		former := formerlyManaged(tx, party)
		for id, row := range scan(tx.Bucket(partiesBucket), party[:], join(request.After[:], marked)) {
			named, removed := former[delivery.ID(id)]
			if prefix == "" && bytes.Equal(row, unlisted) || removed && !named {
				continue
			}
			summed := len(row) == summaryBytes
			mayBeRoot := !summed || startsWith(row[1:], prefix[:min(len(prefix), 2*rootStart)])
			if !startsWith(id, prefix) && (!mayBeRoot || !startsWith(tx.Bucket(rootsBucket).Get(id), prefix)) {
				continue
			}
			var version digest.Hash
			switch {
			case !request.Versions:
			case removed:
				version = s.formerDeputysVersion(tx, delivery.ID(id), party)
			case summed:
				version = digest.Hash(row[1+rootStart:])
			default:
				version = versionIn(tx, id, party)
			}
			if !yield(delivery.ID(id), version) {
				return
			}
		}
	}
}

// startsWith reports whether hash, in hex, starts with prefix.
func startsWith(hash []byte, prefix string) bool {
	for i := range len(prefix) {
		if i/2 >= len(hash) || prefix[i] != "0123456789abcdef"[hash[i/2]>>(4-i%2*4)&15] {
			return false
		}
	}
	return true
}
