package sim

import (
	"math"
	"reflect"
	"testing"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/geometry"
	"baton/internal/lab/kit/long"
)

// small is a busy network that runs in about a second.
func small() Scenario {
	s := Peak(150)
	s.Duration, s.Hold, s.Outages = 6*time.Hour, 3*time.Hour, []Outage{{At: 2 * time.Hour, Share: 0.1}, {At: 4 * time.Hour}}
	s.Deliveries, s.Smallest, s.Biggest = 4, gb, 20*gb
	return s
}

func run(t *testing.T, s Scenario) *Report {
	t.Helper()
	r, err := Run(t.Context(), s, nil)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestSmallNetworkLosesNothingAndRepeats(t *testing.T) {
	long.Only(t)
	r := run(t, small())
	if r.Lost > 0 || len(r.Handoffs) < 4 || r.RecipientStretch.Count < 40 || len(r.Outages) != 2 || r.Outages[0].Recovery == 0 {
		t.Errorf("report:\n%s", r)
	}
	for _, h := range r.Handoffs {
		if h.Gaps > 0 || h.Wait < seconds(h.Bytes*70/64, h.Bandwidth) {
			t.Errorf("handoff with gaps, or faster than its link: %+v", h)
		}
	}
	if again := run(t, small()); !reflect.DeepEqual(r, again) {
		t.Errorf("one seed gave\n%s\nand\n%s", r, again)
	}
}

func TestRepairReplacesWhatChurnTakes(t *testing.T) {
	long.Only(t)
	s := small()
	s.Duration, s.Hold, s.Outages, s.Deliveries, s.Churn = 20*time.Hour, 1000*day, nil, 3, 0.1
	r := run(t, s)
	var taken float64
	for _, sample := range r.Samples {
		taken += float64(sample.Stored) * float64(r.RelaysLeft) / float64(s.Relays) / float64(len(r.Samples))
	}
	if ratio := float64(r.RepairBytes) / taken; ratio < 0.85 || ratio > 1.15 {
		t.Errorf("repair moved %.2f times the bytes that left", ratio)
	}
}

func TestLossesShow(t *testing.T) {
	s := small()
	s.Duration, s.Outages = time.Hour, []Outage{{At: time.Minute, Share: 0.7}}
	if r := run(t, s); r.Lost != s.Deliveries {
		t.Errorf("70%% of the relays vanished:\n%s", r)
	}
}

func TestRebuildFromParity(t *testing.T) {
	s := small()
	s.Duration, s.Outages, s.Hold = 3*time.Hour, []Outage{{At: time.Minute, Share: 0.2}}, 1000*day
	if r := run(t, s); r.Lost > 0 || r.Rebuilds == 0 || r.Outages[0].Recovery == 0 || r.Outages[0].Recovery > 30*time.Minute {
		t.Errorf("20%% of the relays vanished:\n%s", r)
	}
}

func TestLinksLimit(t *testing.T) {
	trial := Trial{Relays: 8, Killed: 1, TimeScale: 20, Bytes: 100e6, RelayBandwidth: 1e6, ClientBandwidth: 100e6}
	o, err := trial.Simulate(t.Context(), 1)
	if err != nil {
		t.Fatal(err)
	}
	stored := trial.Bytes * 70 / 64 * 3
	for what, c := range map[string]struct{ took, least time.Duration }{
		"handoff": {o.Handoff, seconds(stored, 8e6)}, "recovery": {o.Recovery, seconds(o.RepairBytes, 7e6)}, "receive": {o.Receive, seconds(trial.Bytes, 7e6)},
	} {
		if c.took < c.least*99/100 || c.took > c.least*2+10*time.Second {
			t.Errorf("%s took %s; the links need %s", what, c.took, c.least)
		}
	}
}

func TestBadScenario(t *testing.T) {
	for _, spoil := range []func(*Scenario){
		func(s *Scenario) { s.Tick = 0 }, func(s *Scenario) { s.Relays = 2 }, func(s *Scenario) { s.Churn = math.NaN() },
		func(s *Scenario) { s.Deliveries = 0 }, func(s *Scenario) { s.Keepers = 9 }, func(s *Scenario) { s.Coarse = 0 },
		func(s *Scenario) { s.Outbound = 1 }, func(s *Scenario) { s.Surge = 3 },
		func(s *Scenario) { s.Colluders = s.Relays }, func(s *Scenario) { s.Tactics = []Tactic{"sulk"} }, func(s *Scenario) { s.Classes[0].Bandwidth = 0 },
	} {
		s := small()
		spoil(&s)
		if _, err := Run(t.Context(), s, nil); !fault.Usage.Has(err) {
			t.Errorf("%+v gave %v", s, err)
		}
	}
}

func odds(t *testing.T, bytes int64) Odds {
	t.Helper()
	g, err := geometry.Plan(listingBytes, bytes)
	if err != nil {
		t.Fatal(err)
	}
	return Odds{g, 3}
}

func TestEverySizeKeepsTheLossBound(t *testing.T) {
	churn := func(o Odds) float64 { return o.Churn(0.05, 7*day, time.Hour, time.Hour) }
	master := odds(t, 6*tb)
	if got := churn(master); got < 3e-10 || got > 5e-10 {
		t.Errorf("6 TB is lost with chance %.1e, want 4e-10", got)
	}
	var worstChurn, worstOutage float64
	for bytes := int64(0); bytes <= geometry.MaxContentBytes; bytes += max(32<<10, bytes/100) {
		o := odds(t, bytes)
		if churn(o) > 1e-6 || o.Outage(0.1) > 1e-6 {
			t.Errorf("%s: lost to churn %.1e, to an outage %.1e", o.Geometry, churn(o), o.Outage(0.1))
		}
		if o.Geometry.Data < master.Geometry.Data {
			worstChurn, worstOutage = max(worstChurn, churn(o)), max(worstOutage, o.Outage(0.1))
		}
	}
	t.Logf("narrow stripes: churn %.1e, outage %.1e; 6 TB: %.1e, %.1e", worstChurn, worstOutage, churn(master), master.Outage(0.1))
	if worstChurn > churn(master) || worstOutage > master.Outage(0.1) {
		t.Error("a narrow stripe is less safe than 6 TB in full ones")
	}
}

func TestOutboundOnlyRelaysHoldAndRepairTheirPart(t *testing.T) {
	s := small()
	s.Duration, s.Outages, s.Outbound = 3*time.Hour, nil, 0.5
	r := run(t, s)
	last := r.Samples[len(r.Samples)-1]
	if r.Lost > 0 || last.Outbound < last.Stored/5 || r.ReachableRepair == 0 || r.ReachableRepair >= r.RepairBytes {
		t.Error(r)
	}
}
