package recordnode

import (
	"context"
	"time"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/remote/chain"
)

const (
	// fewItems is the number of items up to which verifying them is quicker than asking peers about them.
	fewItems = 16
	// vouchTimeout bounds what a silent peer can cost a reply.
	vouchTimeout = time.Second
)

// printsBucket has the fingerprint of each delivery that is released. The first write creates it.
var printsBucket = []byte("prints")

// fingerprint hashes every byte of encoded entries. A set's digest, in contrast, leaves out signatures and votes.
func fingerprint(encoded []byte) digest.Hash { return digest.Sum("entries", encoded) }

func isReleaseVote(e record.Entry) bool { return e.Statement.Kind == statement.ReleaseVote{}.Kind() }

func (n *node) servePrints(_ context.Context, _ identity.ID, request wire.ItemsRequest) (wire.PrintsReply, error) {
	return query(n.store, func(tx *bolt.Tx) (wire.PrintsReply, error) {
		reply := wire.PrintsReply{Prints: make([]digest.Hash, len(request.Keys))}
		for i, key := range request.Keys {
			if copy(reply.Prints[i][:], get(tx, printsBucket, key[:])) == 0 && get(tx, releasesBucket, key[:]) != nil {
				reply.Prints[i] = fingerprint(nil) // the first version kept none; this says only that it is released
			}
		}
		return reply, nil
	})
}

// vouched reports which of source's items need no signature check, because more nodes hold them byte for byte than
// may lie, and at least two do. An honest node has then verified them, or has had them vouched for in turn. A zero
// fingerprint means none.
func (n *node) vouched(ctx context.Context, net *network.Network, source network.Peer, keys, prints []digest.Hash) []bool {
	sure, holders, doubted := make([]bool, len(prints)), make([]int, len(prints)), 0
	need := max(net.Size().Witnesses(), 2)
	if net.IsRecordNode(source.ID) {
		need--
	}
	for _, sum := range prints {
		if sum != (digest.Hash{}) {
			doubted++
		}
	}
	if doubted <= fewItems {
		return sure
	}
	ctx, cancel := context.WithTimeout(ctx, vouchTimeout)
	time.AfterFunc(vouchTimeout, cancel) // a call that is cut off loses its connection
	replies, asked := make(chan wire.PrintsReply, len(net.Records)), 0
	for _, peer := range n.others(net.Records) {
		if peer.ID != source.ID {
			asked++
			go func() {
				reply, _ := chain.Do(ctx, n.client, net, peer, wire.MergePrints, wire.ItemsRequest{Keys: keys})
				replies <- reply
			}()
		}
	}
	for ; asked > 0 && doubted > fewItems; asked-- {
		theirs := (<-replies).Prints
		for i, sum := range theirs[:min(len(theirs), len(prints))] {
			if sum == prints[i] && sum != (digest.Hash{}) {
				if holders[i]++; holders[i] == need {
					sure[i], doubted = true, doubted-1
				}
			}
		}
	}
	return sure
}
