package recordnode

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
	"pgregory.net/rapid"

	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/merkle"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/recordtest"
)

const (
	fewKeys  = 4
	fewSeats = 3
)

// people are the keys that stories name, revoke, claim for and sign with, in any mix.
var people = sync.OnceValue(func() (keys []*recordtest.Member) {
	for i := range 6 * statement.MaxRecipients {
		keys = append(keys, guest(fmt.Sprint("person ", i)))
	}
	return keys
})

// A story is what a sender, its recipients and an invite key do to five nodes. Each signs
// what it likes, shows it to the nodes that it likes, and shrugs at a refusal.
type story struct {
	*stage
	t     *rapid.T
	nodes []*node
	d     *recordtest.Delivery
	// large has each move go on until a limit stops it.
	large bool
	// liar has the last node vote for anything.
	liar bool

	links, named []*recordtest.Member
	welcomes     [fewSeats]map[identity.ID][]signed.Message
	ranks        []*record.RankQuorum
	pending      []record.Entry // in effect, and shown to no node yet
}

// seldom is true one time in four.
func (s *story) seldom(what string) bool {
	return rapid.Bool().Draw(s.t, what) && rapid.Bool().Draw(s.t, what+", indeed")
}

// some returns the nodes that are asked or told.
func (s *story) some(what string) []*node {
	if s.large || !s.seldom(what+" only some") {
		return s.nodes
	}
	order := rapid.Permutation([]int{0, 1, 2, 3, 4}).Draw(s.t, what)
	var nodes []*node
	for _, i := range order[:rapid.IntRange(1, 4).Draw(s.t, "of them")] {
		nodes = append(nodes, s.nodes[i])
	}
	return nodes
}

// crowd returns a run of keys, in a large story as many as limit.
func (s *story) crowd(limit int) []*recordtest.Member {
	if s.large {
		return people()[rapid.IntRange(0, 1).Draw(s.t, "crowd")*statement.MaxRecipients:][:limit]
	}
	return people()[rapid.IntRange(0, fewKeys-1).Draw(s.t, "first key"):][:rapid.IntRange(1, 3).Draw(s.t, "keys")]
}

// seat signs one of the invite key's seats, on any terms.
func (s *story) seat(index int, m *recordtest.Member) network.Membership {
	bearer := recordtest.Key("bearer")
	invite := network.Invite{
		Role: rapid.SampledFrom([]network.Role{network.Relay, network.User}).Draw(s.t, "role"), Serial: s.inviter.Serial, First: index, Seats: 1,
		Issuer: s.guild.ID(), Inviter: "guild", Volunteer: rapid.SampledFrom([]string{"guild/a", "guild/b"}).Draw(s.t, "volunteer"),
		Region: strings.Repeat("x", rapid.SampledFrom([]int{0, 0, 0, 0, 300, 5 << 10, 28 << 10, 12 << 20}).Draw(s.t, "region's bytes")),
	}
	name := rapid.SampledFrom([]string{"", "guild/ann"}).Draw(s.t, "name")
	if name != "" {
		invite.NameHash = network.NewName(name, bearer).Hash()
	}
	token := network.NewToken(s.Net, s.guild, invite, bearer)
	if rapid.Bool().Draw(s.t, "shows its name") {
		token.Name = name
	}
	return token.Claim(m.ID())
}

// maybeSeat returns nil, or a membership for m in the seat that has its number.
func (s *story) maybeSeat(m *recordtest.Member) *network.Membership {
	if index := slices.Index(people()[:fewSeats], m); !s.large && index >= 0 && s.seldom("with an invite") {
		return new(s.seat(index, m))
	}
	return nil
}

// quorumOf returns the first quorum of votes, or nil.
func (s *story) quorumOf(votes []signed.Message, body signed.Body) []signed.Message {
	if liar := s.Nodes[4]; s.liar && !slices.ContainsFunc(votes, func(m signed.Message) bool { return m.Author == liar.Card() }) {
		votes = append(votes, s.Sign(liar, body))
	}
	if len(votes) < s.Net.Quorum() {
		return nil
	}
	return votes[:s.Net.Quorum()]
}

func (s *story) decided(m signed.Message, votes []signed.Message) (record.Entry, bool) {
	e := record.Entry{Statement: m, Votes: s.quorumOf(votes, statement.Vote{Delivery: s.d.ID, For: m.Hash(), Epoch: s.Net.Epoch})}
	return e, e.Votes != nil
}

func (s *story) tell(nodes []*node, entries []record.Entry) {
	size := 1 // a write is stored whole or not at all
	if s.large {
		size = 8000
	}
	for batch := range slices.Chunk(entries, size) {
		var group sync.WaitGroup
		for _, n := range nodes {
			group.Go(func() {
				within(wire.RecordWrite, n.write, s.d.Sender.ID(), wire.WriteRequest{Delivery: s.d.ID, Entries: batch})
			})
		}
		group.Wait()
	}
}

