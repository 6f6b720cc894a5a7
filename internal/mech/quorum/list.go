package quorum

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/wire"
	"baton/internal/mech/transport"
)

const (
	// maxPages bounds one user's list at a million deliveries.
	maxPages = 256
	// maxDoubted bounds the reads that one node's word can cause.
	maxDoubted = 8
)

// List returns the deliveries that the caller sent or was named in, by id.
func (c *Client) List(ctx context.Context) ([]delivery.ID, error) { return c.list(ctx, "") }

// Resolve returns the caller's one delivery whose id or root starts with prefix.
// The error is of class [fault.NotFound] for none, and [fault.Usage] for several.
func (c *Client) Resolve(ctx context.Context, prefix string) (delivery.ID, error) {
	prefix = strings.ToLower(strings.TrimSpace(prefix))
	if prefix == "" || len(prefix) > 2*digest.Size || strings.Trim(prefix, "0123456789abcdef") != "" {
		return delivery.ID{}, fault.Usage.Errorf("%.80q is not a delivery's id or root, nor the start of one", prefix)
	}
	ids, err := c.list(ctx, prefix)
	switch {
	case err != nil:
		return delivery.ID{}, err
	case len(ids) == 0:
		return delivery.ID{}, fault.NotFound.Errorf("there is no delivery %s, or it is not yours", prefix)
	case len(ids) > 1:
		err := fault.Usage.Errorf("%s starts %d deliveries, such as %s and %s", prefix, len(ids), ids[0], ids[1])
		return delivery.ID{}, fault.WithHint(err, "give more of the id")
	}
	return ids[0], nil
}

// list believes an id that more nodes list than may lie, and reads the others.
func (c *Client) list(ctx context.Context, prefix string) ([]delivery.ID, error) {
	var lists [][]delivery.ID
	listers := map[delivery.ID]int{}
	err := gather(ctx, c, round[[]delivery.ID]{
		what: "list deliveries",
		ask: func(ctx context.Context, node network.Peer) ([]delivery.ID, error) {
			return c.listAt(ctx, node, prefix)
		},
		take: func(_ network.Peer, ids []delivery.ID) error {
			lists = append(lists, ids)
			for _, id := range ids {
				listers[id]++
			}
			return nil
		},
	})
	if err != nil {
		return nil, err
	}
	found := map[delivery.ID]bool{}
	for _, ids := range lists {
		misses := 0
		for _, id := range ids {
			if found[id] || listers[id] > c.net.Faulty {
				found[id] = true
			} else if misses < maxDoubted {
				r, err := c.Read(ctx, id)
				if err != nil && !fault.NotFound.Has(err) {
					return nil, err
				}
				if err == nil && startsWith(r, prefix) {
					found[id] = true
				} else {
					misses++
				}
			}
		}
	}
	return slices.SortedFunc(maps.Keys(found), delivery.Compare), nil
}

func startsWith(r *record.Record, prefix string) bool {
	return strings.HasPrefix(r.ID.String(), prefix) || r.Seal != nil && strings.HasPrefix(r.Seal.Root.String(), prefix)
}

// listAt returns one node's list, with no id twice.
func (c *Client) listAt(ctx context.Context, node network.Peer, prefix string) (ids []delivery.ID, err error) {
	request := wire.ListRequest{Prefix: prefix}
	for range maxPages {
		page, err := do(ctx, c, node, wire.RecordList, request)
		if err != nil {
			return nil, err
		}
		ids = append(ids, page.Deliveries...)
		if len(page.Deliveries) != wire.MaxListed {
			slices.SortFunc(ids, delivery.Compare)
			return slices.Compact(ids), nil
		}
		request.After = ids[len(ids)-1]
	}
	return nil, transport.Blame(node, errors.New("its list has no end"))
}
