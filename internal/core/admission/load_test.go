package admission_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"baton/internal/core/admission"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

// A load is senders who always have another package, each under an invite of its own.
type load struct {
	relays, recipients int
	hold               time.Duration // by the end of which the recipients have signed
	days               int
	// ghosts are invites that name 1,000 recipients who never come, whenever they may.
	ghosts int
}

// fleet has a mean uplink of 420 Mbit/s and a mean disk of 1.7 TB.
func fleet(relays int, rng *rand.Rand) (_ *roster.Roster, uplink float64) {
	list := make([]roster.Relay, relays)
	for i := range list {
		mbit := []int64{100, 100, 100, 100, 100, 300, 300, 1000, 1000, 1100}[rng.IntN(10)]
		disk := mbit * (2e9 + rng.Int64N(4e9))
		list[i] = roster.Relay{ID: identity.ID{byte(i), byte(i >> 8)}, Volunteer: fmt.Sprint(i), Capacity: disk, Free: disk, Uplink: mbit * 1e6 / 8}
		uplink += float64(list[i].Uplink)
	}
	return roster.New(list), uplink
}

// run returns the uplink that the true deliveries of the second half need, over what there is. It
// does not use the gate's figures: a handoff takes 3.3 packages, a recipient 1.34, and repair 3.28 in each life.
func (l load) run(seed uint64) float64 {
	rng, gate := rand.New(rand.NewPCG(seed, 0)), admission.NewGate(network.DefaultTimers(1))
	r, uplink := fleet(l.relays, rng)
	type job struct {
		admission.Offer
		since time.Time
		ghost bool
	}
	offers, now := 0, start
	next := func(place int) job {
		offers++
		bytes := 50e9 * math.Pow(160, rng.Float64()) * float64(l.relays) / 2000 // 50 GB to 8 TB among 2,000 relays
		j := job{Offer: offer(offers, int64(bytes)), ghost: place < l.ghosts}
		if j.ID, j.Time = (delivery.ID{byte(offers), byte(offers >> 8), byte(offers >> 16)}), now.UnixMilli(); j.ghost {
			j.Invite = network.Serial{15: byte(place + 1)}
		}
		return j
	}
	var line, live []job
	for place := range l.ghosts + 3 {
		line = append(line, next(place))
	}
	work, span := 0.0, time.Duration(l.days)*day
	for ; now.Sub(start) < span; now = now.Add(admission.QueueTimeout) {
		for place, j := range line {
			if gate.Decide(j.Offer, r, now) != nil {
				continue
			}
			gate.HandedOff(j.Offer, now)
			gate.Expect(j.ID, map[bool]int{false: l.recipients, true: 1000}[j.ghost], now)
			if j.since = now; !j.ghost && now.Sub(start) >= span/2 {
				work += float64(j.Geometry.ContentBytes) * (3.3 + 1.34*float64(l.recipients) + 3.28*l.hold.Hours()/placement.MeanLife.Hours())
			}
			live, line[place] = append(live, j), next(place)
		}
		if now.Sub(start)%time.Hour == 0 {
			live = slices.DeleteFunc(live, func(j job) bool {
				over := now.Sub(j.since) >= l.hold
				if over {
					gate.End(j.ID, map[bool]int{false: l.recipients}[j.ghost], now)
				}
				return over
			})
		}
	}
	return work / (uplink * span.Seconds() / 2)
}

// BenchmarkAdmittedLoad reports the uplink that the admitted deliveries need, over what there is.
func BenchmarkAdmittedLoad(b *testing.B) {
	for _, l := range []load{
		{recipients: 40, hold: day}, {recipients: 40, hold: day, ghosts: 5}, {recipients: 40, hold: 3 * day}, {recipients: 40, hold: 7 * day},
		{recipients: 200, hold: day}, {recipients: 5, hold: day}, {recipients: 5, hold: 7 * day}, {recipients: 1, hold: day},
	} {
		l.relays, l.days = 2000, 28
		b.Run(fmt.Sprintf("recipients=%d,days=%d,ghosts=%d", l.recipients, l.hold/day, l.ghosts), func(b *testing.B) {
			for seed := uint64(100); b.Loop(); seed++ {
				b.ReportMetric(l.run(seed), "need/uplink")
			}
		})
	}
}
