package recordnode

import (
	"errors"
	"fmt"
	"testing"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/codec"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/long"
	"baton/internal/lab/kit/recordtest"
	"baton/internal/remote/quorum"
)

// writeAsEarlierVersion changes the store of a node that is down.
func writeAsEarlierVersion(t testing.TB, file string, write func(put func(bucket, key, value []byte))) {
	db := must(bolt.Open(file, 0o600, &bolt.Options{NoSync: true}))(t)
	check(t, db.Update(func(tx *bolt.Tx) error {
		write(func(bucket, key, value []byte) { check(t, must(tx.CreateBucketIfNotExists(bucket))(t).Put(key, value)) })
		return nil
	}))
	check(t, db.Close())
}

func nthSerial(i int) network.Serial { return network.Serial(join(digest.Number(i), digest.Number(i))) }

// The test counts allocations, so no other may run beside it.
func TestPledgesCostWhatIsOpen(t *testing.T) {
	long.Only(t)
	inFakeTime(t, func(t *testing.T) {
		const past = 20_000
		n := startNet(t, netOptions{timers: noGossip})
		n.stop(0)
		open := record.Draw{Best: &record.RankQuorum{For: record.RankVote{Volunteer: "still drawing", Round: 1}}}
		writeAsEarlierVersion(t, n.file(0), func(put func(bucket, key, value []byte)) {
			decided := codec.Encode(record.Draw{Best: &record.RankQuorum{For: record.RankVote{Round: 1, Final: true}}})
			for i := range past {
				serial, member := nthSerial(i), identity.ID{1}
				put(claimsBucket, serial[:], member[:])
				put(drawsBucket, drawKey(fmt.Sprintf("club#%06d", i)), decided)
				if i > 0 {
					put(membersBucket, join(member[:], serial[:]), marked)
				}
			}
			put(drawsBucket, drawKey("still drawing"), codec.Encode(open))
		})
		n.start(0)
		must(call(n, n.bob.Key, 0, wire.RecordJoin, record.Member{Membership: n.bob.Membership, Public: n.bob.Public()}))(t)
		check(t, n.as(n.carol).Join(t.Context(), n.carol.Membership))
		var p wire.Pledges
		ask := func() (err error) { p, err = call(n, n.Nodes[1], 0, wire.MergePledges, wire.None{}); return err }
		eventually(t, "the node lists the open claims and draws", func() bool { return ask() == nil && len(p.Claims) == 2 && len(p.Draws) == 1 })
		least := float64(past)
		for range 20 { // the nodes allocate for their own work too
			least = min(least, testing.AllocsPerRun(1, func() { check(t, ask()) }))
		}
		if least > past/4 {
			t.Errorf("three pledges among %d past members take at least %.0f allocations", past, least)
		}
	})
}

// Invite keys can leave more claims open than one message holds.
func TestAnyNumberOfOpenClaimsIsHandedOver(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		const claims = 5 * network.MaxSeats
		n := startNet(t, netOptions{})
		dave, thief := n.User("dave", 0), recordtest.Key("thief")
		for i := range 4 {
			must(call(n, dave.Key, i, wire.RecordJoin, record.Member{Membership: dave.Membership, Public: dave.Public()}))(t)
		}
		n.stop(0, 1, 2, 3, 4)
		for node := range 2 { // every handover needs one of them
			writeAsEarlierVersion(t, n.file(node), func(put func(bucket, key, value []byte)) {
				for i := range claims {
					serial, member := nthSerial(i), identity.ID{byte(node)}
					put(claimsBucket, serial[:], member[:])
				}
			})
		}
		n.start(0, 1, 2, 3)
		n.nodes = n.nodes[:4]
		n.changeEpoch(func(*network.Epoch) {})
		if err := n.caller(thief).quorum.Join(t.Context(), dave.Token.Claim(thief.ID())); !errors.Is(err, quorum.ErrRefused) {
			t.Errorf("a second identity: %v", err)
		}
		check(t, n.as(dave).Join(t.Context(), dave.Membership))
	})
}
