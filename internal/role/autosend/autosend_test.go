package autosend

import (
	"testing"
	"time"

	"baton/internal/core/fault"
	"baton/internal/home"
	"baton/internal/lab/kit/treetest"
	"baton/internal/role/account"
	"baton/internal/role/sender"
	"baton/internal/system/progress"
)

func TestACardInTheWaitingLineIsOfferedAgainAtOnce(t *testing.T) {
	r := &run{cards: map[string]*card{}, Config: Config{
		Account: &account.Account{Home: &home.Home{Dir: t.TempDir()}, Progress: progress.From(t.Context())},
		Dir:     treetest.Write(t, t.TempDir(), treetest.Files{"A001/a": "one", "A002/a": "two"}), Every: time.Minute,
		To:   func() (none sender.Addressees, _ error) { return none, nil },
		Tell: func(Event) error { return nil }, History: func(string) []string { return nil },
	}}
	treetest.Must(t, r.open())
	treetest.Must(t, r.look(t.Context(), true))
	full := fault.WithTurn(fault.Later.Errorf("the network is full"), fault.Turn{Place: 1})
	first := r.next()
	r.conclude(t.Context(), first, full)
	r.conclude(t.Context(), r.next(), full) // each card gets one try
	for try := range 5 {
		if r.next() != first {
			t.Fatalf("the first card has lost its turn after %d more tries", try)
		}
		r.conclude(t.Context(), first, full)
	}
}
