package books

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/geometry"
	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/record"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/recordtest"
	"baton/internal/remote/quorum"
)

const (
	// The first delivery is the largest. The others' sizes are spread evenly on a
	// log scale, and one in n has n recipients or more.
	leastBytes, mostBytes = 100e6, 20e9
	mostRecipients        = 40
	copies                = 3
	largestHolders        = timedSize - timedSize/passerBy // at its handoff
	progressSteps         = 19                             // of the largest; the others' recipients report once
)

// A user calls as the real client does.
type user struct {
	*recordtest.Member
	client  *transport.Client
	records *quorum.Client
}

// A parcel is a made-up delivery.
type parcel struct {
	*recordtest.Delivery
	largest    bool
	sender     *user
	recipients []*user
	first      []*actor // the holders at the handoff
	holders    []*actor // those that repair leaves
	rng        *rand.Rand
	keeper     *network.Peer // a real one, if any is among its keepers
}

// label keeps the times of the largest delivery apart.
func (p *parcel) label(call string) string {
	if p.largest {
		return call + ", largest"
	}
	return call
}

func (r *run) newParcel(i int, relays *roster.Roster) *parcel {
	rng := rand.New(rand.NewPCG(uint64(i), 0))
	p := &parcel{rng: rng, largest: i == 0, sender: r.users[mostRecipients+i%senders]}
	bytes, recipients := int64(leastBytes*math.Pow(mostBytes/leastBytes, rng.Float64())), int(min(1/(1-rng.Float64()), mostRecipients))
	if p.largest {
		bytes, recipients = r.Largest, mostRecipients
	}
	for _, n := range rng.Perm(mostRecipients)[:recipients] {
		p.recipients = append(p.recipients, r.users[n])
	}
	format := r.troupe.Net.Offers()
	rankings := placement.RankingsFor(format, geometry.Geometry{ContentBytes: bytes})
	offer := r.troupe.Offer(p.sender.Member, bytes, statement.Offer{Format: format, Rankings: rankings, Salt: recordtest.Salt(i)})
	if p.Delivery = offer; i < len(r.keepers)*keptByEach {
		r.rig(p, r.keepers[i%len(r.keepers)], relays)
	}
	holders := placement.HandoffSpread(p.Geometry, copies)
	if p.largest {
		holders = largestHolders
	}
	for _, n := range rng.Perm(len(r.troupe.actors)) {
		if !r.troupe.actors[n].passesBy && len(p.first) < min(holders, copies*p.Geometry.Lots()) {
			p.first = append(p.first, r.troupe.actors[n])
		}
	}
	return p
}

// rig tries salts until keeper ranks first for p.
func (r *run) rig(p *parcel, keeper *recordtest.Member, relays *roster.Roster) {
	offer, _ := signed.Decode[statement.Offer](p.Offer) // it was just encoded
	entry, _ := relays.Get(keeper.ID())
	for ; ; offer.Time++ {
		id := delivery.ID(signed.Attach(p.Offer.Author, offer, p.Offer.Signature).Hash())
		if entry.KeeperRank(id) < math.MaxUint64-math.MaxUint64/uint64(r.Relays) {
			continue
		}
		if first := relays.Keepers(id)[0]; first.ID == keeper.ID() {
			p.Delivery, p.keeper = r.troupe.Offer(p.Sender, p.Geometry.ContentBytes, offer), new(first.Peer())
			return
		}
	}
}

// handOff does a sender's and the holders' calls, up to the certificate. The lots go straight to where repair would
// take them, so the sender's own holders are only in the roll call.
func (r *run) handOff(ctx context.Context, p *parcel, relays *roster.Roster) error {
	records := p.sender.records
	var grant statement.Grant
	err := r.watch.time(ctx, "admit", func() (err error) { grant, err = records.Admit(ctx, p.Offer); return err })
	if err == nil {
		err = r.watch.time(ctx, "confirm", func() error { return records.Confirm(ctx, grant) })
	}
	propose := func(name string, statements ...signed.Message) {
		if err == nil {
			err = r.watch.time(ctx, p.label(name), func() error { return records.Propose(ctx, p.ID, statements, p.Attachments) })
		}
		p.Attachments = nil
	}
	propose("name recipients", p.NameAll(members(p.recipients, func(u *user) *recordtest.Member { return u.Member })...)...)
	roll := p.RollCall(members(p.first, func(a *actor) *recordtest.Member { return a.Member }))
	if err == nil {
		offer, _ := signed.Decode[statement.Offer](p.Offer) // the nodes have admitted it
		err = r.troupe.scatter(p, placement.TermsOfOffer(p.ID, offer), relays, p.rng)
	}
	if err == nil && p.keeper != nil {
		err = r.tellKeeper(ctx, p, wire.PublishRequest{Grant: grant})
	}
	propose("seal and certify", p.Seal(), p.Certify(roll))
	return err
}

