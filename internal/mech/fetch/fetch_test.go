package fetch

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/wire"
)

// The tests run on a fake clock, so their times are exact on any machine.

func small() *parcel { return newParcel(64<<10, 8, 2, 12, 6, nil) }

func always(int, int) bool { return true }

func gone(int, int) error { return wire.Unknown.Refuse("no such lot") }

func inWorld(t *testing.T, p *parcel, relays int, test func(*testing.T, *world)) {
	t.Helper()
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, newWorld(p, relays, 3, 100*mbit, 100*mbit, 20*time.Millisecond, 1)) })
}

func (e ending) mustSucceed(t *testing.T, within time.Duration, waste float64) {
	t.Helper()
	if e.err != nil || e.took > within || e.waste > waste {
		t.Fatalf("got error %v after %s with %.3f wasted; want none within %s and %.3f", e.err, e.took, e.waste, within, waste)
	}
}

func mustSay(t *testing.T, text string, phrases ...string) {
	t.Helper()
	for _, phrase := range phrases {
		if !strings.Contains(text, phrase) {
			t.Errorf("%q lacks %q", text, phrase)
		}
	}
}

func TestHealthyRelaysSendEachByteOnce(t *testing.T) {
	inWorld(t, small(), 8, func(t *testing.T, w *world) { w.fetch(t, time.Minute).mustSucceed(t, time.Second, 0) })
}

func TestTwoBadHoldersCostLittle(t *testing.T) {
	faults := map[string]func(*mock){
		"frozen":    func(m *mock) { m.uplink = 0 },
		"dead":      func(m *mock) { m.dead = true },
		"trickling": func(m *mock) { m.crawl = always },
		"garbling":  func(m *mock) { m.garble = always },
		"empty":     func(m *mock) { m.refuse = gone },
		"busy":      func(m *mock) { m.refuse = func(int, int) error { return wire.Busy.Refuse("") } },
		"false release": func(m *mock) {
			m.refuse = func(int, int) error { return wire.Released.Refuse("believe me") }
		},
	}
	for name, spoil := range faults {
		t.Run(name, func(t *testing.T) {
			inWorld(t, small(), 8, func(t *testing.T, w *world) {
				spoil(w.relays[0])
				spoil(w.relays[1])
				w.fetch(t, time.Minute).mustSucceed(t, 2*time.Second, 0.3)
			})
		})
	}
}

func TestALiarIsShunnedAndAudited(t *testing.T) {
	inWorld(t, newParcel(16<<10, 8, 2, 200, 50, nil), 8, func(t *testing.T, w *world) {
		liar := w.relays[0]
		liar.garble = always
		w.fetch(t, time.Minute).mustSucceed(t, 3*time.Second, 0.02)
		if liar.audits == 0 || len(w.warnings) != 1 {
			t.Errorf("the liar got %d audits; warnings: %q", liar.audits, w.warnings)
		}
	})
}

func TestEveryHolderHasSomeDamage(t *testing.T) {
	inWorld(t, small(), 3, func(t *testing.T, w *world) {
		for i, m := range w.relays {
			m.garble = func(lot, row int) bool { return (lot+row)%3 != i }
		}
		w.fetch(t, time.Minute).mustSucceed(t, 3*time.Second, 2)
	})
}

// lastPiece gives the last piece a holder that trickles and one that lies, and
// takes away the parity that would stand in for it.
func lastPiece(w *world) (healthy *mock) {
	lot, row := w.g.Locate(w.g.Pieces() - 1)
	last := func(l, r int) bool { return l == lot && r == row }
	w.holders[lot][0].crawl, w.holders[lot][1].garble = last, last
	for column := w.g.Data; column < w.g.Width(); column++ {
		w.holders[w.g.Lot(w.g.Stripe(lot), column)] = nil
	}
	healthy = w.holders[lot][2]
	w.holders[lot] = w.holders[lot][:2]
	return healthy
}

