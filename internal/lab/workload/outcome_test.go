package workload

import (
	"strings"
	"testing"
	"time"
)

func TestTheTableCountsAFailureAsTheWorstStretch(t *testing.T) {
	line := Line{Mbit: 10}
	bytes := int64(100 * line.PayloadRate())
	var outcomes []Outcome
	for i := range 100 {
		outcomes = append(outcomes, Outcome{Bytes: bytes, Line: line, Wait: time.Duration(101+i) * time.Second, Moved: bytes + bytes/50})
	}
	outcomes[0].Error = "timed out"
	var table strings.Builder
	WriteTable(&table, outcomes)
	want := "recipients 60 s or more 100 1 1.510 1.910 2.000 +Inf 2.0% 2.0%"
	if got := strings.Join(strings.Fields(table.String()), " "); !strings.HasSuffix(got, want) {
		t.Errorf("the table is\n%s\nand does not end in %q", &table, want)
	}
}
