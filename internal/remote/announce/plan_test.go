package announce

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
)

// No keeper answers for ten minutes, so the pauses have grown to minutes. A new
// delivery then goes out at once, and no relay is sent one that it does not keep.
func TestAfterAnOutageOnlyTheKeepersAreTold(t *testing.T) {
	const deliveries = 300
	var relays []roster.Relay
	for i := range 20 {
		hash := digest.Sum("relay", digest.Number(i))
		relays = append(relays, roster.Relay{ID: identity.ID(hash), Serial: network.Serial(hash[:]), Volunteer: fmt.Sprint(i)})
	}
	r, now := roster.New(relays), time.Now()
	a := New(Config{Network: &network.Network{Timers: network.DefaultTimers(1)}})
	hold := func(i int) {
		id := delivery.ID(digest.Sum("delivery", digest.Number(i)))
		a.Changed(id)
		a.held[id].changedAt = now
	}
	for i := range deliveries {
		hold(i)
	}
	for end := now.Add(10 * time.Minute); now.Before(end); now = now.Add(time.Second) {
		for _, b := range a.plan(r, now) {
			a.finish(b, wire.AnnounceReply{}, errors.New("silence"), now)
		}
	}

	hold(deliveries)
	now = now.Add(a.debounce)
	told, strays := 0, 0
	for batches := a.plan(r, now); len(batches) > 0; batches = a.plan(r, now) {
		for _, b := range batches {
			for _, it := range b.items {
				if slices.ContainsFunc(r.Keepers(it.holding.id), func(k roster.Relay) bool { return k.ID == b.peer.ID }) {
					told++
				} else {
					strays++
				}
			}
			a.finish(b, wire.AnnounceReply{Results: make([]wire.AnnounceResult, len(b.items))}, nil, now)
		}
	}
	// The requests that find the outage over are planned for stand-ins.
	if want := (deliveries + 1) * roster.KeeperCount; told != want || strays > maxInFlight*wire.MaxAnnouncements {
		t.Errorf("keepers were sent %d records of %d, and other relays %d", told, want, strays)
	}
}
