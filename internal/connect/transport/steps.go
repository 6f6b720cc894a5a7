package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"

	"baton/internal/core/fault"
	"baton/internal/core/network"
)

// The way to a node has four steps: looking up its name, a proxy's tunnel, the TCP connection and the
// TLS handshake. An error says which failed. It has a hint if the cause may lie on this side.

const (
	lookupHint  = "check this machine's connection and name servers; if only a proxy can look names up, set HTTPS_PROXY"
	proxyHint   = "check HTTPS_PROXY, and that the proxy runs"
	tunnelHint  = "if the nodes are up, ask whoever runs the proxy to allow CONNECT to their addresses and ports"
	droppedHint = "if the nodes are up, a firewall may block outbound connections, and HTTPS_PROXY names a proxy"
	inspectHint = "baton can't work through a proxy or filter that inspects TLS: ask whoever runs it to exempt the nodes' addresses, or use another connection"
	portalHint  = "a sign-in page or a filter may answer in the nodes' place: open a browser to see, or use another connection"
	cutHint     = "if the nodes are up and not overloaded, a proxy or filter may stop TLS that it can't inspect: ask whoever runs it to exempt their addresses"
)

var errForeignCertificate = errors.New("its certificate is no baton node's, so something else answers in its place")

// dialFailure explains why a TCP connection was not made. A closed port says enough by itself.
func dialFailure(err error) error {
	if _, lookup := errors.AsType[*net.DNSError](err); lookup {
		return fault.WithHint(fmt.Errorf("its name can't be looked up: %w", err), lookupHint)
	} else if failed, is := errors.AsType[net.Error](err); is && failed.Timeout() {
		return fault.WithHint(fmt.Errorf("no connection is accepted: %w", err), droppedHint)
	}
	return err
}

// ErrBusy means that a server had no time for a handshake. Nothing proves who said so.
var ErrBusy = errors.New("it is too busy to take another caller")

// busyAlert is TLS's "internal error", which a [Server] sends when its Turn fails.
const busyAlert = tls.AlertError(80)

// handshakeFailure explains why a connection that was made did not prove its peer.
func handshakeFailure(err error) error {
	_, plain := errors.AsType[tls.RecordHeaderError](err)
	remote, _ := errors.AsType[*net.OpError](err)
	switch {
	case remote != nil && remote.Err.Error() == busyAlert.Error(): // the type of a received alert is private
		return ErrBusy
	case errors.Is(err, ErrWrongKey) || errors.Is(err, context.Canceled):
		return err
	case errors.Is(err, errForeignCertificate):
		return fault.WithHint(err, inspectHint)
	case plain:
		return fault.WithHint(fmt.Errorf("something answers there that speaks no TLS: %w", err), portalHint)
	}
	return fault.WithHint(fmt.Errorf("the connection is made, but its TLS handshake fails: %w", err), cutHint)
}

// Probe connects to peer and hangs up. If ctx ends first, its error still names the step, which that of a call does not.
func (c *Client) Probe(ctx context.Context, peer network.Peer) error {
	conn, err := c.connect(ctx, peer)
	if err != nil {
		return Blame(peer, err)
	}
	return conn.Close()
}
