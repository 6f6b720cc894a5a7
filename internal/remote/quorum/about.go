package quorum

import (
	"context"

	"baton/internal/core/network"
	"baton/internal/core/wire"
)

// AboutLinks returns where the operator offers the program, or "". Strangers will run what they find there,
// so it takes the word of more nodes than may lie. With no error, a quorum of the nodes lets links lapse.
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