func TestTheLastPieceComesFromTheHealthyHolder(t *testing.T) {
	inWorld(t, small(), 8, func(t *testing.T, w *world) {
		healthy := lastPiece(w)
		healthy.uplink /= 10
		lot, _ := w.g.Locate(w.g.Pieces() - 1)
		w.holders[lot] = append(w.holders[lot], healthy)
		w.fetch(t, time.Minute).mustSucceed(t, 3*time.Second, 0.1)
	})
}

// onePiece returns a world in which one piece of 1 MiB is wanted, and has no parity.
func onePiece(t *testing.T, test func(t *testing.T, w *world, holders []*mock)) {
	t.Helper()
	inWorld(t, newParcel(1<<20, 2, 1, 1, 1, nil), 3, func(t *testing.T, w *world) {
		w.holders[2] = nil
		test(t, w, w.holders[0])
	})
}

func TestASecondHolderSendsOnlyTheRest(t *testing.T) {
	onePiece(t, func(t *testing.T, w *world, holders []*mock) {
		w.downlink = 8 * mbit
		w.after(time.Second, func() { holders[0].uplink = 0 })
		w.fetch(t, time.Minute, 0).mustSucceed(t, 2*time.Second, 0.01)
	})
}

func TestNobodyIsBlamedForBytesOfTwoHolders(t *testing.T) {
	onePiece(t, func(t *testing.T, w *world, holders []*mock) {
		w.downlink, holders[0].garble, w.holders[0] = 8*mbit, always, holders[:2]
		w.after(time.Second, func() { holders[0].uplink = 0 })
		w.fetch(t, time.Minute, 0).mustSucceed(t, 4*time.Second, 1.01)
		if len(w.warnings) > 0 {
			t.Errorf("warnings: %q", w.warnings)
		}
	})
}

// On a starved machine every attempt looks late.
func TestTheOnlyGoodHolderKeepsItsAttemptWhileAllAreLate(t *testing.T) {
	for good := range 3 {
		for wakes := time.Second; wakes < 10*time.Second; wakes += 2 * time.Second {
			t.Run(fmt.Sprint(good, wakes), func(t *testing.T) {
				onePiece(t, func(t *testing.T, w *world, holders []*mock) {
					holders[good].uplink, holders[(good+1)%3].crawl, holders[(good+2)%3].crawl = 0, always, always
					w.after(wakes, func() { holders[good].uplink = 100 * mbit })
					w.fetch(t, time.Minute, 0).mustSucceed(t, wakes+time.Second, 0.01)
				})
			})
		}
	}
}

func TestAFarSlowLinkIsNotFlooded(t *testing.T) {
	inWorld(t, newParcel(128<<10, 16, 2, 12, 12, nil), 30, func(t *testing.T, w *world) {
		w.roundTrip, w.downlink = 200*time.Millisecond, 10*mbit
		w.fetch(t, time.Hour).mustSucceed(t, 22*time.Second, 0.01)
		if w.mostFlows > 100 { // what a small NAT may allow
			t.Errorf("%d flows at most", w.mostFlows)
		}
	})
}

func TestAMissingLastPieceIsNamedWithItsRelays(t *testing.T) {
	inWorld(t, small(), 8, func(t *testing.T, w *world) {
		lastPiece(w)
		lot, _ := w.g.Locate(w.g.Pieces() - 1)
		if end := w.fetch(t, 30*time.Second); !errors.Is(end.err, errTimeout) {
			t.Fatalf("got %v; a holder that trickles may yet recover", end.err)
		}
		mustSay(t, w.tracker.Snapshot().Waiting, "piece 95", w.holders[lot][0].peer.Addr+" (stopped sending", w.holders[lot][1].peer.Addr+" (sent wrong bytes")
	})
}

