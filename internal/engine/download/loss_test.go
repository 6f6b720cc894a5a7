package download_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/wire"
	"baton/internal/lab/seeded/world"
)

func TestAMissingLastPieceIsNamedWithItsRelays(t *testing.T) {
	r := small(t, 8)
	lot, _ := lastPiece(r)
	r.holders[lot] = r.holders[lot][:2]
	if end := r.fetch(30 * time.Second); !errors.Is(end.err, world.ErrTimeUp) {
		t.Fatalf("got %v; a holder that trickles may yet recover", end.err)
	}
	mustSay(t, r.waiting, "piece 95", r.holders[lot][0].Peer().Addr+" (stopped sending", r.holders[lot][1].Peer().Addr+" (sent wrong bytes")
	if r.lastBeat > 15*time.Second {
		t.Errorf("a trickle counted as progress after %s", r.lastBeat)
	}
}

func TestDataThatIsGoneIsReportedAsLost(t *testing.T) {
	losses := map[string]func(*relay){
		"sent wrong bytes":    func(m *relay) { m.garble = always },
		"its copy is damaged": func(m *relay) { m.refusal = wire.Conflict },
		"no longer has it":    func(m *relay) { m.refusal = wire.Unknown },
	}
	for phrase, lose := range losses {
		for _, only := range [][]int{nil, {1}} {
			t.Run(phrase, func(t *testing.T) {
				r := small(t, 8)
				for _, m := range r.relays {
					lose(m)
				}
				end := r.fetch(30*time.Second, only...)
				if !fault.Integrity.Has(end.err) {
					t.Fatalf("got %v", end.err)
				}
				mustSay(t, end.err.Error(), "can't be recovered", "piece ", "relay-", phrase)
			})
		}
	}
}

// evadingHolder damages every copy but those of one relay, which holds every lot.
func evadingHolder(r *rig, refusal wire.Code) *relay {
	for _, m := range r.relays {
		m.garble = always
	}
	r.relays[0].garble, r.relays[0].refusal = nil, refusal
	return r.relays[0]
}

func TestAHolderThatOnlyEvadesDoesNotHideALoss(t *testing.T) {
	for _, code := range []wire.Code{wire.Busy, wire.Unavailable, wire.Released, wire.Forbidden, "gibberish"} {
		for _, only := range [][]int{nil, {1}} {
			t.Run(string(code), func(t *testing.T) {
				r := small(t, 3)
				evadingHolder(r, code)
				end := r.fetch(6*time.Minute, only...)
				if !fault.Integrity.Has(end.err) || end.took < 5*time.Minute {
					t.Fatalf("got %v after %s", end.err, end.took)
				}
				mustSay(t, end.err.Error(), "probably lost", "relay-0:1 ("+string(code), "sent wrong bytes")
			})
		}
	}
}

// A holder that garbles its refusals admits its loss in some, and evades in others.
func TestMixedRefusalsDoNotRestartTheWait(t *testing.T) {
	r := small(t, 3)
	holder := evadingHolder(r, wire.Unavailable)
	for at := 7 * time.Second; at < 6*time.Minute; at += 14 * time.Second {
		r.After(at, func() { holder.refusal = wire.Unknown })
		r.After(at+time.Second, func() { holder.refusal = wire.Unavailable })
	}
	if end := r.fetch(6*time.Minute, 1); !fault.Integrity.Has(end.err) {
		t.Fatalf("got %v after %s", end.err, end.took)
	}
}

func TestOneBadCopyAndPausedHoldersAreNoLoss(t *testing.T) {
	r := small(t, 3)
	r.relays[0].garble = always
	r.relays[1].Freeze()
	r.relays[2].Kill()
	r.After(20*time.Minute, r.relays[1].Thaw)
	r.fetch(time.Hour, 1).mustSucceed(t, 21*time.Minute, 1000)
}

