package main

import (
	"runtime"
	"testing"
	"time"

	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/rig/books"
)

func needLinux(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("it reads the costs of processes from /proc")
	}
}

func TestBooksOfASmallNetwork(t *testing.T) {
	needLinux(t)
	ct.Reserve(t, 9)
	calls := map[string]int{}
	config := books.Config{Binary: ct.Binary(t), Dir: t.TempDir(), Relays: 20, Deliveries: 3, Largest: 50e9, Rest: time.Second}
	ct.Check(t, books.Run(t.Context(), config, func(p books.Phase) {
		for _, call := range p.Calls {
			calls[call.Name] += call.Count
		}
	}))
	for name, want := range map[string]int{"admit": 3, "release": 3, "keeper: lookup, largest": 40, "progress, largest": 40 * 19} {
		ct.Check(t, ct.Want(name, calls[name], want))
	}
}
