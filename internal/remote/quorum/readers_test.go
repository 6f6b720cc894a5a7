package quorum

import (
	"testing"

	"baton/internal/core/record"
)

func TestLessThanAQuorumOnlyBarsMoreKeys(t *testing.T) {
	open := func(marks ...record.Mark) record.Readers { return record.Readers{Marks: marks} }
	closed := func(marks ...record.Mark) record.Readers { return record.Readers{Closed: true, Marks: marks} }
	a, b := record.Mark{1}, record.Mark{2}
	for _, c := range []struct{ known, heard, want record.Readers }{
		{open(a), open(), open(a)},
		{open(b), open(a), open(a, b)},
		{closed(a, b), open(), closed(a, b)},
		{closed(a), open(a, b), closed()},
		{open(a), closed(a, b), open(a)},
	} {
		if got := alsoBarring(c.known, c.heard); !got.Equal(c.want) {
			t.Errorf("%v and %v give %v", c.known, c.heard, got)
		}
	}
}
