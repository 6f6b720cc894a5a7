package quorum_test

import (
	"fmt"
	"testing"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/lab/kit/recordtest"
)

// A list reads each record again for its verdict, and must then see what has changed.
func TestAListedRecordIsNotDownloadedAgain(t *testing.T) {
	n := start(t)
	var people []*recordtest.Member
	for i := range 200 {
		people = append(people, n.User(fmt.Sprint("house ", i), 0))
	}
	named := n.NameAll(people...)
	n.give(named...)
	size := int64(len(codec.Encode(n.all[0].set.Entries())))
	n.change(0, func(own *node) { own.down = true }) // so that no view arrives after its read
	_, err := n.client.Batch(t.Context(), []delivery.ID{n.ID}).Read(t.Context(), n.ID)
	check(t, err)

	n.give(append(named, n.Revoke(people[0]))...)
	before := n.line.Received()
	r, err := n.client.Read(t.Context(), n.ID)
	check(t, err)
	if line, _ := r.Line(people[0].ID()); !line.Revoked || n.line.Received()-before > size/5 {
		t.Errorf("the read took %d bytes for a record of %d, and shows the revocation: %t", n.line.Received()-before, size, line.Revoked)
	}
}
