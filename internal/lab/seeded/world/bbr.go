package world

import (
	"math"
	"slices"
	"time"
)

// A sampler is what a sender knew when it sent a train. The ack turns it into a rate.
type sampler struct {
	delivered                int64 // packets
	deliveredAt, firstSentAt time.Duration
	starvedUntil             int64 // while fewer were delivered, the program was the limit
	fullAt                   int64 // the last train after which the window was the limit
}

// bbr is the first version of BBR, which Linux has. Rates are in packets a second.
type bbr struct {
	phase     bbrPhase
	rates     [10]float64 // the best of each recent round
	best      float64
	round     int
	roundEnds int64
	pacing    float64

	least    time.Duration
	leastAt  time.Duration
	quietEnd time.Duration // of the pause in which the round trip is measured
	resumed  bool

	plateau      float64
	flatRounds   int
	cycle        int
	cycleAt      time.Duration
	windowBefore float64 // a recovery or a pause
	conserving   bool    // for the first round of a recovery, it sends only as much as arrives
	policer
}

type bbrPhase int

const (
	starting bbrPhase = iota
	draining
	cruising
	pausing
)

const (
	startGain   = 2.885
	leastWindow = 4
)

var cruiseGains = [...]float64{1.25, 0.75, 1, 1, 1, 1, 1, 1}

func (b *bbr) pace() float64 { return b.pacing }

func (b *bbr) rate() float64 {
	if b.policedRounds > 0 {
		return b.policedRate
	}
	return b.best
}

func (b *bbr) resume(*pipe, time.Duration) {
	if b.resumed = true; b.phase == cruising {
		b.pacing = b.rate()
	}
}

func (b *bbr) lost(p *pipe, acked int, timeout bool) {
	b.windowBefore = max(b.windowBefore, p.window)
	if b.conserving = !timeout; timeout {
		b.plateau = 0
	} else {
		p.window, b.roundEnds = float64(p.inFlight+acked), p.delivered
	}
}

func (b *bbr) acked(p *pipe, t *train, roundTrip time.Duration, lost int) {
	if b.pacing == 0 {
		b.pacing, b.least, b.leastAt = startGain*p.window/roundTrip.Seconds(), roundTrip, t.ackAt
	}
	starved := t.mark.starvedUntil > t.mark.delivered
	newRound := t.mark.delivered >= b.roundEnds
	if newRound {
		b.roundEnds, b.conserving = p.delivered, false
	}
	interval := max(t.ackAt-t.mark.deliveredAt, t.sentAt-t.mark.firstSentAt, b.least)
	b.sample(float64(p.delivered-t.mark.delivered)/interval.Seconds(), starved, newRound)
	b.watch(p, lost, starved, newRound)
	if newRound && !starved && b.flatRounds < 3 {
		if b.flatRounds++; b.best >= 1.25*b.plateau {
			b.plateau, b.flatRounds = b.best, 0
		}
	}
	b.advance(p, t, roundTrip, lost)
	b.setWindow(p, t.packets, lost)
}

func (b *bbr) sample(rate float64, starved, newRound bool) {
	if starved && rate < b.best {
		return
	}
	if newRound {
		b.round++
		b.rates[b.round%len(b.rates)] = 0
		b.best = slices.Max(b.rates[:])
	}
	slot := &b.rates[b.round%len(b.rates)]
	*slot, b.best = max(*slot, rate), max(b.best, rate)
}

func (b *bbr) pipeful() float64 { return b.rate() * b.least.Seconds() }

