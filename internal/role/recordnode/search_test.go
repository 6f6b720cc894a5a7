package recordnode

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	bolt "go.etcd.io/bbolt"
	"pgregory.net/rapid"

	"baton/internal/core/codec"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/long"
)

var searchFor = flag.Duration("search", 0, "how long each search of the merges goes on, from new seeds")

// The searches run on a fixed seed unless -rapid.seed or -search is given.
func init() { _ = flag.Set("rapid.seed", "1") }

// search checks stories: one batch, or with -search as many as fit.
func search(t *testing.T, batch int, play func(*story)) {
	stage, stories := newStage(t), 0
	check(t, flag.Set("rapid.checks", fmt.Sprint(batch)))
	if *searchFor > 0 {
		check(t, flag.Set("rapid.seed", "0"))
	}
	for began := time.Now(); !t.Failed() && (stories == 0 || time.Since(began) < *searchFor); {
		rapid.Check(t, func(t *rapid.T) {
			s := stage.begin(t)
			play(s)
			s.judge()
			stories++
		})
	}
	t.Logf("%d stories", stories)
}

var moves = map[string]func(*story){
	"name people": (*story).namePeople, "name links": (*story).nameLinks, "claim": (*story).claim, "revoke": (*story).revoke,
	"change terms": (*story).changeTerms, "seal": (*story).seal, "certify": (*story).certify, "sign": (*story).sign,
	"cancel": (*story).cancel, "reuse numbers": (*story).reuseNumbers, "show saved votes": (*story).showSaved,
	"appoint": (*story).appoint, "edit as a deputy": (*story).editAsDeputy, "depute": (*story).depute,
	"join": (*story).join, "join again": (*story).join, "unseat": (*story).unseat, "withdraw the invite key": (*story).withdrawGuild, "gossip": (*story).gossip,
}

// Each story opens like a real send, with any step left out. It then uses only some kinds
// of move, so that those meet often.
func TestSearchOfMerges(t *testing.T) {
	long.Only(t)
	search(t, 25, func(s *story) {
		var kinds []string
		for _, kind := range slices.Sorted(maps.Keys(moves)) {
			if rapid.Bool().Draw(s.t, "may "+kind) {
				kinds = append(kinds, kind)
			}
		}
		for _, move := range []string{"name people", "name links", "appoint", "seal", "certify"} {
			if !s.seldom("does not " + move) {
				moves[move](s)
			}
		}
		for _, move := range rapid.SliceOfN(rapid.SampledFrom(append(kinds, "join", "sign")), 0, 10).Draw(s.t, "first moves") {
			moves[move](s)
		}
		for range rapid.IntRange(0, 3).Draw(s.t, "rounds") {
			for _, move := range rapid.Permutation(kinds).Draw(s.t, "moves") {
				moves[move](s)
			}
		}
	})
}

// Each story makes every move that adds to a record, in some order, and each as far as
// its limit. One takes minutes.
func TestSearchOfMergesAtTheLimits(t *testing.T) {
	if *searchFor == 0 {
		t.Skip("it needs -search")
	}
	search(t, 1, func(s *story) {
		s.large = true
		for _, move := range rapid.Permutation([]string{"name links", "claim", "name people", "revoke", "change terms", "seal", "certify"}).Draw(s.t, "moves") {
			moves[move](s)
		}
		s.sign()
		s.t.Logf("the record has %d entries", s.replicaState(s.nodes[0]).Set.Len())
	})
}

func (s *stage) begin(t *rapid.T) *story {
	st := &story{stage: s, t: t, liar: rapid.Bool().Draw(t, "a node votes for anything")}
	s.spoiled.Store(nil)
	for i := range s.Nodes {
		st.nodes = append(st.nodes, s.start(t, i))
		s.serving[i].Store(st.nodes[i])
	}
	for seat := range st.welcomes {
		st.welcomes[seat] = map[identity.ID][]signed.Message{}
	}
	format := rapid.SampledFrom([]statement.Format{statement.Format2, statement.Format2, statement.Format2, statement.Format1}).Draw(t, "format")
	st.d = s.Offer(s.User("alice", 0), 1000, statement.Offer{Format: format, Keep: keep.Keep})
	st.tell(st.nodes, st.d.Entries(st.d.Offer))
	return st
}

