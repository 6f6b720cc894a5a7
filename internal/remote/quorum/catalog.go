package quorum

import (
	"context"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/wire"
)

// LongCatalog is the length from which a list's sums are much less to send than the list.
const LongCatalog = 2 * wire.ListParts

// A Catalog is a list of deliveries. A delivery has a version if a quorum agrees on one, and otherwise zero. A
// record that was read after one catalog is still current if a later catalog gives the same version, provided that
// [record.Record.HoldsAt] is true.
type Catalog struct {
	IDs      []delivery.ID
	Versions map[delivery.ID]digest.Hash
}

func (c Catalog) all(yield func(delivery.ID, digest.Hash) bool) {
	for _, id := range c.IDs {
		if !yield(id, c.Versions[id]) {
			return
		}
	}
}

// Bytes returns what [ParseCatalog] reads.
func (c Catalog) Bytes() (data []byte) {
	for id, version := range c.all {
		data = append(append(data, id[:]...), version[:]...)
	}
	return data
}

// ParseCatalog decodes a catalog. It accepts any bytes, since a wrong catalog merely differs from the nodes' lists.
func ParseCatalog(data []byte) Catalog {
	const row = 2 * digest.Size
	c := Catalog{Versions: make(map[delivery.ID]digest.Hash, len(data)/row)}
	for pair := range slices.Chunk(data[:len(data)/row*row], row) {
		id := delivery.ID(pair)
		c.IDs, c.Versions[id] = append(c.IDs, id), digest.Hash(pair[digest.Size:])
	}
	return c
}

// Catalog is like [Client.List], with versions.
func (c *Client) Catalog(ctx context.Context) (Catalog, error) { return c.CatalogSince(ctx, Catalog{}) }

// CatalogSince is like [Client.Catalog], but a node may leave out the parts of its list that are the same as in last.
func (c *Client) CatalogSince(ctx context.Context, last Catalog) (Catalog, error) {
	c = c.now()
	request := wire.ListRequest{Versions: true}
	if len(last.IDs) >= LongCatalog {
		request.Known = wire.SumList(last.all)
	}
	l := c.askLists(ctx, request, last)
	defer l.stop()
	ids, err := l.gather(ctx)
	if err != nil {
		return Catalog{}, err
	}
	var given []map[delivery.ID]digest.Hash
	for _, call := range l.calls {
		if call.succeeded() {
			given = append(given, call.reply.versions)
		}
	}
	catalog := Catalog{ids, make(map[delivery.ID]digest.Hash, len(ids))}
	for _, id := range ids {
		votes := map[digest.Hash]int{}
		for _, versions := range given {
			version := versions[id]
			if votes[version]++; votes[version] >= c.net.Quorum() {
				catalog.Versions[id] = version
			}
		}
	}
	return catalog, nil
}
