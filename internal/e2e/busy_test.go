package e2e

import (
	"cmp"
	"sync"
	"testing"
	"time"

	"baton/internal/core/wire"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/lies/front"
)

func TestAHolderThatIsBusyForAMomentStillCounts(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3})
	meddle := frontEveryNode(t, c)
	p := sendParcel(t, c, 0, 1<<20)
	var refused sync.Map
	busyOnce := meddler(func(node *cluster.Node, x *front.Exchange) {
		if _, _, isPiece := x.PieceAsked(); !isPiece {
			x.Pass()
		} else if _, again := refused.LoadOrStore(node, true); again {
			x.Pass()
		} else {
			x.Refuse(wire.Busy.Refuse("the relay is busy"))
		}
	})
	meddle.Store(&busyOnce)
	ct.Eventually(t, time.Minute, func() error {
		refused.Clear()
		held, err := c.User("bob").Custody(t.Context(), p.id)
		_, met := refused.Load(c.Relays()[0])
		return cmp.Or(err, ct.Want("the verdict", held.Verdict, "safe"), ct.Want("a refusal", met, true))
	})
}
