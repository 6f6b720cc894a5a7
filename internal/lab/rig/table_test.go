package rig

import (
	"testing"

	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/workload"
)

func TestTheMainJobsUsersAndRecordNodesHaveMachinesToThemselves(t *testing.T) {
	w := ct.Must(workload.Named("main-job", 1))(t)
	r := &run{Stage: Stage{Machines: make([]string, 150), OwnNetwork: true}, Plan: PlanOf(w)}
	r.cast()
	hosts := map[int]int{}
	for _, p := range r.ports {
		hosts[p.Machine]++
	}
	for _, p := range r.records {
		ct.Check(t, ct.Want("the hosts on a record node's machine", hosts[p.Machine], 1))
	}
	for _, user := range r.users {
		ct.Check(t, ct.Want("the hosts on a user's machine", hosts[user.port.Machine], 1))
	}
	ct.Check(t, ct.Want("the machines in use", len(hosts), 150))
}
