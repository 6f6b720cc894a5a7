package quorum

import (
	"context"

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