func (s *story) replicaState(n *node) record.ReplicaState {
	rs, err := n.store.replicaState(s.d.ID)
	need(s.t, "read the record", err)
	return rs
}

func (s *story) merge(to *node, from int, starting bool) {
	need(s.t, fmt.Sprint("merge from node ", from), to.mergeFrom(context.Background(), s.Net, s.Net.Records[from], starting))
}

// A fact is what an item says, whichever signatures show it.
type fact struct {
	statements, invite digest.Hash
	name, rank         string
	withdrawn          bool
}

func (s *story) facts(n *node) map[digest.Hash]fact {
	all := map[digest.Hash]fact{}
	if set := s.replicaState(n).Set; set.Len() > 0 {
		all[digest.Hash(s.d.ID)] = fact{statements: set.Digest()}
	}
	keys := append(s.deputationKeys(), inviteStateKey(s.inviter.Serial))
	for seat := range fewSeats {
		keys = append(keys, inviteStateKey(s.inviter.Serial.Seat(seat)))
	}
	reply, err := n.serveItems(context.Background(), n.key.ID(), wire.ItemsRequest{Keys: keys})
	need(s.t, "read the standings", err)
	for i, item := range reply.Items {
		if item == nil {
			continue
		}
		if item.Deputation != nil {
			all[keys[i]] = fact{statements: item.Deputation.Hash()}
			continue
		}
		inviteState, err := codec.Decode[record.InviteState](item.InviteState)
		need(s.t, "decode a standing", err)
		f := fact{withdrawn: inviteState.Withdrawal != nil}
		if m := inviteState.Member; m != nil {
			f.invite, f.name = m.Membership.Invite.Hash(), m.Membership.Name.Text
		}
		if inviteState.Rank != nil {
			f.rank = fmt.Sprint(inviteState.Rank.For.Volunteer, inviteState.Rank.For.Key)
		}
		all[keys[i]] = f
	}
	return all
}

func (s *story) same(what string, got, want map[digest.Hash]fact) {
	if !maps.Equal(got, want) {
		s.t.Fatalf("%s:\n%+v\n%+v", what, got, want)
	}
}

func (s *story) judge() {
	const onlooker = 5
	for _, n := range s.nodes {
		s.checkDerived(n)
	}
	order := rapid.Permutation([]int{0, 1, 2, 3, 4}).Draw(s.t, "order of merges")
	if !s.large { // where every node was told everything
		for i, n := range s.nodes {
			empty := s.start(s.t, onlooker)
			s.merge(empty, i, true)
			s.sameButDoubted("an empty node does not take all that another stores", s.facts(empty), s.facts(n))
		}
		forward, backward := s.start(s.t, onlooker), s.start(s.t, onlooker)
		for range 2 { // a withdrawal can decide what is taken after it
			for i := range order {
				s.merge(forward, order[i], false)
				s.merge(backward, order[len(order)-1-i], false)
			}
		}
		s.same("the order of merges matters", s.facts(forward), s.facts(backward))
	}
	s.converge(order)
	merged := s.facts(s.nodes[0])
	for _, n := range s.nodes[1:] {
		s.same("nodes that have nothing more to merge differ", s.facts(n), merged)
	}
	s.checkDerived(s.nodes[0])
	s.checkViews(s.nodes[0])

	empty := s.start(s.t, onlooker)
	spoiled := rapid.SampledFrom(slices.SortedFunc(maps.Keys(merged), digest.Compare)).Draw(s.t, "damaged item")
	s.spoiled.Store(&spoiled)
	_ = empty.mergeFrom(context.Background(), s.Net, s.Net.Records[order[0]], true)
	s.spoiled.Store(nil)
	got, others := s.facts(empty), maps.Clone(merged)
	delete(got, spoiled)
	delete(others, spoiled)
	s.sameButDoubted("a damaged item keeps others from a merge", got, others)
	s.merge(empty, order[0], true)
	s.merge(empty, order[1], true)
	s.same("an empty node does not take the merged state", s.facts(empty), merged)
}

