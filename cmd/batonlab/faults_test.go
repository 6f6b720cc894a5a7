package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/rig/checker"
)

// judged runs a command that ends with the checker's report, and wants no violation.
func judged(t *testing.T, lab string, args ...string) (report checker.Report) {
	var stderr strings.Builder
	cmd := exec.CommandContext(t.Context(), lab, append([]string{"--json"}, args...)...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v\n%s", err, &stderr)
	}
	ct.Check(t, json.Unmarshal(out, &report))
	t.Logf("%v\nleft out: %q", report.Counts, report.LeftOut)
	return report
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	// A build whose clock can jump compiles the standard library again, which takes too long here.
	baton := ct.Binary(t)
	dir := ct.Must(os.MkdirTemp("", "baton-faults-"))(t)
	report := judged(t, ct.Lab(t), "faults", "--baton", baton, "--dir", dir, "--seed", "1", "--runs", "2", "--deliveries", "8", "--for", "10s", "--scenes", "none")
	ct.Check(t, os.RemoveAll(dir)) // a failure leaves the history and the logs
	if report.Counts[checker.LiveFaults] == 0 || report.Counts[checker.Striped] == 0 || report.Counts[checker.Raced] == 0 || report.Counts[checker.Restricted] == 0 || report.Counts[checker.Requested] == 0 ||
		report.Counts[checker.Corrected] == 0 {
		t.Errorf("the runs tried too little: %v", report.Counts)
	}
}

func TestPromisesHoldWhileRecordNodesAreReplaced(t *testing.T) {
	baton := ct.Binary(t)
	dir := ct.Must(os.MkdirTemp("", "baton-faults-"))(t)
	report := judged(t, ct.Lab(t), "faults", "--replace", "--baton", baton, "--dir", dir, "--seed", "1", "--deliveries", "6", "--for", "10s", "--scenes", "none")
	ct.Check(t, os.RemoveAll(dir))
	ct.Check(t, ct.Want("the number of changes", report.Counts[checker.Changes], 5))
}

func TestPromisesHoldThroughGateways(t *testing.T) {
	baton := ct.Binary(t)
	dir := ct.Must(os.MkdirTemp("", "baton-faults-"))(t)
	report := judged(t, ct.Lab(t), "faults", "--gateways", "--baton", baton, "--dir", dir, "--seed", "1", "--deliveries", "6", "--for", "10s", "--scenes", "none")
	ct.Check(t, os.RemoveAll(dir))
	if report.Counts[checker.HandedOff] == 0 || report.Counts[checker.Requested] == 0 || report.Counts["fault: gateway killed"]+report.Counts["fault: gateway paused"] == 0 {
		t.Errorf("the run tried too little: %v", report.Counts)
	}
}

// The scenes that take longest are left to the fault runs.
func TestVerdictsHoldInScenes(t *testing.T) {
	baton := ct.Binary(t)
	dir := ct.Must(os.MkdirTemp("", "baton-faults-"))(t)
	report := judged(t, ct.Lab(t), "faults", "--baton", baton, "--dir", dir, "--seed", "1", "--deliveries", "0", "--scenes", "wrong-signer,repeat,loss")
	ct.Check(t, os.RemoveAll(dir))
	ct.Check(t, ct.Want("the number of handoffs", report.Counts[checker.HandedOff], 3))
}

func TestLoadsShareNothingButBaton(t *testing.T) {
	names := []string{"ana", "bo", "cy"}
	c, lab, dir := ct.Start(t, cluster.Options{Relays: 4, Users: names}), ct.Lab(t), t.TempDir()
	var ids []string
	for _, name := range names {
		ids = append(ids, c.User(name).ID)
	}
	users := filepath.Join(dir, "users")
	ct.Check(t, os.WriteFile(users, []byte(strings.Join(ids, "\n")), 0o644))

	const deliveries = 6
	start, check := fmt.Sprint(time.Now().Unix()+1), []string{"check"}
	var loads []*cluster.Process
	for _, name := range names {
		history := filepath.Join(dir, name+".jsonl")
		check = append(check, history)
		loads = append(loads, (&cluster.User{Binary: lab}).Start(t.Context(), "load", "--baton", c.Binary, "--users", users, "--history", history,
			"--dir", dir, "--start", start, "--deliveries", fmt.Sprint(deliveries), "--for", "2s", "--largest", "1MB", c.User(name).Home))
	}
	for _, load := range loads {
		ct.Check(t, load.Wait().Err())
	}
	if report := judged(t, lab, check...); report.Counts[checker.HandedOff] != deliveries {
		t.Errorf("%d deliveries were planned: %v", deliveries, report.Counts)
	}
}