func members[T any](all []T, member func(T) *recordtest.Member) (members []*recordtest.Member) {
	for _, one := range all {
		members = append(members, member(one))
	}
	return members
}

// tellKeeper has each holder announce on a new connection, and the sender publish as many receipts as its roll call has.
func (r *run) tellKeeper(ctx context.Context, p *parcel, publish wire.PublishRequest) error {
	for _, a := range p.holders {
		m := a.announcement(p.ID)
		if len(publish.Receipts) < len(p.first) {
			publish.Receipts = append(publish.Receipts, m)
		}
		client := transport.NewClient(a.Key, new(transport.Line))
		err := r.watch.time(ctx, "keeper: announce", func() error {
			defer client.Close()
			request := wire.AnnounceRequest{Announcements: []wire.Announcement{{Delivery: p.ID, Record: m, Grant: &publish.Grant}}}
			reply, err := transport.Do(ctx, client, *p.keeper, wire.Announce, request)
			if err == nil && reply.Results[0].Refusal != nil {
				return reply.Results[0].Refusal
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return r.watch.time(ctx, p.label("keeper: publish"), func() error {
		_, err := transport.Do(ctx, p.sender.client, *p.keeper, wire.Publish, publish)
		return err
	})
}

func (r *run) read(ctx context.Context, p *parcel, reader *user) (got *record.Record, err error) {
	err = r.watch.time(ctx, p.label("status"), func() (err error) { got, err = reader.records.Read(ctx, p.ID); return err })
	return got, err
}

func (r *run) write(ctx context.Context, p *parcel, author *user, m signed.Message) error {
	return r.watch.time(ctx, p.label(string(m.Kind)), func() error { return author.records.Write(ctx, p.ID, m) })
}

// collect does a recipient's calls, up to its last report of progress.
func (r *run) collect(ctx context.Context, p *parcel, u *user) error {
	var got *record.Record
	err := r.watch.time(ctx, p.label("find"), func() (err error) { got, err = u.records.Resolve(ctx, p.ID.String()); return err })
	if err != nil {
		return err
	}
	named, _ := got.Recipient(u.ID())
	if err := r.write(ctx, p, u, p.Collect(u.Member)); err != nil {
		return err
	}
	err = r.watch.time(ctx, p.label("fetch the key"), func() error { _, err := u.records.Attachment(ctx, p.ID, named.PackageKey); return err })
	if err == nil && p.keeper != nil {
		err = r.watch.time(ctx, p.label("keeper: lookup"), func() error {
			reply, err := transport.Do(ctx, u.client, *p.keeper, wire.Lookup, wire.LookupRequest{Delivery: p.ID, Ticket: named.Ticket})
			if n := len(reply.Records); err == nil && (n > len(p.holders) || 10*n < 9*len(p.holders)) { // a probe may fail, and no played relay passes an audit
				return fmt.Errorf("the keeper names %d of %d holders", len(reply.Records), len(p.holders))
			}
			return err
		})
	}
	for step := 1; err == nil && (step == 1 || p.largest && step <= progressSteps); step++ {
		err = r.write(ctx, p, u, p.Progress(u.Member, step, step))
	}
	return err
}

// complete has all recipients sign, and waits until a relay gets the release.
func (r *run) complete(ctx context.Context, p *parcel) error {
	for _, u := range p.recipients {
		if err := r.write(ctx, p, u, p.Complete(u.Member)); err != nil {
			return err
		}
	}
	if err := r.awaitRelease(ctx, p); err != nil {
		return err
	}
	got, err := r.read(ctx, p, p.sender)
	if err == nil && (got.State != record.Delivered || slices.ContainsFunc(got.Recipients, func(r record.Recipient) bool { return !r.Collected })) {
		return errors.New("a delivery that all have signed for is not on record as that")
	}
	return err
}
