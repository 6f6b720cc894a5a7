package quorum

import (
	"context"
	"errors"

	"baton/internal/connect/transport"
	"baton/internal/core/codec"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
)

// Deputations returns the latest deputation of each deputy whom member has ever named. A client other than member
// gets only its own, and none once that is voided. For member, it first writes back any deputation that a node
// lacked, so that no later read returns an older one.
func (c *Client) Deputations(ctx context.Context, member identity.ID) (map[identity.ID]record.Deputation, error) {
	c = c.now()
	all, holders := map[identity.ID]record.Deputation{}, map[digest.Hash]map[identity.ID]bool{}
	err := gather(ctx, c, round[codec.List[signed.Message]]{
		what: "list the deputies",
		ask: func(ctx context.Context, node network.Peer) (codec.List[signed.Message], error) {
			reply, err := do(ctx, c, node, wire.RecordDeputations, member)
			if errors.Is(err, transport.ErrOlder) { // such a node has stored none
				return nil, nil
			}
			return reply, err
		},
		take: func(node network.Peer, reply codec.List[signed.Message]) error {
			for _, m := range reply {
				d, err := record.OpenDeputation(c.net, m)
				if err != nil {
					return err
				} else if d.Member != member {
					return errors.New("it shows another member's deputy")
				}
				if old, known := all[d.Deputy]; !known || d.Outranks(old) {
					all[d.Deputy], holders[m.Hash()] = d, map[identity.ID]bool{}
				}
				if nodes := holders[m.Hash()]; nodes != nil {
					nodes[node.ID] = true
				}
			}
			return nil
		},
	})
	for _, d := range all {
		if err == nil && member == c.key.ID() && len(holders[d.Signed.Hash()]) < c.net.Quorum() {
			err = gather(ctx, c, round[wire.None]{what: "write back the deputies", ask: calling(c, wire.RecordDepute, d.Signed)})
		}
	}
	return all, err
}

// Depute puts the client's deputation on record.
func (c *Client) Depute(ctx context.Context, d statement.Deputation) error {
	return c.depute(ctx, signed.Sign(c.key, c.net.ID, d))
}

// VoidDeputies ends all deputies of an invite's member, once that member is withdrawn. The client's key must be
// the network's.
func (c *Client) VoidDeputies(ctx context.Context, invite network.Serial) error {
	return c.depute(ctx, signed.Sign(c.key, c.net.ID, statement.Voiding{Invite: invite}))
}

func (c *Client) depute(ctx context.Context, m signed.Message) error {
	c = c.now()
	if _, err := record.OpenDeputation(c.net, m); err != nil {
		return err
	}
	return needsUpgrade(gather(ctx, c, round[wire.None]{what: "record the deputy", ask: calling(c, wire.RecordDepute, m)}), "deputies")
}
