package courtesy

import (
	"cmp"
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/uplink"
	"baton/internal/engine/frame"
	"baton/internal/system/wait"
)

const (
	// A test upload ends after trialTime, or once the line has carried trialBytes.
	trialTime, trialBytes = 5 * time.Second, 100_000_000
	// leastPeerUplink is what the roster has for a relay whose monthly limit just affords tests.
	leastPeerUplink = uplink.LeastLimit / (31 * 24 * 60 * 60)
	// It goes to the fastest trialPeers of trialDraw volunteers, so that neither slow nor hostile peers bound it. It
	// says nothing with fewer than leastTrialPeers.
	trialPeers, trialDraw, leastTrialPeers = 8, 24, 2
	trialStep                              = 50 * time.Millisecond
	trialFrameBytes                        = 32 << 10
)

// Trial fills the uplink for a few seconds, and returns the bytes a second that it carried, other traffic included. It
// returns 0 if too few peers took part. It sends bytes of no piece, which relays of every release discard.
func Trial(ctx context.Context, self identity.ID, client *transport.Client, relays *roster.Roster) int64 {
	peers := trialPeersOf(self, relays)
	if len(peers) < leastTrialPeers {
		return 0
	}
	streams := dialAll(ctx, client, peers)
	var floods sync.WaitGroup
	defer floods.Wait()
	var taking atomic.Int32
	for _, stream := range streams {
		defer stream.Close()
		taking.Add(1)
		floods.Go(func() { flood(stream) })
		floods.Go(func() {
			defer taking.Add(-1)
			_, _ = io.Copy(io.Discard, stream) // its acknowledgements, until either end closes
		})
	}
	type sample struct {
		at    time.Time
		acked int64
	}
	samples := []sample{{time.Now(), client.Line().Acked()}}
	for taking.Load() >= leastTrialPeers && wait.Sleep(ctx, trialStep) == nil {
		now := sample{time.Now(), client.Line().Acked()}
		if samples = append(samples, now); now.at.Sub(samples[0].at) >= trialTime || now.acked-samples[0].acked >= trialBytes {
			from := samples[len(samples)*2/5] // by then the connections have sped up, and their buffers are full
			return int64(float64(now.acked-from.acked) / now.at.Sub(from.at).Seconds())
		}
	}
	return 0
}

// trialPeersOf returns relays of different volunteers. It spares those with a small monthly limit, which tests would use up.
func trialPeersOf(self identity.ID, relays *roster.Roster) (peers []network.Peer) {
	fit, drawn := beyondTheLine(self, relays), []*roster.Relay(nil)
	fit = slices.DeleteFunc(fit, func(r *roster.Relay) bool { return r.Uplink < leastPeerUplink })
	for _, at := range rand.Perm(len(fit)) {
		if len(drawn) < trialDraw && !slices.ContainsFunc(drawn, func(r *roster.Relay) bool { return r.Volunteer == fit[at].Volunteer }) {
			drawn = append(drawn, fit[at])
		}
	}
	slices.SortStableFunc(drawn, func(a, b *roster.Relay) int { return cmp.Compare(b.Uplink, a.Uplink) }) // a metered relay counts as slow
	for _, r := range drawn[:min(len(drawn), trialPeers)] {
		peers = append(peers, r.Peer())
	}
	return peers
}

func dialAll(ctx context.Context, client *transport.Client, peers []network.Peer) (streams []*transport.Stream) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	for stream, err := range wait.Each(peers, func(peer network.Peer) (*transport.Stream, error) { return client.Dial(ctx, peer) }) {
		if err == nil {
			streams = append(streams, stream)
		}
	}
	return streams
}

// flood writes until the stream fails.
func flood(stream *transport.Stream) {
	head, filler := frame.Append(nil, frame.Data{Range: frame.Range{Length: trialFrameBytes}}), make([]byte, trialFrameBytes)
	for err := stream.Write(frame.Append(nil, frame.Ours())); err == nil; {
		err = stream.Write(head, filler)
	}
}