func TestTheLastGoodHolderIsWaitedFor(t *testing.T) {
	troubles := map[string]func(r *rig, last *relay){
		"busy for a while": func(r *rig, last *relay) { r.After(290*time.Second, func() { last.refusal = "" }) },
		"away for a while": func(r *rig, last *relay) {
			r.After(4*time.Minute, last.Kill)
			r.After(12*time.Minute, last.start)
			r.After(14*time.Minute, func() { last.refusal = "" })
		},
		"slow": func(_ *rig, last *relay) {
			last.refusal = ""
			last.SetLine(world.Line{Region: 1, Up: 8 * 16 << 10, Down: mbit})
		},
	}
	for name, trouble := range troubles {
		t.Run(name, func(t *testing.T) {
			r := small(t, 3)
			trouble(r, evadingHolder(r, wire.Busy))
			r.fetch(time.Hour).mustSucceed(t, 15*time.Minute, 10)
		})
	}
}

func TestAnOverloadAloneIsNoLoss(t *testing.T) {
	for phase := range 10 {
		r := small(t, 3+phase)
		for _, m := range r.relays {
			m.refusal = wire.Busy
			r.After(12*time.Minute+time.Duration(phase)*time.Second, func() { m.refusal = "" })
		}
		r.fetch(time.Hour, 1).mustSucceed(t, 13*time.Minute, 0)
	}
}

func TestUnreachableHoldersAreWaitedFor(t *testing.T) {
	r := small(t, 8)
	for _, m := range r.relays {
		m.Kill()
		r.After(5*time.Minute, m.start)
	}
	r.After(time.Minute, func() { mustSay(t, r.waiting, "can't be reached") })
	r.fetch(time.Hour).mustSucceed(t, 5*time.Minute+20*time.Second, 0.1)
}

// A cancel that overtakes the first request looks like this, if no relay shows the release.
func TestAListingThatIsGoneIsReportedAsLost(t *testing.T) {
	for seed := range 200 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := newRig(t, planned(t, int64(7000<<(seed%5*2))), 3+seed%7, time.Millisecond<<(seed%9))
			for i, m := range r.relays {
				m.refusal = []wire.Code{wire.Unknown, wire.Released, wire.Unavailable}[(seed/3+i*(seed/40))%3]
				r.After(time.Duration(seed%11)*100*time.Millisecond, func() { m.refusal = wire.Unknown })
			}
			if end := r.fetch(time.Minute); !fault.Integrity.Has(end.err) {
				t.Fatalf("got %v, waiting: %s", end.err, r.waiting)
			}
		})
	}
}

// A download that has stood still must yet ask the holders of a row's other pieces, or it never learns that they are bad too.
func TestALossIsReportedThoughItsHoldersWereSlowAtFirst(t *testing.T) {
	for seed := range uint64(60) {
		r := newRigIn(t, world.New(seed, world.Regions(near)), shape(4096, 2, 3, 1, 1), 6)
		for lot := range r.holders {
			r.holders[lot] = nil
			for _, i := range r.Rand.Perm(len(r.relays))[:5] {
				r.holders[lot] = append(r.holders[lot], r.relays[i])
			}
		}
		for _, m := range r.relays {
			m.damaged, m.refusal = true, []wire.Code{"", "", wire.Unknown, wire.Conflict, wire.Busy}[r.Rand.IntN(5)]
			if m.refusal == wire.Busy {
				r.After(time.Duration(r.Rand.IntN(8000))*time.Millisecond, func() { m.refusal = "" })
			}
			if r.Rand.IntN(2) == 0 {
				at := time.Duration(r.Rand.IntN(100)) * time.Millisecond
				r.After(at, m.Freeze)
				r.After(at+time.Duration(r.Rand.IntN(14000))*time.Millisecond, m.Thaw)
			}
		}
		if end := r.fetch(70 * time.Second); !fault.Integrity.Has(end.err) {
			t.Fatalf("seed %d: %v: %s", seed, end.err, r.waiting)
		}
	}
}

func TestAWaitForTheRestOfARowSaysThatARelayIsAway(t *testing.T) {
	r := newRig(t, shape(4096, 2, 3, 1, 1), 4, near)
	r.unheard = true
	for _, m := range r.relays {
		m.damaged = true
	}
	r.relays[3].refusal = wire.Unknown
	for lot := range r.holders {
		r.holders[lot] = r.relays[min(lot, 1):][:3]
	}
	if end := r.fetch(time.Minute); !errors.Is(end.err, world.ErrTimeUp) {
		t.Fatalf("got %v", end.err)
	}
	mustSay(t, r.waiting, "it may yet be rebuilt with", "a relay that is silent or away may have it")
}
