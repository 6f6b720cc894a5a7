package sender

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/roster"
)

func TestSilentPortsAreCalledSideBySide(t *testing.T) {
	var relays []roster.Relay
	for i := range 12 {
		relays = append(relays, roster.Relay{ID: identity.ID{byte(i)}, Volunteer: fmt.Sprint(i), Addr: "192.0.2.1:1"})
	}
	for silent, want := range map[byte]time.Duration{10: 0, 11: portTimeout} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			answered := callPorts(3, roster.New(relays), map[identity.ID]bool{{0}: true}, func(relay roster.Relay) error {
				if relay.ID[0] >= silent {
					return nil
				}
				time.Sleep(portTimeout)
				return errors.New("silent")
			})
			if took := time.Since(began); took != want || !answered[identity.ID{0}] || !answered[identity.ID{11}] || answered[identity.ID{9}] {
				t.Errorf("with the first %d silent it takes %s, and finds %v", silent, took, answered)
			}
			time.Sleep(portTimeout) // for the calls that were not needed
		})
	}
}
