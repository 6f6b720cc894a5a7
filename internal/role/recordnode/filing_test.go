package recordnode

import (
	"strings"
	"testing"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/long"
	"baton/internal/lab/kit/recordtest"
)

// An uploadLink is one of alice's, for a megabyte within a minute.
type uploadLink struct {
	*testNet
	filing record.Filing
	key    *recordtest.Member
}

var linkTerms = statement.Offer{Expires: time.Hour, Keep: time.Hour}

func (n *testNet) uploadLink(name string) uploadLink {
	l := uploadLink{testNet: n, key: guest(name)}
	l.filing = record.Filing{Member: n.alice.Membership, Name: network.NewName(name, l.key.Key)}
	l.filing.Request = n.Sign(n.alice.Key, statement.Request{
		Link: l.key.ID(), Name: l.filing.Name.Hash(), Member: statement.MemberHash(n.alice.Membership),
		Time: time.Now().UnixMilli(), Lapse: time.Minute, MaxBytes: 1 << 20, Copies: 3, Expires: linkTerms.Expires, Keep: linkTerms.Keep,
	})
	must(n.as(n.alice).File(n.t.Context(), l.filing))(n.t)
	time.Sleep(time.Second) // for the last node
	return l
}

func (l uploadLink) claim(home *recordtest.Member) error {
	defer time.Sleep(time.Second) // for the last node
	return l.as(home).Claim(l.t.Context(), l.filing.ID(), l.key.Key, nil)
}

func (l uploadLink) offerBy(home *recordtest.Member, bytes int64, terms statement.Offer) *recordtest.Delivery {
	return l.offer(&recordtest.Member{Key: home.Key, Membership: l.filing.Use(l.Net, l.key.Key, home.ID())}, bytes, terms)
}

// begin takes an upload as far as its handoff, whose statements it returns.
func (l uploadLink) begin(d *recordtest.Delivery) []signed.Message {
	check(l.t, l.admit(d))
	check(l.t, l.propose(d, d.NameAs(l.alice, statement.Recipients{From: l.filing.Name})))
	return []signed.Message{d.Seal(), d.Certify(d.RollCall(l.relays))}
}

func (l uploadLink) retract() wire.Filed {
	l.filing.Retraction = new(l.Sign(l.alice.Key, statement.Retraction{Request: l.filing.ID()}))
	return must(l.as(l.alice).File(l.t.Context(), l.filing))(l.t)
}

func wantRefusal(t *testing.T, err error, reason string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), reason) {
		t.Errorf("got %v, want a refusal with %q", err, reason)
	}
}

func TestTheNodesHoldAnUploadLinksOwnerToItsTerms(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n, ctx := startNet(t, netOptions{timers: noGossip}), t.Context()
		l, owner, other := n.uploadLink("North"), guest("owner"), guest("other")
		roster := func(who *recordtest.Member) error {
			return second(call(n, who.Key, 0, wire.Watch, wire.WatchRequest{}))
		}
		wantRefusal(t, n.admit(l.offerBy(owner, 1000, linkTerms)), "who owns")
		wantClass(t, "the roster before the claim", roster(owner), fault.NotFound)
		check(t, l.claim(owner))
		check(t, roster(owner))
		wantRefusal(t, second(n.as(owner).User(ctx, n.bob.ID())), "members only")
		wantRefusal(t, n.admit(l.offerBy(other, 1000, linkTerms)), "someone else")
		wantRefusal(t, n.admit(l.offerBy(owner, 1<<20+1, linkTerms)), "too large")
		wantRefusal(t, n.admit(l.offerBy(owner, 1000, statement.Offer{Keep: linkTerms.Keep})), "other terms")
		forged := l.filing
		forged.Retraction = new(n.Sign(l.key.Key, statement.Retraction{Request: l.filing.ID()}))
		wantRefusal(t, second(n.as(other).File(ctx, forged)), "only its maker")

		d := l.offerBy(owner, 1<<20, linkTerms)
		check(t, n.admit(d))
		if n.propose(d, d.Seal(), d.Certify(d.RollCall(n.relays))) == nil {
			t.Fatal("it was handed off for nobody")
		}
		handoff := l.begin(d)
		wantRefusal(t, second(n.as(owner).Withdrawn(ctx, []identity.ID{n.bob.ID()})), "members only")
		wantRefusal(t, n.propose(d, d.NameAs(n.bob, statement.Recipients{From: l.filing.Name})), "nobody else")
		wantRefusal(t, n.propose(d, d.Revoke(n.alice)), "fixes the terms")
		wantRefusal(t, n.propose(d, d.Terms(statement.Terms{})), "fixes the terms")
		wantRefusal(t, n.admit(l.offerBy(owner, 1000, linkTerms)), "under way")
		check(t, n.propose(d, handoff...))
		check(t, n.propose(d, d.Cancel()))
		wantRefusal(t, n.admit(l.offerBy(owner, 1000, linkTerms)), "spent")

		late := n.uploadLink("South")
		check(t, late.claim(owner))
		time.Sleep(time.Minute)
		wantRefusal(t, n.admit(late.offerBy(owner, 1000, linkTerms)), "lapsed")
	})
}

