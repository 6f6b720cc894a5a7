package rig

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/rig/checker"
	"baton/internal/lab/rig/history"
	"baton/internal/lab/rig/hosted"
	"baton/internal/lab/rig/spent"
	"baton/internal/lab/workload"
)

func TestMain(m *testing.M) { ct.Main(m) }

func stageOf(t *testing.T) Stage {
	return Stage{Config: hosted.Config{Baton: ct.Binary(t), Dir: t.TempDir()}}
}

func TestLargeFleetsHaveOneHostOnEachMachineOfItsRegion(t *testing.T) {
	for _, machines := range []int{100, 1000} {
		for seed := range uint64(10) {
			w := ct.Must(workload.Named(fmt.Sprint("fleet-", machines), seed))(t)
			r := &run{Stage: Stage{Machines: make([]string, machines), OwnNetwork: true}, Plan: PlanOf(w)}
			r.cast()
			used := map[int]bool{}
			for _, p := range r.ports {
				if used[p.Machine] || r.lines.RegionOf(p.Machine) != p.Region {
					t.Fatalf("%s, seed %d: %s, of region %d, is on machine %d", w.Name, seed, p.Name, p.Region, p.Machine)
				}
				used[p.Machine] = true
			}
			ct.Check(t, ct.Want("the machines in use", len(used), machines))
			ct.Check(t, ct.Want("the operator's machine", r.network.Desk.Machine, 0))
		}
	}
}

func TestASmallCrowdOutlivesItsFullest(t *testing.T) {
	ct.Reserve(t, 11)
	bench, stage := Bench{Relays: 6, Deliveries: 2, Recipients: 1, Bytes: 1e6, Kill: 1}, stageOf(t)
	plan := bench.Plan()
	plan.TimeScale, plan.Keep, plan.Mend, stage.Loopback = 60, 24*time.Hour, true, true
	played := ct.Must(Play(t.Context(), stage, plan))(t)
	ct.Check(t, played.Err())
	ct.Check(t, played.allDelivered())
	for count, want := range map[string]int{checker.Delivered: 2, "fault: dies": 1, "proofs verified": 2} {
		ct.Check(t, ct.Want(count, played.Verdict.Counts[count], want))
	}
	if runtime.GOOS == "linux" && played.Relays.PeakBytes == 0 || played.StoredBytes < 3*2*bench.Bytes {
		t.Errorf("the relays' costs are not measured: %+v, and %d bytes", played.Relays, played.StoredBytes)
	}
}

func TestAWrongDownloadFailsARun(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("it needs a shell")
	}
	ct.Reserve(t, 8)
	stage := stageOf(t)
	spoiler := fmt.Sprintf("#!/bin/sh\n[ \"$2\" = receive ] || exec %[1]q \"$@\"\n%[1]q \"$@\" && echo >> \"$5/package-0\"\n", stage.Baton)
	stage.Baton, stage.Loopback = t.TempDir()+"/baton", true
	ct.Check(t, os.WriteFile(stage.Baton, []byte(spoiler), 0o755))
	played := ct.Must(Play(t.Context(), stage, Bench{Relays: 3, Deliveries: 1, Recipients: 1, Bytes: 1000}.Plan()))(t)
	if played.Err() == nil || !slices.ContainsFunc(played.Verdict.Violations, func(v checker.Violation) bool { return v.Rule == checker.WrongByte }) {
		t.Errorf("the verdict is %+v", played.Verdict)
	}
}

func TestARunOnAMachinesOwnNetworkDestroysAndReplaces(t *testing.T) {
	for _, program := range []string{"nft", "nsenter", "tc"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
	ct.Reserve(t, 12)
	if !hosted.InIsolation(t, "BATON_TEST_BINARY="+ct.Binary(t)) {
		return
	}
	ct.Check(t, hosted.Script(t.Context(), "ip link set lo up; ip address add 192.0.2.1/32 dev lo"))
	line := workload.Line{Mbit: 20, Queue: 50 * time.Millisecond}
	plan := PlanOf(workload.Workload{
		Keep: 24 * time.Hour, Records: slices.Repeat([]workload.Line{line}, workload.RecordNodes),
		Relays:     append(slices.Repeat([]workload.Relay{{Line: line}}, 5), workload.Relay{Line: line, OutboundOnly: true}),
		Deliveries: []workload.Delivery{{Bytes: 3e6, Sender: workload.Trip{Line: line}, Recipients: []workload.Trip{{Line: line}}}},
		Faults:     []workload.Fault{{Kind: workload.CutOff, For: workload.ForGood}, {Kind: workload.RecordDies, Node: 2, For: time.Second}},
	})
	plan.Table = true
	stage := stageOf(t)
	stage.Machines, stage.OwnNetwork, stage.Logs = []string{"192.0.2.1:9100"}, true, t.TempDir()
	played := ct.Must(Play(t.Context(), stage, plan))(t)
	ct.Check(t, played.Err())
	kept := checker.Check(ct.Must(history.Read(stage.Logs+"/"+history.File))(t), 0)
	for count, want := range map[string]int{checker.Delivered: 1, checker.Changes: 1, "fault: cut off": 1} {
		ct.Check(t, ct.Want(count, kept.Counts[count], want))
	}
	for _, trip := range played.Trips {
		if least := float64(trip.Bytes) / line.PayloadRate(); trip.Wait.Seconds() < least || trip.Wire < trip.Bytes {
			t.Errorf("%+v has not passed its link, which needs %.1f s", trip, least)
		}
	}
	measured := ct.Must(spent.Load(stage.Logs + "/" + spentFile))(t)
	ct.Check(t, ct.Want("the processes in the table", len(measured.Processes), workload.RecordNodes+len(plan.Relays)+len(played.Trips)))
	ct.Check(t, ct.Want("the machines' floors", len(measured.Floors), 1))
	if text := played.Text(1); !strings.Contains(text, "| recipients | **all** | 1 |") {
		t.Errorf("the table lacks the recipient:\n%s", text)
	}
	ct.Check(t, hosted.Script(t.Context(), `test -z "$(nft list tables)$(ip link show type veth)"`))
}
