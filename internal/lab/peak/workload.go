// Package peak measures stretch: real processes, each behind a throttled link of
// its own, play a fixed workload, and every download is compared with its source.
// It drives baton through the command line alone, so it can time any build.
package peak

import (
	"math/rand/v2"
	"time"
)

// A Link is a line's rate in each direction, in Mbit/s with all headers.
type Link float64

const (
	ethernetBytes, tcpIPBytes = 14, 52 // of headers
	leastMTU, mostMTU         = 1500, 9000
)

// mtu returns the packet size of a user's link. It grows with the rate, since one
// machine can't forward the whole workload in packets of 1,500 bytes.
func (l Link) mtu() int { return min(max(30*int(l), leastMTU), mostMTU) }

// payloadShare returns how much of a full frame is TCP payload.
func payloadShare(mtu int) float64 { return float64(mtu-tcpIPBytes) / float64(mtu+ethernetBytes) }

func (l Link) wireRate() float64    { return float64(l) * 1e6 / 8 }
func (l Link) payloadRate() float64 { return l.wireRate() * payloadShare(l.mtu()) }

// bytesIn returns the payload that l moves in that many seconds.
func (l Link) bytesIn(seconds float64) int64 { return int64(l.payloadRate()*seconds) + 1 }

// needs returns the time that bytes of payload take on l.
func (l Link) needs(bytes int64) time.Duration {
	return time.Duration(float64(bytes) / l.payloadRate() * float64(time.Second))
}

// A Workload is all that happens in a run. Times count from its start.
type Workload struct {
	Name       string
	Seed       uint64
	Relays     []Link
	Deliveries []Delivery
	Leaves     []Leave
}

// A Delivery is one new file and the people who move it.
type Delivery struct {
	Bytes      int64
	Sender     Trip
	Recipients []Trip
}

// A Trip is one user's transfer. A recipient also waits for the handoff.
type Trip struct {
	Link Link
	At   time.Duration
	// Struck makes the fullest relay freeze and the next one die when the trip is half done.
	Struck bool
}

// A Leave is a relay that goes for good, by freezing or by dying.
type Leave struct {
	At      time.Duration
	Relay   int
	Freezes bool
}

var relayLinks = []Link{100, 200, 500, 1000}

// relays returns counts[i] relays with relayLinks[i], slowed by load.
func relays(load float64, counts ...int) (links []Link) {
	for class, count := range counts {
		for range count {
			links = append(links, relayLinks[class]/Link(load))
		}
	}
	return links
}

// Peak returns the peak workload. Twelve senders upload. Then, at once, 40
// recipients fetch one of those deliveries, eleven fetch the others, and eleven
// more senders upload. Last, those are fetched. One relay of each speed leaves.
//
// load divides the relays' links, so that a higher load needs no larger machine.
// seed draws the data, the sizes, the starts and the order of leaving.
func Peak(seed uint64, load float64) Workload {
	const crowdAt, crowdBytes = 32 * time.Second, 500e6
	random := rand.New(rand.NewPCG(seed, 0))
	trip := func(link Link, from time.Duration) Trip {
		return Trip{Link: link, At: from + time.Duration(random.Int64N(int64(5*time.Second)))}
	}
	counts := []int{16, 20, 12, 8}
	w := Workload{Name: "peak", Seed: seed, Relays: relays(load, counts...)}

	crowded := Delivery{Bytes: crowdBytes, Sender: trip(200, 0)}
	for i := range 40 {
		crowded.Recipients = append(crowded.Recipients, trip([]Link{100, 100, 100, 200, 200}[i%5], crowdAt))
	}
	w.Deliveries = append(w.Deliveries, crowded)
	for wave, fastest := range [][]Link{{500, 1000}, {200, 1000}} {
		for _, link := range append([]Link{50, 50, 50, 50, 50, 50, 100, 100, 100}, fastest...) {
			at := time.Duration(wave) * crowdAt
			w.Deliveries = append(w.Deliveries, Delivery{
				Bytes: link.bytesIn(20 + 5*random.Float64()), Sender: trip(link, at), Recipients: []Trip{trip(link, at+crowdAt)},
			})
		}
	}

	first, times := 0, random.Perm(len(counts))
	for class, count := range counts {
		turn := times[class]
		w.Leaves = append(w.Leaves, Leave{At: trip(0, time.Duration([]int{10, 38, 48, 72}[turn])*time.Second).At, Relay: first, Freezes: turn%2 == 0})
		first += count
	}
	return w
}

// Struck returns one delivery that needs 30 s on link. Halfway through the send,
// and again through the receive, one holder freezes and another dies.
func Struck(seed uint64, load float64, link Link) Workload {
	trip := Trip{Link: link, Struck: true}
	return Workload{
		Name: "struck", Seed: seed, Relays: relays(load, 4, 4, 6, 6),
		Deliveries: []Delivery{{Bytes: link.bytesIn(30), Sender: trip, Recipients: []Trip{trip}}},
	}
}

// Uplink returns the sum of the relays' links.
func (w Workload) Uplink() (sum Link) {
	for _, link := range w.Relays {
		sum += link
	}
	return sum
}

// Demand returns the most that the users ask of the relays' uplinks at one time,
// if nobody waits. A recipient asks for its link, and a sender for twice its
// link, since relays make two more copies. Repair comes on top.
func (w Workload) Demand() (most Link) {
	type span struct {
		from, to time.Duration
		asks     Link
	}
	var spans []span
	for _, d := range w.Deliveries {
		handoff := d.Sender.At + d.Sender.Link.needs(d.Bytes)
		spans = append(spans, span{d.Sender.At, handoff, 2 * d.Sender.Link})
		for _, r := range d.Recipients {
			from := max(r.At, handoff)
			spans = append(spans, span{from, from + r.Link.needs(d.Bytes), r.Link})
		}
	}
	for _, start := range spans {
		var sum Link
		for _, s := range spans {
			if s.from <= start.from && start.from < s.to {
				sum += s.asks
			}
		}
		most = max(most, sum)
	}
	return most
}