// propose puts statements to the vote. Those that pass are shown at once, or saved up.
func (s *story) propose(statements []signed.Message) {
	asked, attachments := s.some("asked"), s.d.Attachments
	s.d.Attachments = nil
	var entries []record.Entry
	for batch := range slices.Chunk(statements, statement.MaxRecipients) {
		votes := make([][]signed.Message, len(batch))
		for _, n := range asked {
			reply, _ := within(wire.RecordVote, n.vote, batch[0].Author.ID(), wire.VoteRequest{Delivery: s.d.ID, Proposals: batch, Attachments: attachments})
			for i, vote := range reply.Votes {
				votes[i] = append(votes[i], vote)
			}
		}
		for i, m := range batch {
			if e, ok := s.decided(m, votes[i]); ok {
				entries = append(entries, e)
			}
		}
	}
	if !s.large && s.seldom("saved up") {
		s.pending = append(s.pending, entries...)
	} else {
		s.tell(s.some("told"), entries)
	}
}

func (s *story) showSaved() { s.tell(s.some("told"), s.pending) }

func (s *story) namePeople() {
	var namings []signed.Message
	team := rapid.SampledFrom([]string{"", "team"}).Draw(s.t, "team")
	for i, m := range s.crowd(statement.MaxRecipients) {
		naming := statement.Recipients{Member: s.maybeSeat(m)}
		if team != "" {
			naming.Team = fmt.Sprint(team, i/10)
		}
		namings, s.named = append(namings, s.d.NameAs(m, naming)), append(s.named, m)
	}
	s.propose(namings)
}

func (s *story) nameLinks() {
	var namings []signed.Message
	for _, m := range s.crowd(statement.MaxRecipients) {
		namings, s.links = append(namings, s.d.NameAs(m, statement.Recipients{Link: m.Name})), append(s.links, m)
	}
	s.propose(namings)
}

// claim bids for each link, and then may finish the claim.
func (s *story) claim() {
	owners := slices.Repeat(s.crowd(0), len(s.links))
	if s.large {
		owners = people()[rapid.IntRange(0, 4).Draw(s.t, "owners")*statement.MaxRecipients:]
	}
	round, steps := rapid.IntRange(1, 3).Draw(s.t, "round"), 2
	if !s.large {
		steps = rapid.SampledFrom([]int{2, 2, 1}).Draw(s.t, "steps")
	}
	claims, locks := make([]statement.LinkClaim, len(s.links)), make([]*record.Entry, len(s.links))
	for i := range claims {
		claims[i] = statement.LinkClaim{Delivery: s.d.ID, Round: round, Owner: owners[i].Public(), Member: s.maybeSeat(owners[i])}
	}
	s.named = append(s.named, owners[:len(claims)]...)
	for step := range steps {
		var group errgroup.Group
		group.SetLimit(100)
		asked := s.some("asked")
		for i, claim := range claims {
			group.Go(func() error {
				claim.Final = step > 0
				request := wire.LinkRequest{Claim: s.Sign(s.links[i].Key, claim), Lock: locks[i]}
				var votes []signed.Message
				for _, n := range asked {
					reply, _ := within(wire.RecordLink, n.voteForClaim, owners[i].ID(), request)
					votes = append(votes, reply.Votes.Votes...)
				}
				if e, ok := s.decided(request.Claim, votes); ok {
					locks[i] = &e
				}
				return nil
			})
		}
		_ = group.Wait()
		var entries []record.Entry
		for _, e := range locks {
			if e != nil {
				entries = append(entries, *e)
			}
		}
		s.tell(s.some("told"), entries)
	}
}

func (s *story) revoke() {
	var statements []signed.Message
	for _, m := range s.crowd(4 * statement.MaxRecipients) {
		statements = append(statements, s.d.Revoke(m))
	}
	s.propose(statements)
}

func (s *story) changeTerms() {
	var statements []signed.Message
	for range s.crowd(256) {
		statements = append(statements, s.d.Terms(statement.Terms{Expires: keep.Keep, Keep: keep.Keep}))
	}
	s.propose(statements)
}

// reuseNumbers has the sender number its next statements as earlier ones.
func (s *story) reuseNumbers() { s.d.Seq = rapid.IntRange(0, s.d.Seq).Draw(s.t, "last number") }

func (s *story) seal() {
	if !s.large && s.seldom("another root") {
		s.d.LotRoots[0] = digest.Sum("another", s.d.Root[:])
		s.d.Root = merkle.Root(s.d.ID, s.d.LotRoots)
	}
	s.propose([]signed.Message{s.d.Seal()})
}

// certify has the votes made up, since the nodes have no roster.
func (s *story) certify() {
	s.tell(s.some("told"), s.d.Entries(s.d.Certify(s.d.RollCall(s.Relays(3)))))
	s.d.Attachments = nil
}

// cancel also asks for votes to release, and passes them on.
func (s *story) cancel() {
	if cancel := s.d.Cancel(); record.NeedsVotes(cancel.Kind) {
		s.propose([]signed.Message{cancel})
	} else {
		s.tell(s.some("told"), s.d.Entries(cancel))
	}
	for _, n := range s.some("asked to release") {
		reply, _ := within(wire.RecordRelease, n.voteRelease, s.Nodes[0].ID(), askForVote(s.World, s.d.ID))
		s.tell(s.some("told"), s.d.Entries(reply.Votes...))
	}
}