func TestParityStandsInForLostLots(t *testing.T) {
	losses := map[string]func(w *world, lot int){
		"no holder":    func(w *world, lot int) { w.holders[lot] = nil },
		"frozen":       func(w *world, lot int) { w.holders[lot], w.relays[8].uplink = w.relays[8:], 0 },
		"wrong bytes":  func(w *world, lot int) { w.holders[lot], w.relays[8].garble = w.relays[8:], always },
		"gone already": func(w *world, lot int) { w.holders[lot], w.relays[8].refuse = w.relays[8:], gone },
	}
	for name, lose := range losses {
		t.Run(name, func(t *testing.T) {
			inWorld(t, small(), 8, func(t *testing.T, w *world) {
				w.relays = append(w.relays, newWorld(w.parcel, 9, 1, 0, 100*mbit, 0, 1).relays[8])
				lose(w, 0)
				lose(w, 5)
				lose(w, w.g.Lot(1, 2))
				lose(w, w.g.Lot(1, w.g.Data))
				w.fetch(t, time.Minute).mustSucceed(t, 2*time.Second, 0.25) // each lost piece is asked for once: 24 of 96
				for index, right := range w.got {
					if !right {
						t.Errorf("piece %d is wrong", index)
					}
				}
			})
		})
	}
}

func TestOnePieceOfALostLotIsCheckedAgainstItsRoot(t *testing.T) {
	inWorld(t, small(), 8, func(t *testing.T, w *world) {
		w.holders[1] = nil
		if end := w.fetch(t, time.Minute, 9); end.err != nil || !w.got[9] {
			t.Fatal(end.err)
		}
	})
}

func TestFalseParityIsCaught(t *testing.T) {
	cases := map[string]struct {
		hashesKnown bool
		indexes     []int
	}{
		"hashes known": {true, nil},
		"whole lot":    {false, nil},
		"one piece":    {false, []int{9}},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			spoiled := newParcel(4<<10, 8, 2, 12, 6, func(row [][]byte) { row[8][0]++ })
			inWorld(t, spoiled, 8, func(t *testing.T, w *world) {
				for _, m := range w.holders[1] {
					m.garble = func(lot, _ int) bool { return lot == 1 }
				}
				if !c.hashesKnown {
					w.holders[1] = nil
				}
				end := w.fetch(t, time.Minute, c.indexes...)
				if !fault.Integrity.Has(end.err) {
					t.Fatalf("got %v", end.err)
				}
				mustSay(t, end.err.Error(), "parity is false")
			})
		})
	}
}

func TestDataThatIsGoneIsReportedAsLost(t *testing.T) {
	losses := map[string]func(*mock){
		"sent wrong bytes": func(m *mock) { m.garble = always },
		"no longer has it": func(m *mock) { m.refuse = gone },
	}
	for phrase, lose := range losses {
		for _, indexes := range [][]int{nil, {0}} {
			t.Run(phrase, func(t *testing.T) {
				inWorld(t, small(), 8, func(t *testing.T, w *world) {
					for _, m := range w.relays {
						lose(m)
					}
					end := w.fetch(t, 30*time.Second, indexes...)
					if !fault.Integrity.Has(end.err) {
						t.Fatalf("got %v", end.err)
					}
					mustSay(t, end.err.Error(), "can't be recovered", "piece ", "relay-", phrase)
				})
			})
		}
	}
}

func busy(int, int) error { return wire.Busy.Refuse("ask again soon") }

// evadingHolder damages every copy but those of one relay, which holds every lot.
func evadingHolder(w *world, refuse func(int, int) error) *mock {
	for _, m := range w.relays {
		m.garble = always
	}
	w.relays[0].garble, w.relays[0].refuse = nil, refuse
	return w.relays[0]
}

func TestAHolderThatOnlyEvadesDoesNotHideALoss(t *testing.T) {
	for _, code := range []wire.Code{wire.Busy, wire.Unavailable, wire.Released, wire.Forbidden, "gibberish"} {
		for _, indexes := range [][]int{nil, {0}} {
			t.Run(string(code), func(t *testing.T) {
				inWorld(t, small(), 3, func(t *testing.T, w *world) {
					evadingHolder(w, func(int, int) error { return code.Refuse("not now") })
					end := w.fetch(t, 6*time.Minute, indexes...)
					if !fault.Integrity.Has(end.err) || end.took < 5*time.Minute {
						t.Fatalf("got %v after %s", end.err, end.took)
					}
					mustSay(t, end.err.Error(), "probably lost", "relay-0 ("+string(code), "sent wrong bytes")
				})
			})
		}
	}
}

