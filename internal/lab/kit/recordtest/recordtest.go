// Package recordtest signs the papers of made-up deliveries, for tests of the
// record. The same names always give the same keys and bytes.
package recordtest

import (
	"fmt"
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/merkle"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// Key returns the key of name.
func Key(name string) *identity.Key {
	return identity.FromSeed(identity.Seed(digest.Sum("test key", []byte(name))))
}

// A World is a network and the keys that run it.
type World struct {
	Net   *network.Network
	Key   *identity.Key
	Nodes []*identity.Key
}

// NewWorld returns a network whose record nodes have made-up addresses.
func NewWorld(nodes int) *World {
	w := &World{Key: Key("network")}
	w.Net = &network.Network{
		ID: w.Key.ID(), Name: "test", Faulty: network.DefaultFaulty(nodes), Private: true, TimeScale: 1, Timers: network.DefaultTimers(1),
	}
	for i := range nodes {
		w.Nodes = append(w.Nodes, Key(fmt.Sprint("record ", i)))
		w.Net.Records = append(w.Net.Records, network.Peer{ID: w.Nodes[i].ID(), Addr: fmt.Sprintf("record-%d.invalid:1", i)})
	}
	return w
}

// A Member is a user or a relay.
type Member struct {
	*identity.Key
	Name       string
	Serial     network.Serial
	Token      network.Token
	Membership network.Membership
}

func (w *World) invite(name string, invite network.Invite) *Member {
	serial := digest.Sum("test serial", []byte(name))
	invite.Serial = network.Serial(serial[:])
	m := &Member{Key: Key(name), Name: name, Serial: invite.Serial, Token: network.NewToken(w.Net, w.Key, invite, Key("bearer "+name))}
	m.Membership = m.Token.Claim(m.ID())
	return m
}

// User invites a user. A quota of 0 is no limit.
func (w *World) User(name string, quota int64) *Member {
	return w.invite(name, network.Invite{Role: network.User, Quota: quota})
}

// Relay invites the ith relay, of a volunteer with its name.
func (w *World) Relay(i int) *Member {
	name := fmt.Sprint("relay-", i)
	return w.invite(name, network.Invite{Role: network.Relay, Volunteer: name, Region: "here"})
}

// Relays invites the first relays.
func (w *World) Relays(count int) (relays []*Member) {
	for i := range count {
		relays = append(relays, w.Relay(i))
	}
	return relays
}

// A Delivery signs for its sender and recipients. It is not safe for concurrent use.
type Delivery struct {
	*World
	Sender      *Member
	Offer       signed.Message
	Format      statement.Format
	ID          delivery.ID
	Geometry    geometry.Geometry
	LotRoots    []digest.Hash
	Root        digest.Hash
	Attachments [][]byte // of all that it has signed
	Seq         int      // the last that the sender used
}

// Sign signs body as key.
func (w *World) Sign(key *identity.Key, body signed.Body) signed.Message {
	return signed.Sign(key, w.Net.ID, body)
}

// Offer offers three copies of contentBytes, with the terms and salt of base.
func (w *World) Offer(sender *Member, contentBytes int64, base statement.Offer) *Delivery {
	g, err := geometry.Plan(100, contentBytes)
	if err != nil {
		panic(err)
	}
	base.Geometry, base.Copies, base.Member = g, 3, sender.Membership
	d := &Delivery{World: w, Sender: sender, Offer: signed.Sign(sender.Key, w.Net.ID, base), Format: base.Format, Geometry: g}
	d.ID = delivery.ID(d.Offer.Hash())
	for lot := range g.Lots() {
		d.LotRoots = append(d.LotRoots, digest.Sum("test lot", d.ID[:], digest.Number(lot)))
	}
	d.Root = merkle.Root(d.ID, d.LotRoots)
	return d
}

// Salt returns a salt for the nth of some offers.
func Salt(n int) digest.Hash { return digest.Sum("test salt", digest.Number(n)) }

// Attach keeps an attachment, and returns its hash.
func (d *Delivery) Attach(data []byte) digest.Hash {
	d.Attachments = append(d.Attachments, data)
	return statement.AttachmentHash(data)
}

// Attachment returns the attachment with hash, or nil.
func (d *Delivery) Attachment(hash digest.Hash) []byte {
	for _, data := range d.Attachments {
		if statement.AttachmentHash(data) == hash {
			return data
		}
	}
	return nil
}

func (d *Delivery) next() int { d.Seq++; return d.Seq }

// Handoff names recipients, seals, and certifies a roll call of relays.
func (d *Delivery) Handoff(relays []*Member, recipients ...*Member) []signed.Message {
	return append(d.NameAll(recipients...), d.Seal(), d.Certify(d.RollCall(relays)))
}

// NameAll returns a naming for each of recipients.
func (d *Delivery) NameAll(recipients ...*Member) (namings []signed.Message) {
	for _, r := range recipients {
		namings = append(namings, d.Name(r))
	}
	return namings
}

// Name names r, with stand-ins of the true size for its wrapped keys.
func (d *Delivery) Name(r *Member) signed.Message { return d.NameAs(r, statement.Recipients{}) }

// NameAs is [Delivery.Name] with the team, link and names of naming.
func (d *Delivery) NameAs(r *Member, naming statement.Recipients) signed.Message {
	naming.Delivery, naming.Seq, naming.Named = d.ID, d.next(), []statement.Recipient{d.equip(r, " key for ")}
	return d.Sign(d.Sender.Key, naming)
}

func (d *Delivery) equip(r *Member, as string) statement.Recipient {
	const wrappedBytes = 1168
	wrapped := func(which string) digest.Hash {
		return d.Attach(fmt.Appendf(nil, "%-*s", wrappedBytes, which+as+r.Name))
	}
	return statement.Recipient{
		ID: r.ID(), Ticket: d.Sign(d.Sender.Key, statement.Ticket{Delivery: d.ID, Recipient: r.ID()}).Signature,
		PackageKey: wrapped("package"), ListingKey: wrapped("listing"),
	}
}

// Appoint appoints a deputy.
func (d *Delivery) Appoint(deputy *Member) signed.Message {
	return d.Sign(d.Sender.Key, statement.Appointment{Delivery: d.ID, Time: 1, Deputy: d.equip(deputy, " key for the deputy ")})
}

// As returns what edit signs while deputy stands in the sender's place.
func (d *Delivery) As(deputy *Member, edit func() signed.Message) signed.Message {
	defer func(sender *Member) { d.Sender = sender }(d.Sender)
	d.Sender = deputy
	return edit()
}

// CancelAs signs a deputy's cancellation.
func (d *Delivery) CancelAs(deputy *Member) signed.Message {
	return d.Sign(deputy.Key, statement.Cancellation{Delivery: d.ID, Seq: 1})
}

// Depute signs member's word on a deputy.
func (w *World) Depute(member, deputy *Member, time int64, removed bool) signed.Message {
	return w.Sign(member.Key, statement.Deputation{Deputy: deputy.ID(), Time: time, Removed: removed, Member: member.Membership})
}

// Claim signs a bid for a link in a round, or the final claim.
func (d *Delivery) Claim(certificate, owner *Member, round int, final bool) signed.Message {
	return d.Sign(certificate.Key, statement.LinkClaim{Delivery: d.ID, Round: round, Owner: owner.Public(), Final: final})
}

// Seal seals the delivery.
func (d *Delivery) Seal() signed.Message {
	return d.Sign(d.Sender.Key, statement.Seal{Delivery: d.ID, Seq: d.next(), Root: d.Root, LotRoots: d.Attach(digest.Join(d.LotRoots))})
}

// RollCall spreads three copies of each lot over relays.
func (d *Delivery) RollCall(relays []*Member) custody.RollCall {
	roll, held := custody.RollCall{Nonce: custody.Nonce{1}, Share: d.Geometry.Width()}, make([][]int, len(relays))
	for slot := range 3 * len(d.LotRoots) {
		held[slot%len(relays)] = append(held[slot%len(relays)], slot/3)
	}
	for i, relay := range relays {
		lots := delivery.Lots(held[i]...)
		roots := merkle.Subset(d.ID, lots, func(lot int) digest.Hash { return d.LotRoots[lot] })
		roll.Receipts = append(roll.Receipts, custody.Receipt{
			Addr: relay.Name + ".invalid:1", Record: d.Sign(relay.Key, custody.Record{Delivery: d.ID, Lots: lots, Roots: roots, Nonce: roll.Nonce}),
		})
		if d.Format != statement.Format1 {
			roll.Placements = append(roll.Placements, custody.Place(d.Sender.Key, d.Net.ID, d.ID, relay.ID(), lots))
		}
	}
	return roll
}

// Certify signs a certificate for roll.
func (d *Delivery) Certify(roll custody.RollCall) signed.Message {
	return d.Sign(d.Sender.Key, statement.Certificate{Delivery: d.ID, Seq: d.next(), Root: d.Root, Receipts: d.Attach(codec.Encode(roll))})
}

// Revoke revokes a recipient.
func (d *Delivery) Revoke(r *Member) signed.Message {
	return d.Sign(d.Sender.Key, statement.Revoke{Delivery: d.ID, Seq: d.next(), Revoked: []identity.ID{r.ID()}})
}

// Terms signs both terms as the delivery's format does, under the next number.
func (d *Delivery) Terms(terms statement.Terms) signed.Message {
	terms.Delivery, terms.Seq = d.ID, d.next()
	if d.Format == statement.Format1 {
		return d.Sign(d.Sender.Key, terms)
	}
	return d.Sign(d.Sender.Key, statement.Amendment{Delivery: d.ID, Seq: terms.Seq, Expires: &terms.Expires, Keep: &terms.Keep})
}

// Cancel cancels the delivery.
func (d *Delivery) Cancel() signed.Message {
	if d.Format == statement.Format1 {
		return d.Sign(d.Sender.Key, statement.Cancel{Delivery: d.ID, Seq: d.next()})
	}
	return d.Sign(d.Sender.Key, statement.Cancellation{Delivery: d.ID, Seq: d.next()})
}

// Collect signs for r's key.
func (d *Delivery) Collect(r *Member) signed.Message {
	return d.Sign(r.Key, statement.Collected{Delivery: d.ID})
}

// Progress signs a step of r's.
func (d *Delivery) Progress(r *Member, seq, step int) signed.Message {
	return d.Sign(r.Key, statement.Progress{Delivery: d.ID, Seq: seq, Step: step})
}

// Complete signs r's completion.
func (d *Delivery) Complete(r *Member) signed.Message {
	return d.Sign(r.Key, statement.Complete{Delivery: d.ID, Root: d.Root})
}

// Timestamp signs the timestamp of the ith record node on m.
func (d *Delivery) Timestamp(i int, m signed.Message, at time.Time) signed.Message {
	return d.Sign(d.Nodes[i], statement.Timestamp{Delivery: d.ID, For: m.Hash(), Time: at.UnixMilli(), Epoch: d.Net.Epoch})
}

// Entries puts statements in effect, with the votes of the first nodes where needed.
func (d *Delivery) Entries(statements ...signed.Message) (entries []record.Entry) {
	for _, m := range statements {
		e := record.Entry{Statement: m}
		for _, node := range d.Nodes[:d.Net.Quorum()] {
			if record.NeedsVotes(m.Kind) {
				e.Votes = append(e.Votes, d.Sign(node, statement.Vote{Delivery: d.ID, For: m.Hash(), Epoch: d.Net.Epoch}))
			}
		}
		entries = append(entries, e)
	}
	return entries
}

// Set returns the set of the offer and statements, which must be valid.
func (d *Delivery) Set(statements ...signed.Message) *record.Set {
	set, err := record.NewSet(d.Net, d.ID).Add(d.Entries(append([]signed.Message{d.Offer}, statements...)...)...)
	if err != nil {
		panic(err)
	}
	return set
}

// Timestamped returns set as a node has it that is asked to date every statement.
func Timestamped(set *record.Set, node *identity.Key, now time.Time) *record.Set {
	var all []digest.Hash
	for _, e := range set.Entries() {
		all = append(all, e.Statement.Hash())
	}
	return set.Learn(set, all, node, now)
}