// sign has recipients sign one statement each, or in a large story all that they can.
func (s *story) sign() {
	const kinds = statement.ProgressSteps + 4
	signers, first, last := slices.Concat(s.named, s.links), 0, kinds-1
	if s.large {
		r := s.replicaState(s.nodes[0]).Set
		signers = slices.DeleteFunc(signers, func(m *recordtest.Member) bool { return !r.Readable(m.ID()) })
	} else {
		first = rapid.SampledFrom([]int{0, 0, 1, 2, 3, 4, kinds - 1}).Draw(s.t, "kind")
		last, signers = first, append(signers[rapid.IntRange(0, len(signers)).Draw(s.t, "first signer"):], s.crowd(0)[0])
	}
	seq, at := rapid.IntRange(1, 3).Draw(s.t, "number"), rapid.Int64Range(0, 2).Draw(s.t, "time")
	for kind := first; kind <= last; kind++ {
		body := []signed.Body{
			statement.Complete{Delivery: s.d.ID, Root: s.d.Root}, statement.Collected{Delivery: s.d.ID, Time: at},
			statement.Failed{Delivery: s.d.ID, Seq: seq, Time: at}, statement.Progress{Delivery: s.d.ID, Seq: seq, Time: at, Step: kind - 3},
		}[min(kind, 3)]
		if kind == 0 && s.d.Format == statement.Format1 {
			body = statement.Complete{Delivery: s.d.ID, Root: s.d.Root, Time: at}
		}
		var entries []record.Entry
		for _, m := range signers {
			entries = append(entries, record.Entry{Statement: s.Sign(m.Key, body)})
		}
		s.tell(s.some("told"), entries)
	}
}

// join gathers votes for a seat, and shows an invite state with any invite for it and any rank key.
func (s *story) join() {
	index := rapid.IntRange(0, fewSeats-1).Draw(s.t, "seat")
	m := people()[index+rapid.SampledFrom([]int{0, 0, 0, 1}).Draw(s.t, "rival")]
	member := record.Member{Membership: s.seat(index, m), Public: m.Public()}
	inviteState := record.InviteState{Serial: s.inviter.Serial.Seat(index), Member: &member}
	if s.welcomes[index][m.ID()] == nil {
		var votes []signed.Message
		for _, n := range s.some("asked") {
			reply, _ := within(wire.RecordJoin, n.join, m.ID(), member)
			votes = append(votes, reply.Votes...)
		}
		s.welcomes[index][m.ID()] = s.quorumOf(votes, record.Welcome{Serial: inviteState.Serial, Member: m.ID(), Epoch: s.Net.Epoch})
	}
	member.Votes = s.welcomes[index][m.ID()]
	inviteState.Rank = rapid.SampledFrom(append([]*record.RankQuorum{nil}, s.ranks...)).Draw(s.t, "rank key")
	s.show(inviteState, s.some("told"))
	if member.Terms().Role == network.Relay && rapid.Bool().Draw(s.t, "draws") {
		s.drawRank(inviteState)
	}
}

func (s *story) show(inviteState record.InviteState, nodes []*node) {
	for _, n := range nodes {
		within(wire.RecordInviteState, n.putInviteState, s.guild.ID(), inviteState)
	}
}

func (s *story) drawRank(inviteState record.InviteState) {
	bidder := record.NewBidder(s.Net, inviteState.Member.Terms().Volunteer)
	for range 3 {
		request := wire.DrawRequest{Serial: inviteState.Serial, Bid: bidder.Next()}
		for _, n := range s.nodes {
			if answer, ok := within(wire.RecordDraw, n.draw, inviteState.Member.ID(), request); ok {
				_ = bidder.Hear(n.key.ID(), answer)
			}
		}
	}
	if inviteState.Rank = bidder.Decided(); inviteState.Rank != nil {
		s.ranks = append(s.ranks, inviteState.Rank)
		s.show(inviteState, s.some("told"))
	}
}

func (s *story) unseat() {
	index := rapid.IntRange(0, fewSeats-1).Draw(s.t, "seat")
	s.show(record.InviteState{Serial: s.inviter.Serial.Seat(index), Withdrawal: new(s.Sign(s.guild, record.Unseating{Index: index}))}, s.some("told"))
}

// withdrawGuild is the operator's remedy: it withdraws the invite key, and all its seats.
func (s *story) withdrawGuild() {
	serials := []network.Serial{s.inviter.Serial}
	for index := range fewSeats {
		serials = append(serials, s.inviter.Serial.Seat(index))
	}
	told := s.some("told")
	for _, serial := range serials {
		s.show(record.InviteState{Serial: serial, Withdrawal: new(s.Sign(s.Key, record.Withdrawal{Serial: serial}))}, told)
	}
}

func (s *story) gossip() {
	pair := rapid.Permutation([]int{0, 1, 2, 3, 4}).Draw(s.t, "to and from")
	s.merge(s.nodes[pair[0]], pair[1], rapid.Bool().Draw(s.t, "starting"))
}
