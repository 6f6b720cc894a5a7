package recordnode

import (
	"io"
	"net/http"
	"sync"
	"testing"

	"baton/internal/connect/transport"
	"baton/internal/core/record"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/long"
)

func TestLargeRequestsThatNeverArriveKeepNoOthersOut(t *testing.T) {
	long.Only(t)
	t.Parallel()
	n := startNet(t, netOptions{})
	d := n.handOff(keep, n.bob)
	var silent sync.WaitGroup
	defer silent.Wait()
	for range largeRequestsBytes / record.MaxProofBytes {
		body, feed := io.Pipe()
		defer feed.Close()
		req := must(transport.NewRequest(t.Context(), http.MethodPost, n.Net.Records[0], wire.RecordWrite.Path, body))(t)
		req.ContentLength = record.MaxProofBytes
		client := n.transport(n.bob.Key)
		silent.Go(func() { _, _ = client.Send(req) }) //nolint:bodyclose // it is cut short
		// More than the sockets hold, so the node has taken the request up, or refused it.
		_, _ = feed.Write(make([]byte, record.MaxProofBytes/2))
	}
	large := wire.VoteRequest{Delivery: d.ID, Attachments: [][]byte{make([]byte, 2*smallRequestBytes)}}
	must(call(n, n.alice.Key, 0, wire.RecordVote, large))(t)
}
