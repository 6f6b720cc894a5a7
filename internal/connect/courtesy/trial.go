package courtesy

import (
	"cmp"
	"context"
	"io"
	"math/rand/v2"
	"net/netip"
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
	// leastPeerUplink is what the roster has for a relay whose monthly limit just affords tests.
	leastPeerUplink = uplink.LeastLimit / (31 * 24 * 60 * 60)
	// It goes to the fastest trialPeers of trialDraw volunteers, so that neither slow nor hostile peers bound it. It
	// says nothing with fewer than leastTrialPeers.
	trialPeers, trialDraw, leastTrialPeers = 8, 24, 2
	trialStep                              = 50 * time.Millisecond
	trialFrameBytes                        = 32 << 10
)

// Trial fills the uplink for a few seconds, and returns the bytes a second that it carried, other traffic included. It
// returns 0 if too few peers took part, or the line stood still. It sends bytes of no piece, which relays of every
// release discard.
func Trial(ctx context.Context, self identity.ID, client *transport.Client, relays *roster.Roster) int64 {
	peers := trialPeersOf(self, relays)
	rate, usual := fill(ctx, client, peers)
	if len(usual) > 0 { // the others may have taken most of the line, or have ended the test before these had sped up
		rate, _ = fill(ctx, client, usual)
	}
	return rate
}

// fill sends to peers, and returns the rate; see [trialSamples.rate]. If some of them stood out, it also returns the others.
func fill(ctx context.Context, client *transport.Client, peers []network.Peer) (rate int64, usual []network.Peer) {
	if len(peers) < leastTrialPeers {
		return 0, nil
	}
	streams := dialAll(ctx, client, peers)
	var floods sync.WaitGroup
	defer floods.Wait()
	var taking atomic.Int32
	var samples trialSamples[transport.SocketID]
	for _, stream := range streams {
		defer stream.Close()
		taking.Add(1)
		samples.own = append(samples.own, stream.Socket())
		floods.Go(func() { flood(stream) })
		floods.Go(func() {
			defer taking.Add(-1)
			_, _ = io.Copy(io.Discard, stream) // its acknowledgements, until either end closes
		})
	}
	for !samples.add(time.Now(), client.Line().AckedBySocket()) {
		if taking.Load() < leastTrialPeers || wait.Sleep(ctx, trialStep) != nil {
			return 0, nil
		}
	}
	rate, outliers := samples.rate()
	for _, peer := range peers {
		isUsual := func(s *transport.Stream) bool { return s.Peer == peer.ID && !slices.Contains(outliers, s.Socket()) }
		if len(outliers) > 0 && slices.ContainsFunc(streams, isUsual) {
			usual = append(usual, peer)
		}
	}
	return rate, usual
}

// trialPeersOf returns relays of different volunteers. It spares those with a small monthly limit, which tests would use up.
// It passes over those at the relay's own site, unless nearly the whole network is there.
func trialPeersOf(self identity.ID, relays *roster.Roster) []network.Peer {
	fit := slices.DeleteFunc(beyondTheLine(self, relays), func(r *roster.Relay) bool { return r.Uplink < leastPeerUplink })
	own, _ := relays.Get(self)
	if peers := drawTrialPeers(slices.DeleteFunc(slices.Clone(fit), func(r *roster.Relay) bool { return sameSite(&own, r) })); len(peers) >= leastTrialPeers {
		return peers
	}
	return drawTrialPeers(fit)
}

// sameSite reports whether two relays' main addresses are in one subnet.
func sameSite(a, b *roster.Relay) bool {
	site := func(r *roster.Relay) netip.Prefix {
		addr, _ := netip.ParseAddrPort(r.Reach().Main)
		bits := 48
		if addr.Addr().Is4() {
			bits = 24
		}
		prefix, _ := addr.Addr().Prefix(bits)
		return prefix
	}
	return site(a).IsValid() && site(a) == site(b)
}

func drawTrialPeers(fit []*roster.Relay) (peers []network.Peer) {
	var drawn []*roster.Relay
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
