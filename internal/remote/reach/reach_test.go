package reach

import (
	"context"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
)

func address(last byte) netip.Prefix {
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{192, 0, 2, last}), 32)
}

func trustingMiddle() *middle {
	nobody := func() *roster.Roster { return roster.New(nil) }
	return newMiddle(new(network.Network), nobody, func(context.Context, network.Issued) error { return nil })
}

func admit(m *middle, id identity.ID, volunteer string) error {
	return m.admit(network.Issued{Member: id}, network.Good{Invite: network.Invite{Volunteer: volunteer}})
}

func TestAWithdrawnRelayLosesItsPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, relay := trustingMiddle(), identity.ID{1}
		if err := admit(m, relay, ""); err != nil {
			t.Fatal(err)
		}
		for _, answer := range []error{nil, wire.Unavailable.Refuse("silence"), errNotValidNow} {
			m.confirm = func(context.Context, network.Issued) error { return answer }
			time.Sleep(2 * pollSlack)
			if _, err := m.serve(t.Context(), relay, wire.AttachRequest{}); (err != nil) != wire.Forbidden.Has(answer) {
				t.Errorf("the record nodes say %v, and the poll ends with %v", answer, err)
			}
		}
	})
}

func TestAMiddleRelayRingsOnlyWhileARelayIsAttached(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, relay := trustingMiddle(), identity.ID{1}
		callbacks := func(id identity.ID) bool { return m.requestCallback(id, wire.CallbackRequest{}, address(1)) }
		if _, err := m.serve(t.Context(), relay, wire.AttachRequest{}); !wire.Unknown.Has(err) || callbacks(relay) {
			t.Fatalf("a caller with no invite is attached: %v", err)
		}
		if _, err := m.serve(t.Context(), relay, wire.AttachRequest{Member: new(network.Membership)}); !wire.Forbidden.Has(err) || callbacks(relay) {
			t.Fatalf("a caller with a false invite is attached: %v", err)
		}
		if err := admit(m, relay, ""); err != nil {
			t.Fatal(err)
		}
		time.AfterFunc(time.Second, func() { callbacks(relay) })
		began := time.Now()
		if got, _ := m.serve(t.Context(), relay, wire.AttachRequest{Hold: time.Hour}); len(got) != 1 || time.Since(began) != time.Second {
			t.Fatalf("a held poll brought %d rings after %s", len(got), time.Since(began))
		}
		if time.Sleep(pollSlack); callbacks(relay) {
			t.Fatal("a relay that has stopped polling is rung")
		}
		hungUp, hangUp := context.WithTimeout(t.Context(), time.Second)
		defer hangUp()
		if _, _ = m.serve(hungUp, relay, wire.AttachRequest{Hold: time.Hour}); callbacks(relay) {
			t.Fatal("a relay that has hung up is rung")
		}
	})
}

func TestNoCallerAndNoVolunteerTakesAllOfAMiddleRelay(t *testing.T) {
	m := trustingMiddle()
	for i := range 2 * maxAttached {
		_ = admit(m, identity.ID{byte(i), byte(i >> 8)}, "greedy")
	}
	relay := identity.ID{2: 1}
	if err := admit(m, relay, "modest"); err != nil || m.countAttached() > maxAttached {
		t.Fatalf("with %d attached: %v", m.countAttached(), err)
	}
	for range 2 * maxCallbacks {
		m.requestCallback(relay, wire.CallbackRequest{}, address(1))
	}
	if !m.requestCallback(relay, wire.CallbackRequest{}, address(2)) || len(m.attached[relay].callbacks) > maxCallbacks {
		t.Fatalf("%d rings wait, and another caller's is refused", len(m.attached[relay].callbacks))
	}
}