func TestOneBadCopyAndPausedHoldersAreNoLoss(t *testing.T) {
	inWorld(t, small(), 3, func(t *testing.T, w *world) {
		w.relays[0].garble, w.relays[1].uplink, w.relays[2].dead = always, 0, true
		w.after(20*time.Minute, func() { w.relays[1].uplink = 100 * mbit })
		w.fetch(t, time.Hour, 0).mustSucceed(t, 21*time.Minute, 1000)
	})
}

func TestTheLastGoodHolderIsWaitedFor(t *testing.T) {
	troubles := map[string]func(w *world, last *mock){
		"busy for a while": func(w *world, last *mock) { w.after(290*time.Second, func() { last.refuse = nil }) },
		"away for a while": func(w *world, last *mock) {
			w.after(4*time.Minute, func() { last.dead = true })
			w.after(12*time.Minute, func() { last.dead = false })
			w.after(14*time.Minute, func() { last.refuse = nil })
		},
		"slow": func(_ *world, last *mock) { last.refuse, last.uplink = nil, 16<<10 },
	}
	for name, trouble := range troubles {
		t.Run(name, func(t *testing.T) {
			inWorld(t, small(), 3, func(t *testing.T, w *world) {
				trouble(w, evadingHolder(w, busy))
				w.fetch(t, time.Hour).mustSucceed(t, 15*time.Minute, 10)
			})
		})
	}
}

func TestAnOverloadAloneIsNoLoss(t *testing.T) {
	inWorld(t, small(), 3, func(t *testing.T, w *world) {
		for _, m := range w.relays {
			m.refuse = busy
			w.after(12*time.Minute, func() { m.refuse = nil })
		}
		w.fetch(t, time.Hour, 0).mustSucceed(t, 13*time.Minute, 0.1)
	})
}

func TestUnreachableHoldersAreWaitedFor(t *testing.T) {
	inWorld(t, small(), 8, func(t *testing.T, w *world) {
		for _, m := range w.relays {
			m.dead = true
			w.after(5*time.Minute, func() { m.dead = false })
		}
		time.AfterFunc(time.Minute, func() { mustSay(t, w.tracker.Snapshot().Waiting, "can't be reached") })
		w.fetch(t, time.Hour).mustSucceed(t, 5*time.Minute+20*time.Second, 0.1)
	})
}

func TestAWideSearchFindsHoldersThatKeepersHide(t *testing.T) {
	inWorld(t, small(), 8, func(t *testing.T, w *world) {
		for _, m := range w.relays {
			m.hidden = true
		}
		w.fetch(t, time.Minute).mustSucceed(t, 3*time.Second, 0)
	})
}

func TestAFullOwnLinkCausesNoWaste(t *testing.T) {
	inWorld(t, newParcel(256<<10, 16, 2, 12, 6, nil), 12, func(t *testing.T, w *world) {
		w.downlink = 8 * mbit
		w.after(20*time.Second, func() { w.downlink = 2 * mbit })
		w.fetch(t, time.Hour).mustSucceed(t, 145*time.Second, 0.01)
	})
}

func TestFlowsAreAddedWhereLossHoldsEachBack(t *testing.T) {
	inWorld(t, newParcel(512<<10, 16, 2, 24, 12, nil), 30, func(t *testing.T, w *world) {
		w.roundTrip, w.flowCap = 150*time.Millisecond, mbit/2
		w.fetch(t, time.Hour).mustSucceed(t, 24*time.Second, 0.02)
		if w.mostFlows < 200 || w.mostFlows > 512 {
			t.Errorf("%d flows at most", w.mostFlows)
		}
	})
}

// A kill loses what has arrived and is not written.
func TestLittleWaitsForASlowDisk(t *testing.T) {
	inWorld(t, newParcel(1<<20, 16, 2, 6, 6, nil), 8, func(t *testing.T, w *world) {
		w.downlink = 1000 * mbit
		w.writing = func() { time.Sleep(time.Minute) }
		time.AfterFunc(50*time.Second, func() {
			w.change(func() {
				if w.sent > 48<<20 {
					t.Errorf("%d bytes wait for the disk", w.sent)
				}
			})
		})
		w.fetch(t, time.Hour).mustSucceed(t, 4*time.Minute, 0.01)
	})
}
