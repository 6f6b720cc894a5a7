package recipient

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestLedgerResumesOnlyFromItsOwnFormat(t *testing.T) {
	const pieces = 20
	golden := []byte{1, 7, 0b1, 0b10, 0b1000}
	path := filepath.Join(t.TempDir(), "ledger")
	open := func(resume bool) *ledger {
		file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
		check(t, err)
		l, err := newLedger(file, pieces, resume)
		check(t, err)
		return l
	}
	l := open(true)
	for _, index := range []int{0, 5, 9, 19} {
		check(t, l.add(index))
	}
	check(t, l.remove(5))
	check(t, l.setStep(7))
	l.close()
	if stored, _ := os.ReadFile(path); !bytes.Equal(stored, golden) {
		t.Fatalf("the file is %v", stored)
	}
	cases := map[string]struct {
		stored []byte
		resume bool
		want   []int
	}{
		"resumed":        {golden, true, []int{0, 9, 19}},
		"new data":       {golden, false, nil},
		"cut short":      {golden[:4], true, nil},
		"another format": {slices.Concat([]byte{2}, golden[1:]), true, nil},
	}
	for name, c := range cases {
		check(t, os.WriteFile(path, c.stored, 0o600))
		l := open(c.resume)
		if got := slices.Collect(filter(between(0, pieces), l.has)); !slices.Equal(got, c.want) {
			t.Errorf("%s: it has %v", name, got)
		}
		l.close()
	}
}
