package placement

import (
	"slices"
	"time"

	"baton/internal/core/roster"
)

// A holder must pass a lot on whenever another holder of it leaves. Old relays have been picked most often, and one
// that holds far more than its uplink's part falls behind when churn rises. Its lots then wait with one copy, the orders
// for them clog the idle relays' queues, and all are lost together when it leaves. So routine repair fills every relay
// only to a common level, and waits for a busy relay rather than go beyond. See journal/level-repair.md.
const (
	// At the level, the relays have room for this many times what they hold.
	levelSlack = 1.7
	// The level is worked out from at most this many volunteers.
	levelSample = 256
	// It rises from [MeanLife] in such steps. A network that needs more than highestLevel is limited by its disks.
	levelStep, highestLevel = time.Hour, 2 * LongestLife
)

// overfills reports whether the lot would be routine repair that takes r beyond the level, beside the bytes that are
// pending. Among few volunteers, a lot has too little choice for that rule.
func (s *search) overfills(r *roster.Relay, pending int64) bool {
	if s.cfg.Urgent == nil || len(s.roster.Volunteers().Keys) <= few || s.isUrgent() {
		return false
	}
	usual := s.normal()
	if usual.level == 0 {
		usual.level = s.level()
	}
	return usual.level <= highestLevel && RoomFor(r, usual.level) < s.bytes+pending
}

// level returns the least mean life at which the relays' usable capacity has its slack. Relays declare their own
// figures, and a volunteer takes only one copy of a lot. So no volunteer weighs more than a few times the median uplink.
func (p *Placer) level() (life time.Duration) {
	sample := p.roster.Volunteers().Relays
	if all := sample; len(all) > levelSample {
		sample = make([][]*roster.Relay, levelSample)
		for i := range sample {
			sample[i] = all[p.rng.IntN(len(all))]
		}
	}
	uplinks := make([]int64, len(sample))
	for i, relays := range sample {
		for _, r := range relays {
			uplinks[i] += Uplink(r)
		}
	}
	most := mostRepairWeight * median(slices.Clone(uplinks))
	sum := func(figure func(*roster.Relay, time.Duration) int64, life time.Duration) (bytes float64) {
		for i, relays := range sample {
			for _, r := range relays {
				bytes += float64(figure(r, life)) * min(1, most/float64(uplinks[i]))
			}
		}
		return bytes
	}
	held := sum(UsableFor, highestLevel) - sum(RoomFor, highestLevel)
	life = MeanLife
	for life <= highestLevel && sum(UsableFor, life) < levelSlack*held {
		life += levelStep
	}
	return life
}