func (b *bbr) advance(p *pipe, t *train, roundTrip time.Duration, lost int) {
	now, full := t.ackAt, b.flatRounds >= 3
	stale := now > b.leastAt+10*time.Second
	if roundTrip < b.least || stale {
		b.least, b.leastAt = roundTrip, now
	}
	if stale && !b.resumed && b.phase != pausing {
		b.phase, b.quietEnd, b.windowBefore = pausing, 0, max(b.windowBefore, p.window)
	}
	b.resumed = false
	inFlight := float64(p.inFlight)
	switch b.phase {
	case starting:
		if full {
			b.phase = draining
		}
	case draining:
		if inFlight <= b.pipeful()+leastWindow {
			b.cruise(p, now)
		}
	case cruising:
		gain, over := cruiseGains[b.cycle], now-b.cycleAt > b.least
		probed := lost > 0 || inFlight+float64(t.packets) >= gain*b.pipeful()
		if over && (gain <= 1 || probed) || gain < 1 && inFlight <= b.pipeful() {
			b.cycle, b.cycleAt = (b.cycle+1)%len(cruiseGains), now
		}
	case pausing:
		p.starve()
		if b.quietEnd == 0 && p.inFlight <= leastWindow {
			b.quietEnd = now + max(200*time.Millisecond, b.least)
		} else if b.quietEnd != 0 && now >= b.quietEnd {
			if b.phase, b.leastAt = starting, now; full {
				b.cruise(p, now)
			}
		}
	}
	gain := [...]float64{starting: startGain, draining: 1 / startGain, cruising: cruiseGains[b.cycle], pausing: 1}[b.phase]
	if b.policedRounds > 0 {
		gain = 1
	}
	if pacing := 0.99 * gain * b.rate(); pacing > 0 && (full || pacing > b.pacing) {
		b.pacing = pacing
	}
}

func (b *bbr) cruise(p *pipe, now time.Duration) {
	b.phase, b.cycleAt = cruising, now
	b.cycle = (2 + p.lane.chance.IntN(len(cruiseGains)-1)) % len(cruiseGains)
}

func (b *bbr) setWindow(p *pipe, acked, lost int) {
	p.window = max(p.window-float64(lost), 1)
	if b.conserving && p.recoverAt != 0 {
		p.window = max(p.window, float64(p.inFlight+acked))
		return
	}
	if b.phase != pausing && p.recoverAt == 0 {
		p.window, b.windowBefore = max(p.window, b.windowBefore), 0
	}
	gain := 2.0
	if b.phase <= draining {
		gain = startGain
	}
	target := math.Ceil(gain*b.pipeful()) + 6 // three bursts
	if b.flatRounds >= 3 {
		p.window = min(p.window+float64(acked), target)
	} else if p.window < target || p.delivered < 10 {
		p.window += float64(acked)
	}
	if p.window = max(p.window, leastWindow); b.phase == pausing {
		p.window = leastWindow
	}
}

// A policer is BBR's guess that a token bucket limits it. After two periods with
// a fifth of the packets lost and about one rate, it holds that rate for 48 rounds.
type policer struct {
	policedRounds int
	policedRate   float64
	watching      bool
	rounds, lost  int
	from          sampler
}

func (c *policer) watch(p *pipe, lost int, starved, newRound bool) {
	if c.policedRounds > 0 {
		if newRound {
			if c.policedRounds--; c.policedRounds == 0 {
				*c = policer{}
			}
		}
		return
	}
	if !c.watching {
		if lost > 0 {
			*c = policer{watching: true, from: p.sampler}
		}
		return
	}
	if c.lost += lost; newRound {
		c.rounds++
	}
	delivered := float64(p.delivered - c.from.delivered)
	if starved || c.rounds > 16 {
		*c = policer{}
	} else if c.rounds >= 4 && lost > 0 && float64(c.lost) >= delivered/5 && p.deliveredAt > c.from.deliveredAt {
		rate, last := delivered/(p.deliveredAt-c.from.deliveredAt).Seconds(), c.policedRate
		*c = policer{watching: true, from: p.sampler, policedRate: rate}
		if math.Abs(rate-last) <= last/8 {
			c.policedRate, c.policedRounds = (rate+last)/2, 48
		}
	}
}
