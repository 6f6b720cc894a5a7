package transport

import (
	"context"
	"crypto/tls"

	"baton/internal/core/identity"
	"baton/internal/system/progress"
)

// Identify returns the identity that answers at addr, whichever it is.
func (c *Client) Identify(ctx context.Context, addr string) (identity.ID, error) {
	raw, err := c.tcp(ctx, addr)
	if err != nil {
		if likeAGateway(addr) && ctx.Err() == nil { // its failure says more than those of the nodes, which come later
			progress.From(ctx).Block(addr, AskToAllow(err, []string{addr}))
		}
		return identity.ID{}, err
	}
	conn := tls.Client(raw, naming(c.tls, addr))
	defer conn.Close()
	var id identity.ID
	if err = conn.HandshakeContext(ctx); err == nil {
		id, err = provenID(conn.ConnectionState())
	}
	if err != nil {
		return identity.ID{}, handshakeFailure(err)
	}
	return id, nil
}
