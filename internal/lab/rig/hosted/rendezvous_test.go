package hosted

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"
)

// rendezvousOf opens those of the first so many of a run's machines.
func rendezvousOf(t *testing.T, open, machines int, silence time.Duration) (all []*Rendezvous, leave []func(error)) {
	free, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	for self := range open {
		b := &Rendezvous{Machines: slices.Repeat([]string{free.Addr().String()}, machines), Self: self, silence: silence}
		if self == 0 {
			leave = append(leave, b.serve(t.Context(), free))
		} else {
			leave = append(leave, b.attend(t.Context()))
		}
		all = append(all, b)
		t.Cleanup(func() { leave[self](nil) })
	}
	return all, leave
}

func TestMachinesMeetAndGoOnWithoutOneThatFails(t *testing.T) {
	const machines, failing = 30, 7
	all, leave := rendezvousOf(t, machines, machines, time.Hour)
	leave[failing](errors.New("its disk is full"))
	var group sync.WaitGroup
	times := make([]time.Time, machines)
	for self, b := range all {
		if self == failing {
			continue
		}
		group.Go(func() {
			posted := b.Post(t.Context(), "id", fmt.Sprint("of ", self))
			next := (self + 1) % machines
			if text, err := b.Read(t.Context(), next, "id"); errors.Is(err, ErrLost) != (next == failing) || next != failing && text != fmt.Sprint("of ", next) {
				t.Errorf("machine %d reads %q: %v", self, text, errors.Join(posted, err))
			}
			var err error
			if times[self], err = b.Meet(t.Context(), "ready"); err != nil {
				t.Error(err)
			}
			texts, lost, err := b.Gather(t.Context(), "result", "done")
			if err != nil || self == 0 && (len(texts) != machines-1 || len(lost) != 1 || lost[failing] != "its disk is full") {
				t.Errorf("machine %d gathers %q, and misses %v: %v", self, texts, lost, err)
			}
		})
	}
	group.Wait()
	if len(slices.CompactFunc(slices.Delete(times, failing, failing+1), time.Time.Equal)) != 1 {
		t.Errorf("the machines have met at %v", times)
	}
}

func TestAMachineThatNeverComesIsLost(t *testing.T) {
	all, _ := rendezvousOf(t, 1, 2, 10*time.Millisecond)
	if _, err := all[0].Read(t.Context(), 1, "id"); !errors.Is(err, ErrLost) {
		t.Errorf("the wait for it ends with %v", err)
	}
}
