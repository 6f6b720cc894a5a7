package quorum

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/remote/chain"
)

// A Cover is what the record nodes show to someone who has an unused link. All of it is verified, except the
// keepers and the time at which the link lapses.
type Cover struct {
	Admitted   *statement.Admitted
	Root       digest.Hash
	LotRoots   []digest.Hash
	SenderName string
	Lineage    record.Lineage
	Lapses     time.Time // the median of the nodes' answers; zero is never
	Page       string    // on which the sender lets a browser use the link, as more nodes say than may lie; or ""
	Keepers    []network.Peer
	Holders    roster.Filter    // with the widenings
	Passes     []signed.Message // for relays; any one will do
}

// Look returns a delivery's cover, if a quorum says that link can still be claimed. It writes nothing.
// open checks a node's copy of the wrapped listing key. The errors are those of [Client.Claim].
func (c *Client) Look(ctx context.Context, id delivery.ID, link *identity.Key, open func(*statement.Admitted, []byte) error) (cover Cover, _ error) {
	c = c.now()
	look := statement.Look{Delivery: id, Link: link.ID(), Looker: c.key.ID()}
	request := wire.LookRequest{Look: signed.Sign(link, c.net.ID, look)}
	var lapses []int64
	widenings, pages := statement.Widenings{}, map[string]int{}
	err := gatherForLink(ctx, c, round[wire.LookReply]{
		what: "look at the link", ask: calling(c, wire.RecordLook, request),
		take: func(node network.Peer, reply wire.LookReply) error {
			r, err := c.openCover(node, look, reply)
			if err == nil {
				err = errors.Join(open(r.Admitted, reply.ListingKey), widenings.Take(reply.Widenings, c.net.ID, r.Admitted))
			}
			if err != nil {
				return err
			}
			cover.Admitted, cover.Root, cover.SenderName = r.Admitted, r.Seal.Root, reply.From.Text
			cover.Lineage.Version = cmp.Or(cover.Lineage.Version, r.Version) // a node may lag, or leave these out
			cover.Lineage.ReplacedBy = cmp.Or(cover.Lineage.ReplacedBy, r.ReplacedBy)
			if pages[reply.Page]++; pages[reply.Page] > c.net.Faulty {
				cover.Page = max(cover.Page, reply.Page)
			}
			cover.Passes, lapses = append(cover.Passes, reply.Pass), append(lapses, reply.Lapses)
			for _, keeper := range reply.Keepers[:min(len(reply.Keepers), roster.KeeperCount)] {
				if !slices.Contains(cover.Keepers, keeper) && c.net.CheckRelayAddr(keeper.Addr) == nil {
					cover.Keepers = append(cover.Keepers, keeper)
				}
			}
			return nil
		},
	})
	if err != nil {
		return cover, unusable(err)
	}
	slices.Sort(lapses)
	cover.Holders = widenings.Apply(cover.Admitted.Holders)
	cover.Lapses, request.LotRoots = record.Claimed(lapses[len(lapses)/2]), true
	cover.LotRoots, err = chain.FirstOf(ctx, c.preferred(0), func(ctx context.Context, node network.Peer, _ func(...network.Peer)) ([]digest.Hash, error) {
		reply, err := do(ctx, c, node, wire.RecordLook, request)
		if err != nil {
			return nil, err
		}
		return record.OpenLotRoots(cover.Admitted, cover.Root, reply.LotRoots)
	})
	return cover, err
}

func (c *Client) openCover(node network.Peer, look statement.Look, reply wire.LookReply) (*record.Record, error) {
	if pass, err := signed.OpenFrom[statement.Look](reply.Pass, c.net.ID, node.ID); err != nil || pass != look {
		return nil, errors.New("its pass is not the one that was asked for")
	}
	set, err := record.NewSet(c.net, look.Delivery).Add(reply.Entries...)
	if err != nil {
		return nil, err
	}
	r := set.Record()
	if r == nil || r.Seal == nil {
		return nil, errors.New("it lacks the seal")
	}
	return r, r.Admitted.Member.Terms().CheckName(reply.From)
}

// gatherForLink is like [gather], for a client that does not own a link yet, and so can't read the record or
// update a node that lags. That the link is unknown is final only if a quorum says so.
func gatherForLink[T any](ctx context.Context, c *Client, r round[T]) error {
	var unknown atomic.Int32
	ask := r.ask
	r.ask = func(ctx context.Context, node network.Peer) (T, error) {
		reply, err := ask(ctx, node)
		if wire.Unknown.Has(err) {
			unknown.Add(1)
		}
		return reply, lagging(err)
	}
	err := gather(ctx, c, r)
	if int(unknown.Load()) >= c.net.Quorum() {
		return fault.NotFound.Errorf("the network knows no such link")
	}
	return err
}

// unusable gives the record nodes' refusal of a link its class.
func unusable(err error) error {
	if !errors.Is(err, ErrRefused) {
		return err
	}
	_, reason, _ := strings.Cut(err.Error(), record.ErrConflict.Error()+": ")
	reason, _, _ = strings.Cut(reason, ";")
	return fault.NotFound.Errorf("the link can't be used: %s", cmp.Or(reason, err.Error()))
}
