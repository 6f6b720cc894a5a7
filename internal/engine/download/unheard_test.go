package download_test

import (
	"errors"
	"testing"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/fault"
	"baton/internal/core/wire"
	"baton/internal/lab/seeded/world"
)

func TestEmptyHoldersAreNoLossWhileARelayIsUnheard(t *testing.T) {
	r := small(t, 3)
	r.unheard = true
	for _, m := range r.relays {
		m.refusal = wire.Unknown
	}
	if end := r.fetch(time.Hour); !errors.Is(end.err, world.ErrTimeUp) {
		t.Fatalf("got %v", end.err)
	}
	mustSay(t, r.waiting, "silent or away may have it")
}

func TestCopiesThatAreAllSeenToBeBadAreALossThoughARelayIsUnheard(t *testing.T) {
	r := small(t, 3)
	r.unheard = true
	for _, m := range r.relays {
		m.garble = always
	}
	if end := r.fetch(time.Minute); !fault.Integrity.Has(end.err) {
		t.Fatalf("got %v", end.err)
	}
}

func TestAWaitForAnUnheardRelayEndsWithTheOvertime(t *testing.T) {
	r := small(t, 3)
	r.unheard = true
	for _, m := range r.relays {
		m.refusal = wire.Unknown
	}
	r.scale = 72
	end := r.fetch(2 * time.Hour)
	if !fault.Later.Has(end.err) {
		t.Fatalf("got %v", end.err)
	}
	mustSay(t, end.err.Error(), "gave up after 1h")
	mustSay(t, r.waiting, custody.LostText)
}