// sameButDoubted allows for the withdrawals of an invite key that is withdrawn itself, which take a second node's word.
func (s *story) sameButDoubted(what string, got, want map[digest.Hash]fact) {
	if want[inviteStateKey(s.inviter.Serial)].withdrawn {
		for key, f := range want {
			if f.withdrawn && !got[key].withdrawn {
				f.withdrawn = false
				if want[key] = f; f == (fact{}) {
					delete(want, key)
				}
			}
		}
	}
	s.same(what, got, want)
}

// converge has the nodes merge around a ring until their sums agree.
func (s *story) converge(order []int) {
	for range 6 {
		for i, to := range order {
			s.merge(s.nodes[to], order[(i+len(order)-1)%len(order)], false)
		}
		if !slices.ContainsFunc(s.nodes, func(n *node) bool { return n.store.bucketGroupSums() != s.nodes[0].store.bucketGroupSums() }) {
			return
		}
	}
	s.t.Fatal("the nodes' sums never agree")
}

// checkDerived compares the rows that a node keeps up step by step with those that its record gives afresh.
func (s *story) checkDerived(n *node) {
	rs := s.replicaState(n)
	fresh, err := record.Restore(s.Net, s.d.ID, rs.Set.Entries())
	need(s.t, "restore the record", err)
	rs.Set = fresh
	r := fresh.Record()
	want := versionsOf(fresh, record.NewSet(s.Net, s.d.ID), r.State)
	_, err = query(n.store, func(tx *bolt.Tx) (none struct{}, _ error) {
		if live := get(tx, liveBucket, s.d.ID[:]); r.Release == nil && !bytes.Equal(live, codec.Encode(newLiveRow(tx, rs, r))) {
			return none, errors.New("the live row")
		}
		for _, deputy := range fresh.Deputies() {
			row := r.Sender[:]
			if !fresh.OnlyAppointed(deputy.ID) { // she keeps her slice when she is removed
				row = join(row, marked)
			}
			if versionIn(tx, s.d.ID[:], deputy.ID) != fresh.Sum() {
				return none, errors.New("a deputy's version")
			} else if !bytes.Equal(get(tx, appointedBucket, join(deputy.ID[:], s.d.ID[:])), row) {
				return none, errors.New("a deputy's row")
			}
		}
		for reader, version := range want {
			if !bytes.Equal(get(tx, versionsBucket, join(s.d.ID[:], reader[:])), version[:]) {
				return none, errors.New("a slice's version")
			}
		}
		return none, nil
	})
	need(s.t, "a row is out of date", err)
}

// checkViews has parties read the record, through the wire's limits.
func (s *story) checkViews(n *node) {
	set := s.replicaState(n).Set
	parties := set.Parties()
	for _, reader := range parties[max(0, len(parties)-2*fewKeys):] {
		view, _, err := n.show(context.Background(), reader, wire.ReadRequest{Delivery: s.d.ID})
		need(s.t, "show the record", err)
		if size := int64(len(codec.Encode(view))); size > wire.RecordView.MaxReplyBytes {
			s.t.Fatalf("a view has %d bytes, and may have %d", size, wire.RecordView.MaxReplyBytes)
		}
		reading := record.NewReading(s.Net, s.d.ID, wire.ReadRequest{}.Nonce)
		reading.For(reader)
		former, err := n.store.isFormerDeputy(set, reader)
		if need(s.t, "look up a deputy", err); former { // she must be shown her slice, and no more
			reading.AsFormerDeputy()
		}
		need(s.t, "take a view", reading.AddView(n.key.ID(), view.View, view.Entries))
	}
}
