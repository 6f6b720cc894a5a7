package recordnode

import (
	"testing"
	"time"

	"baton/internal/core/network"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
)

func TestRestartsDoNotKeepAnUnfinishedEditOpen(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		const lapse = time.Minute
		n := startNet(t, netOptions{timers: func(timers *network.Timers) { timers.Abandon = lapse }})
		d := n.handOff(statement.Offer{Expires: lapse / 2}, n.bob)
		forever := d.Terms(statement.Terms{})
		for i := range 2 {
			must(call(n, n.alice.Key, i, wire.RecordVote, wire.VoteRequest{Delivery: d.ID, Proposals: []signed.Message{forever}}))(t)
		}
		time.Sleep(lapse * 3 / 4)
		for i := 2; i < 5; i++ {
			n.stop(i)
			n.start(i)
		}
		if n.released(d) {
			t.Fatal("released while the edit was open")
		}
		time.Sleep(lapse * 3 / 4)
		if !n.released(d) {
			t.Fatal("the edit still holds back the release")
		}
	})
}
