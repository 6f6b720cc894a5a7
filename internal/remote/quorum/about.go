package quorum

import (
	"context"

	"baton/internal/connect/transport"
	"baton/internal/core/network"
	"baton/internal/core/wire"
)

// AboutLinks returns the URL at which the operator offers the program, or "". Strangers will run what they find
// there, so more than f nodes must agree on it. A nil error also means that a quorum supports links that lapse.
func (c *Client) AboutLinks(ctx context.Context) (programURL string, _ error) {
	c = c.now()
	stated := map[string]int{}
	err := gather(ctx, c, round[wire.AboutLinks]{
		what: "ask about links", ask: calling(c, wire.RecordAboutLinks, wire.None{}),
		take: func(_ network.Peer, reply wire.AboutLinks) error {
			if stated[reply.ProgramURL]++; stated[reply.ProgramURL] > c.net.Faulty && network.CheckProgramURL(reply.ProgramURL) == nil {
				programURL = max(programURL, reply.ProgramURL)
			}
			return nil
		},
	})
	return programURL, err
}

// CheckPages returns [transport.ErrOlder] unless a quorum votes for links that name a page.
func (c *Client) CheckPages(ctx context.Context) error {
	c = c.now()
	return gather(ctx, c, round[wire.AboutLinks]{
		what: "ask about links for browsers",
		ask: func(ctx context.Context, node network.Peer) (wire.AboutLinks, error) {
			reply, err := do(ctx, c, node, wire.RecordAboutLinks, wire.None{})
			if err == nil && !reply.Pages {
				err = transport.Blame(node, transport.ErrOlder)
			}
			return reply, err
		},
		take: func(network.Peer, wire.AboutLinks) error { return nil },
	})
}
