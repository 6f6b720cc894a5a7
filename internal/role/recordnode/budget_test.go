package recordnode

import (
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"

	"baton/internal/connect/transport"
	"baton/internal/core/record"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/long"
	"baton/internal/lab/kit/recordtest"
)

func TestLargeRequestsThatNeverArriveKeepNoOthersOut(t *testing.T) {
	long.Only(t)
	t.Parallel()
	const enough = largeRequestsBytes / record.MaxProofBytes
	t.Run("one member", func(t *testing.T) {
		inFakeTime(t, func(t *testing.T) { largeRequestsNeverArrive(t, 1, true) })
	})
	t.Run("enough to spend the budget", func(t *testing.T) {
		inFakeTime(t, func(t *testing.T) { largeRequestsNeverArrive(t, enough, true) })
	})
	t.Run("one key that never joined", func(t *testing.T) {
		inFakeTime(t, func(t *testing.T) { largeRequestsNeverArrive(t, 1, false) })
	})
	t.Run("as many keys that never joined", func(t *testing.T) {
		inFakeTime(t, func(t *testing.T) { largeRequestsNeverArrive(t, enough, false) })
	})
}

// largeRequestsNeverArrive has the hoarders and the other caller all members, or all only parties to a delivery.
func largeRequestsNeverArrive(t *testing.T, members int, joined bool) {
	n := startNet(t, netOptions{})
	var hoarders []*recordtest.Member
	for i := range members {
		hoarders = append(hoarders, n.User(fmt.Sprint("hoarder ", i), 0))
	}
	d := n.offer(n.alice, 1, keep)
	for _, m := range hoarders {
		n.writeTo(d, d.Entries(d.Offer, d.Name(m)), 0)
	}
	for _, m := range append(hoarders, n.alice) {
		if joined {
			n.joinEverywhere(m)
		}
	}
	var silent sync.WaitGroup
	defer silent.Wait()
	for i := range largeRequestsBytes / record.MaxProofBytes {
		body, feed := io.Pipe()
		defer feed.Close()
		req := must(transport.NewRequest(t.Context(), http.MethodPost, n.Net.Records[0], wire.RecordWrite.Path, body))(t)
		req.ContentLength = record.MaxProofBytes
		client := n.transport(hoarders[i%members].Key)
		silent.Go(func() { _, _ = client.Send(req) }) //nolint:bodyclose // it is cut short
		// More than the sockets hold, so the node has taken the request up, or refused it.
		_, _ = feed.Write(make([]byte, record.MaxProofBytes/2))
	}
	large := wire.VoteRequest{Delivery: d.ID, Attachments: [][]byte{make([]byte, 2*smallRequestBytes)}}
	must(call(n, n.alice.Key, 0, wire.RecordVote, large))(t)
}
