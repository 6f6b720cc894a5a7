package cli

import (
	"testing"

	"baton"
)

func TestAListSaysThatADeliveredPackageIsDeleted(t *testing.T) {
	for _, c := range []struct {
		status baton.Status
		want   string
	}{
		{baton.Status{Standing: baton.Delivered}, "delivered"},
		{baton.Status{Standing: baton.Delivered, Cancelled: true}, "delivered, deleted"},
		{baton.Status{Standing: baton.Delivered, Released: true}, "delivered, deleted"},
		{baton.Status{Standing: baton.Delivered, Released: true, Lineage: baton.Lineage{Version: 2}}, "delivered, version 2, deleted"},
		{baton.Status{Standing: baton.Delivered, Cancelled: true, OnlyLent: true}, "delivered"},
		{baton.Status{Standing: baton.Cancelled, Cancelled: true, Released: true}, "cancelled"},
	} {
		if got := stateCell(c.status); got != c.want {
			t.Errorf("got %q, want %q", got, c.want)
		}
	}
}
