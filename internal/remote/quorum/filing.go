package quorum

import (
	"context"
	"errors"

	"baton/internal/connect/transport"
	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
)

// filings adds up what a quorum says of upload links.
type filings struct {
	net   *network.Network
	links map[delivery.ID]*wire.Filed
	words map[word]int
}

// A word is a node's claim about a link's delivery, which the node can't prove.
type word struct {
	link, delivery delivery.ID
	spent          bool
}

func (c *Client) newFilings() *filings {
	return &filings{c.net, map[delivery.ID]*wire.Filed{}, map[word]int{}}
}

// take adds one node's reply, unless some of it is forged. A delivery counts once more nodes name it than may lie.
func (f *filings) take(reply ...wire.Filed) error {
	news := map[delivery.ID]record.Filing{}
	for _, one := range reply {
		if old := f.links[one.Filing.ID()]; old == nil || old.Filing.Digest() != one.Filing.Digest() {
			if err := one.Filing.Check(f.net); err != nil {
				return err
			}
			news[one.Filing.ID()] = one.Filing
		}
	}
	for id, filing := range news {
		if f.links[id] == nil {
			f.links[id] = new(wire.Filed)
		}
		f.links[id].Filing = f.links[id].Filing.Merge(filing)
	}
	said := map[word]bool{}
	for _, one := range reply {
		id := one.Filing.ID()
		if one.Spent != (delivery.ID{}) {
			said[word{id, one.Spent, true}] = true
		}
		for _, upload := range one.Uploads {
			said[word{id, upload, false}] = true
		}
		f.links[id].Closing = f.links[id].Closing || one.Closing || one.Spent != delivery.ID{}
	}
	for w := range said {
		if f.words[w]++; f.words[w] != f.net.Faulty+1 {
			continue
		} else if link := f.links[w.link]; w.spent {
			link.Spent = w.delivery
		} else {
			link.Uploads = append(link.Uploads, w.delivery)
		}
	}
	return nil
}

// about returns the take function of a [round] whose replies are about one link.
func (f *filings) about(id delivery.ID) func(network.Peer, wire.Filed) error {
	return func(_ network.Peer, reply wire.Filed) error {
		if reply.Filing.ID() != id {
			return errors.New("it shows another upload link")
		}
		return f.take(reply)
	}
}

// File puts the client's own upload link, or its retraction, on record. Unless the result of
// a retraction is Closing, no delivery by the link is handed off, or ever will be.
func (c *Client) File(ctx context.Context, filing record.Filing) (wire.Filed, error) {
	c = c.now()
	all := c.newFilings()
	if err := gather(ctx, c, round[wire.Filed]{what: "record the upload link", ask: calling(c, wire.RecordFile, filing), take: all.about(filing.ID())}); err != nil {
		return wire.Filed{}, needsUpgrade(err, "upload links")
	}
	return *all.links[filing.ID()], nil
}

// Filings returns the upload links that the client has made, in no order.
func (c *Client) Filings(ctx context.Context) (links []wire.Filed, _ error) {
	c = c.now()
	all := c.newFilings()
	if err := gather(ctx, c, round[codec.List[wire.Filed]]{
		what: "list the upload links", ask: calling(c, wire.RecordFilings, wire.None{}),
		take: func(_ network.Peer, reply codec.List[wire.Filed]) error { return all.take(reply...) },
	}); err != nil {
		return nil, needsUpgrade(err, "upload links")
	}
	for _, link := range all.links {
		links = append(links, *link)
	}
	return links, nil
}

// Filing shows an upload link to someone who has its key, and writes nothing. Its errors are those of
// [Client.Claim], but the link's maker and its owner are shown it in any state.
func (c *Client) Filing(ctx context.Context, id delivery.ID, link *identity.Key) (wire.Filed, error) {
	c = c.now()
	all, look := c.newFilings(), signed.Sign(link, c.net.ID, statement.Look{Delivery: id, Link: link.ID(), Looker: c.key.ID()})
	if err := gatherForLink(ctx, c, round[wire.Filed]{what: "look at the link", ask: calling(c, wire.RecordFiling, look), take: all.about(id)}); err != nil {
		return wire.Filed{}, unusable(err)
	}
	return *all.links[id], nil
}

func needsUpgrade(err error, feature string) error {
	if errors.Is(err, transport.ErrOlder) {
		return fault.WithHint(errors.New("this network's record nodes run an older baton, which has no "+feature), "ask the network's operator to upgrade them")
	}
	return err
}
