package roster_test

import (
	"testing"

	"baton/internal/core/identity"
	"baton/internal/core/roster"
)

func TestEachFamilyIsAgreedByItself(t *testing.T) {
	const v4, v6, elsewhere = "192.0.2.1:1", "[2001:db8::1]:1", "192.0.2.9:1"
	both, only4, only6 := roster.Reach{Main: v4, Other: v6}, roster.Reach{Main: v4}, roster.Reach{Other: v6}
	for name, c := range map[string]struct {
		seen []roster.Reach
		want roster.Reach
	}{
		"no node has both":          {[]roster.Reach{only6, only6, only6, only4, only4}, both},
		"one node lacks IPv6":       {[]roster.Reach{only4, both, both}, both},
		"no two nodes see the same": {[]roster.Reach{only4, only6, both}, both},
		"a liar adds IPv4":          {[]roster.Reach{both, only6, only6}, only6},
		"a liar moves IPv4":         {[]roster.Reach{{Main: elsewhere, Other: v6}, both, only4}, both},
		"a liar swaps them":         {[]roster.Reach{{Main: v6}, only6, only6}, only6},
		"a liar adds a third":       {[]roster.Reach{{Main: v4, Other: v6 + "," + elsewhere}, both, both}, both},
		"nothing has two votes":     {[]roster.Reach{{Main: elsewhere}, only4, only6}, roster.Reach{}},
	} {
		var opinions []roster.Opinion
		for _, reach := range c.seen {
			relay := roster.Relay{ID: identity.ID{1}}
			relay.SetReach(reach)
			opinions = append(opinions, roster.Opinion{View: roster.View{relay.ID: relay}, Settled: true})
		}
		got, up := roster.Merge(roster.New(nil), opinions, 1).Get(identity.ID{1})
		if got.Reach() != c.want || up != (c.want != roster.Reach{}) || up && got.Counts() != (c.want.Main != "") {
			t.Errorf("%s: got %+v, up: %t", name, got, up)
		}
	}
}

func TestEachMiddleRelayIsAgreedByItself(t *testing.T) {
	via := func(middles ...string) (r roster.Reach) {
		copy(r.Middles[:], middles)
		return r
	}
	for want, seen := range map[string][]roster.Reach{
		"via a,via b,via c": {via("a", "b"), via("c", "b"), via("a", "c")},
		"via a":             {via("x", "x", "x"), via("a"), via("a")},
		"direct":            {{Main: "direct"}, {Main: "direct"}, via("a"), via("a")},
		"six,via a":         {{Main: "liar"}, {Other: "six", Middles: [3]string{"a"}}, {Other: "six", Middles: [3]string{"a"}}},
	} {
		var got roster.Relay
		agreed, _ := roster.AgreedReach(seen, roster.Reach{}, 1)
		if got.SetReach(agreed); got.Addr != want || got.Reach() != agreed || !got.Counts() || got.Reachable() != (want == "direct") {
			t.Errorf("got %q from %v, want %q", got.Addr, seen, want)
		}
	}
}
