package recordnode

import (
	"bytes"
	"context"
	"errors"
	"os"
	"testing"
	"time"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/long"
	"baton/internal/lab/kit/memnet"
)

// stopsForDamage starts a node on image, and expects it to end by itself.
func (n *testNet) stopsForDamage(what string, image []byte) {
	n.t.Helper()
	check(n.t, os.WriteFile(n.file(0), image, 0o600))
	dir := *n.nodes[0].dir
	dir.Listen = memnet.NewHost().Addr(0)
	ctx, cancel := context.WithTimeout(n.t.Context(), 20*time.Second)
	defer cancel()
	if err := Run(ctx, Config{Node: &dir, Log: quiet}); !errors.Is(err, errDamaged) {
		n.t.Fatalf("with a bit flipped in %s the node ends with %v", what, err)
	}
}

// flipped returns image with a bit of old changed, wherever that stands.
func flipped(image, old []byte, at int) []byte {
	changed := bytes.Clone(old)
	changed[at] ^= 1
	return bytes.ReplaceAll(image, old, changed)
}

func TestAFlippedBitInAnyBucketStopsTheNode(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: quickGossip})
		n.joinEverywhere(n.bob)
		live, ended := n.handOff(keep, n.bob), n.handOff(statement.Offer{}, n.bob)
		n.complete(ended, n.bob)
		n.awaitRelease(ended, record.Delivered)
		eventually(t, "the node has both", func() bool {
			a, b := n.own(0, live.ID), n.own(0, ended.ID)
			return a != nil && a.Certificate != nil && b != nil && b.Release != nil
		})
		n.stop(0, 1, 2, 3, 4)
		sound, rows := must(os.ReadFile(n.file(0)))(t), map[string][]byte{}
		db := must(bolt.Open(n.file(0), 0o600, nil))(t)
		check(t, db.View(func(tx *bolt.Tx) error {
			return tx.ForEach(func(name []byte, bucket *bolt.Bucket) error {
				if key, value := bucket.Cursor().Last(); key != nil {
					rows[string(name)] = join(key, value)
				}
				return nil
			})
		}))
		check(t, db.Update(func(*bolt.Tx) error { return nil })) // as an earlier version's commit, which keeps no checksums
		check(t, db.Close())
		earlier := must(os.ReadFile(n.file(0)))(t)
		if len(rows) < 15 {
			t.Fatalf("only %d buckets have rows", len(rows))
		}
		for name, row := range rows {
			n.stopsForDamage("a value of "+name, flipped(sound, row, len(row)-1))
			n.stopsForDamage("a key of "+name, flipped(sound, row, 1))
		}
		n.stopsForDamage("an earlier version's statement", flipped(earlier, []byte("kcertificate"), 11))
		n.stopsForDamage("an earlier version's signature", flipped(earlier, live.Offer.Signature[:], 0))
		n.stopsForDamage("an earlier version's attachment", flipped(earlier, rows["attachments"], len(rows["attachments"])-1))

		check(t, os.WriteFile(n.file(0), earlier, 0o600))
		n.start(0, 1, 2, 3)
		n.complete(live, n.bob)
	})
}

func TestDamageWhileTheNodeRunsStopsIt(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: func(timers *network.Timers) { timers.Gossip, timers.Scrub = leastGossip, time.Second }})
		d := n.handOff(keep, n.bob)
		eventually(t, "the node has the handoff", func() bool { r := n.own(0, d.ID); return r != nil && r.Certificate != nil })
		n.stop(0)
		dir, ended := *n.nodes[0].dir, make(chan error, 1)
		dir.Listen = memnet.NewHost().Addr(0)
		ready := make(chan struct{})
		background(t, func(ctx context.Context) {
			ended <- Run(ctx, Config{Node: &dir, Log: quiet, Ready: func() { close(ready) }})
		})
		<-ready
		file := must(os.OpenFile(n.file(0), os.O_RDWR, 0))(t)
		defer file.Close()
		eventually(t, "the node has stopped", func() bool {
			if at := bytes.Index(must(os.ReadFile(n.file(0)))(t), d.Offer.Signature[:]); at >= 0 { // some may be on free pages
				must(file.WriteAt([]byte{^d.Offer.Signature[0]}, int64(at)))(t)
			}
			return len(ended) > 0
		})
		if err := <-ended; !errors.Is(err, errDamaged) {
			t.Errorf("it ends with %v", err)
		}
	})
}

func TestRowsThatRepeatSignedOnesAreRebuiltAfterAnEarlierVersion(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{})
		n.joinEverywhere(n.bob)
		d, relay := n.plant(keep, 0), n.relays[0]
		eventually(t, "the node knows the relay", func() bool { return n.inviteStateAt(0, relay.Serial).Member != nil })
		withdrawal := n.Sign(n.Key, record.Withdrawal{Serial: n.carol.Serial})
		must(call(n, n.Key, 0, wire.RecordInviteState, record.InviteState{Serial: n.carol.Serial, Withdrawal: &withdrawal}))(t)
		n.stop(0, 1, 2, 3, 4)
		bob, label := n.bob.ID(), wire.Named(relay.Name)
		lost := map[string][]byte{
			"parties": join(bob[:], d.ID[:]), "members": join(bob[:], n.bob.Serial[:]), "withdrawn": n.carol.Serial[:], "labels": join(label[:], relay.Serial[:]),
		}
		db := must(bolt.Open(n.file(0), 0o600, nil))(t)
		check(t, db.Update(func(tx *bolt.Tx) error {
			for name, key := range lost {
				check(t, tx.Bucket([]byte(name)).Delete(key))
			}
			return errors.Join(tx.Bucket(rootsBucket).Put(d.ID[:], bob[:]), tx.Bucket(claimsBucket).Put(n.bob.Serial[:], d.ID[:]))
		}))
		check(t, db.Close())

		s := must(openStore(n.file(0), n.Net, n.Nodes[0].ID(), present))(t)
		defer s.close()
		s.committed = func([]change) {}
		defer background(t, func(ctx context.Context) { _ = s.run(ctx) })()
		defer background(t, (&node{store: s, net: n.Net, log: quiet}).keepSound)()
		eventually(t, "the survey is over", func() bool { return s.surveyed() == labelled })
		check(t, s.inspect(func(tx *bolt.Tx) error {
			for name, key := range lost {
				if get(tx, []byte(name), key) == nil {
					t.Errorf("the row of %s is still lost", name)
				}
			}
			if !bytes.Equal(get(tx, rootsBucket, d.ID[:]), d.Root[:]) || !bytes.Equal(get(tx, claimsBucket, n.bob.Serial[:]), bob[:]) || !s.isWithdrawn(n.carol.Serial) {
				t.Error("the root, the claim or the withdrawal is still wrong")
			}
			return nil
		}))
	})
}
