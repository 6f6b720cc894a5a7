package buckets

import (
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/s3test"
	"baton/internal/lab/rig/client"
)

func TestThePageSendsReceivesAndUpdates(t *testing.T) {
	on(t, s3test.MinIO, func(s *scene) {
		type form = map[string]any
		pages := &client.Pages{Dir: s.TempDir()}
		defer pages.Close()
		transfer := func(user *cluster.User, path string, f form) string {
			return ct.Must(cluster.Last[cluster.Transfer](pages.Transfer(user, path, f)(s.Context())))(s).Delivery
		}
		var id string
		for _, want := range []files{frames(1, 2, 3), frames(1, 9, 3)} {
			s.store(want)
			earlier := id
			id = transfer(s.alice, "send", form{"places": []form{{"text": s.from.At("reel/")}}, "to": form{"people": []string{"bob"}}, "copies": 1, "keep": 3600, "earlier": earlier})
			transfer(s.bob, "receive", form{"delivery": id, "place": form{"text": s.into.At("in/")}, "update": earlier != ""})
			s.wantReceived(id, want)
		}
	})
}
