package recordtest

import (
	"fmt"

	"baton/internal/core/network"
	"baton/internal/core/signed"
)

// EpochCertificate signs draft, and has the first of the epoch's nodes close for it.
func (w *World) EpochCertificate(draft network.Epoch) network.EpochCertificate {
	certificate := network.EpochCertificate{Epoch: signed.Sign(w.Key, w.Net.ID, draft)}
	for _, node := range w.Nodes[:w.Net.Size().Closers(draft.Rival)] {
		certificate.Closings = append(certificate.Closings, w.Sign(node, network.Closing{Next: certificate.Epoch.Hash()}))
	}
	return certificate
}

// ReplacedBy returns the next epoch, which has new nodes at addrs. w.Net knows it from then on.
func (w *World) ReplacedBy(addrs []string) *World {
	draft, next := w.Net.Draft(), &World{Key: w.Key}
	draft.Records = nil
	for i, addr := range addrs {
		next.Nodes = append(next.Nodes, Key(fmt.Sprint("record ", i, " of epoch ", draft.Number)))
		draft.Records = append(draft.Records, network.Peer{ID: next.Nodes[i].ID(), Addr: addr})
	}
	if err := w.Net.Follow(w.EpochCertificate(draft)); err != nil {
		panic(err)
	}
	next.Net = w.Net.Newest()
	return next
}
