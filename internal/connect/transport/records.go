package transport

import (
	"context"
	"net"

	"baton/internal/connect/tlsrecord"
	"baton/internal/core/identity"
)

// A RecordOpener is a [Network] that has other threads on which to decrypt what arrives on streams.
type RecordOpener interface {
	Network
	// OpenRecords does what [tlsrecord.Open] does.
	OpenRecords(state tlsrecord.State, records []byte) (plainBytes int, _ error)
}

// openHandingOver is [Client.open], after which opener decrypts what a stream's peer sends. The peer can't tell.
// crypto/tls has read no record beyond the handshake, since a node sends none before it has the caller's certificate.
func (c *Client) openHandingOver(ctx context.Context, s *socket, peer identity.ID, protocols []string, opener RecordOpener) (net.Conn, error) {
	config, log := c.tls.Clone(), new(tlsrecord.KeyLog)
	config.KeyLogWriter = log
	opened, err := shakeHands(ctx, s, config, peer, protocols)
	if err != nil {
		return nil, err
	}
	conn := opened.(*secureConn)
	if state, known := log.State(conn.tls.ConnectionState().CipherSuite); known && conn.isStream() {
		conn.Conn = handedOver{conn.Conn, tlsrecord.NewReader(s, state, opener.OpenRecords)}
	}
	return conn, nil
}

// A handedOver writes through crypto/tls, and reads past it.
type handedOver struct {
	net.Conn
	records *tlsrecord.Reader
}

func (h handedOver) Read(p []byte) (int, error) { return h.records.Read(p) }