func TestAnUploadLinksOwnerCannotKeepItsMakerFromCancelling(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n, ctx := startNet(t, netOptions{timers: noGossip}), t.Context()
		l, owner := n.uploadLink("North"), guest("owner")
		check(t, l.claim(owner))
		d := l.offerBy(owner, 1000, linkTerms)
		check(t, n.propose(d, l.begin(d)...))
		time.Sleep(time.Second) // for the last node

		// The owner uses up the cancellations for which a node votes, and lets none take effect.
		crowd := wire.VoteRequest{Delivery: d.ID}
		for i := range 64 {
			crowd.Proposals = append(crowd.Proposals, n.Sign(owner.Key, statement.Cancellation{Delivery: d.ID, Seq: record.MaxSeq - i}))
		}
		for i := range n.Net.Records {
			must(call(n, owner.Key, i, wire.RecordVote, crowd))(t)
		}
		propose := func(by, author *recordtest.Member, body signed.Body) error {
			return n.as(by).Propose(ctx, d.ID, []signed.Message{n.Sign(author.Key, body)}, nil)
		}
		declining := statement.Cancellation{Delivery: d.ID, Seq: 1}
		wantRefusal(t, propose(owner, owner, declining), "used up")
		wantRefusal(t, propose(owner, n.bob, declining), "only the sender")
		wantClass(t, "another member's cancellation", propose(n.bob, n.bob, declining), fault.NotFound)
		wantRefusal(t, propose(n.alice, n.alice, statement.Cancellation{Delivery: d.ID, Seq: 2}), "only the sender")
		wantRefusal(t, propose(n.alice, n.alice, statement.Amendment{Delivery: d.ID, Seq: 1}), "only the sender")

		check(t, propose(n.alice, n.alice, declining))
		if r := must(n.as(owner).Read(ctx, d.ID))(t); r.State != record.Cancelled || !r.Declined {
			t.Errorf("it is %s, and declined is %v", r.State, r.Declined)
		}
	})
}

func TestGrantsThatAreSavedUpGiveNoSecondDelivery(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n, ctx := startNet(t, netOptions{timers: noGossip}), t.Context()
		l, owner := n.uploadLink("North"), guest("owner")
		check(t, l.claim(owner))
		first, saved := l.offerBy(owner, 1000, linkTerms), l.offerBy(owner, 1000, linkTerms)
		grant := must(n.as(owner).Admit(ctx, saved.Offer))(t)
		check(t, n.propose(first, l.begin(first)...))
		check(t, n.as(owner).Confirm(ctx, grant))
		wantRefusal(t, n.propose(saved, l.begin(saved)...), "spent")
	})
}

func TestARetractionStopsAHandoffOrTellsOfIt(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n, owner := startNet(t, netOptions{timers: noGossip}), guest("owner")
		early, late := n.uploadLink("North"), n.uploadLink("South")
		votes := func(d *recordtest.Delivery, handoff []signed.Message) (count int) {
			for i := range 4 {
				if second(call(n, owner.Key, i, wire.RecordVote, wire.VoteRequest{Delivery: d.ID, Proposals: handoff, Attachments: d.Attachments})) == nil {
					count++
				}
			}
			return count
		}
		check(t, early.claim(owner))
		check(t, late.claim(owner))
		stopped, closing := early.offerBy(owner, 1000, linkTerms), late.offerBy(owner, 1000, linkTerms)
		first, second := early.begin(stopped), late.begin(closing)
		time.Sleep(time.Second) // for the last node
		if early.retract().Closing || votes(stopped, first) > 1 {
			t.Error("a retraction before the votes did not simply end the link")
		}
		if votes(closing, second) != 4 || !late.retract().Closing {
			t.Error("a retraction after the votes did not tell of them")
		}
	})
}

func TestAnUploadLinkOutlastsASplitVoteAndAnOldDisk(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n, first, other := startNet(t, netOptions{timers: noGossip}), guest("first"), guest("other")
		restore := n.snapshot(0)
		l := n.uploadLink("North")
		for i, home := range []*recordtest.Member{first, first, other, other} {
			bid := n.Sign(l.key.Key, statement.LinkClaim{Delivery: l.filing.ID(), Round: 1, Owner: home.Public()})
			must(call(n, home.Key, i, wire.RecordLink, wire.LinkRequest{Claim: bid}))(t)
		}
		check(t, l.claim(other))
		wantClass(t, "the home that lost", l.claim(first), fault.NotFound)
		d := l.offerBy(other, 1000, linkTerms)
		check(t, n.propose(d, l.begin(d)...))

		n.stop(0)
		restore()
		n.start(0)
		offer := func(home *recordtest.Member) error {
			return second(call(n, home.Key, 0, wire.RecordAdmit, wire.AdmitRequest{Offer: l.offerBy(home, 1000, linkTerms).Offer}))
		}
		wantRefusal(t, offer(first), "someone else")
		wantRefusal(t, offer(other), "spent")
	})
}
