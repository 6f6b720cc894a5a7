package main

import (
	"os"
	"regexp"
	"testing"
)

// A damaged page can make a record node allocate without end, and only its next start names the damage.
func TestARecordNodesUnitBoundsItsMemoryAndRestartsIt(t *testing.T) {
	unit, err := os.ReadFile("../../packaging/baton-record.service")
	if err != nil {
		t.Fatal(err)
	}
	for _, setting := range []string{`MemoryMax=\d\d%`, `MemorySwapMax=0`, `Restart=on-failure`} {
		if !regexp.MustCompile(`(?m)^` + setting + `$`).Match(unit) {
			t.Errorf("the unit lacks %s", setting)
		}
	}
}
