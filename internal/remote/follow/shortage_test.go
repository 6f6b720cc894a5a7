package follow

import (
	"testing"

	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
)

func TestOneLiarNeitherMakesNorHidesAShortage(t *testing.T) {
	relays := roster.New([]roster.Relay{{ID: identity.ID{1}, Volunteer: "v", Addr: "relay:1", Capacity: 100}})
	for _, c := range []struct {
		promised []int64 // by the nodes that answer
		short    bool
	}{
		{[]int64{1e15, 100, 100}, false},
		{[]int64{1e15, 100, 100, 100}, false},
		{[]int64{-1, 101, 101}, true},
		{[]int64{1e15, 1e15}, false},
	} {
		v := &views{net: &network.Network{}, merged: relays}
		v.net.Faulty = 1
		for _, promised := range c.promised {
			s := &nodeView{view: relays.View()}
			if _, err := s.take(s.at, wire.WatchReply{Settled: true, Promised: promised}); err != nil {
				t.Fatal(err)
			}
			v.sources = append(v.sources, s)
		}
		if v.merge(); v.merged.ShortOfRoom() != c.short {
			t.Errorf("with %v promised on a relay of 100, the shortage is not %v", c.promised, c.short)
		}
	}
}
