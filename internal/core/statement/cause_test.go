package statement

import "testing"

func TestAFailuresNumberGivesItsReason(t *testing.T) {
	for _, why := range reasons[1:7] {
		for _, next := range []int{1, 300, reasonsFrom, why.Seq(1), why.Seq(1) + 1, reasonsEnd - reasonCycle} {
			if seq := why.Seq(next); seq < next || (Failed{Seq: seq}).Reason() != why || why.Explain() == "" {
				t.Errorf("%s from %d on has the number %d, which gives %q", why, next, seq, Failed{Seq: seq}.Reason())
			}
		}
	}
	if seq := NoSpace.Seq(1); seq != 16_777_984 {
		t.Errorf("a number that is on record has changed to %d", seq)
	}
	// Earlier releases count by one, from the start or from a later release's number.
	for _, seq := range []int{1, reasonGap, 3 * reasonGap, BadNames.Seq(1) + 1, Cause("").Seq(7), NoSpace.Seq(reasonsEnd + reasonGap)} {
		if why := (Failed{Seq: seq}).Reason(); why != "" {
			t.Errorf("the number %d gives the reason %q", seq, why)
		}
	}
}
