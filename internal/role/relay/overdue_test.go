package relay_test

import (
	"syscall"
	"testing"
	"time"

	"baton/internal/lab/kit/long"
	"baton/internal/lab/kit/lotkit"
	"baton/internal/remote/holder"
)

// The least allowance is two minutes, so this test takes that long.
func TestAHolderWhoseScrubIsStuckIsASourceAndNoCopy(t *testing.T) {
	long.Only(t)
	t.Parallel()
	r, disk := newRig(t, 3600), lotkit.NewDisk()
	stuck, sound := r.add(disk), r.add(nil)
	p := r.parcel(1, 1, 2, 4096, 2)
	p.store(0, stuck, sound)
	disk.Before(func(op lotkit.Op, _ string) error { return map[lotkit.Op]error{lotkit.Read: syscall.ENOMEM}[op] })
	keeper := holder.Auditor{Client: r.client(sound.Key), Network: r.Network, Delivery: p.Admitted}
	probe := func(n *node) holder.Answer {
		answer, err := keeper.Ask(t.Context(), n.Peer, holder.NewNonce())
		check(t, err)
		return answer
	}
	answer := probe(stuck)
	for deadline := time.Now().Add(4 * time.Minute); !answer.Overdue && time.Now().Before(deadline); answer = probe(stuck) {
		time.Sleep(time.Second)
	}
	if !answer.Overdue || !answer.Draining || !answer.Lots.Has(0) || *answer.ReadAge < 2*time.Minute {
		t.Fatalf("with its last full read %s ago it answers %+v", answer.ReadAge, answer)
	}
	if other := probe(sound); other.Overdue || other.Draining || *other.ReadAge >= *answer.ReadAge {
		t.Errorf("one whose scrub works answers %+v", other)
	}
	disk.Before(nil)
	eventually(t, "it counts again", func() bool { answer := probe(stuck); return !answer.Overdue && !answer.Draining })
}
