// Package transport carries calls in HTTP/1.1, and streams of frames, over mutual TLS 1.3.
// There are no certificate authorities: each side proves an identity, and the
// caller names the one that it expects.
package transport

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"math/big"

	"baton/internal/core/digest"
	"baton/internal/core/identity"
)

// tlsConfig returns the settings of both ends. The certificate only carries the
// card. Its dates are never read, so a wrong clock breaks nothing.
func tlsConfig(key *identity.Key) *tls.Config {
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		Subject:      pkix.Name{CommonName: key.Card().Wrapping.String()},
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Signer().Public(), key.Signer())
	if err != nil {
		panic(err) // the template is fixed
	}
	return &tls.Config{
		Certificates:       []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key.Signer()}},
		MinVersion:         tls.VersionTLS13,
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true, //nolint:gosec // peers are checked by id, in provenID
		// Pieces and keys have their own encryption against quantum computers, so TLS needs none. A hybrid key
		// exchange would triple the bytes of each of the many handshakes.
		CurvePreferences:       []tls.CurveID{tls.X25519},
		SessionTicketsDisabled: true,
	}
}

// provenID returns the identity whose signing key made the peer's handshake.
func provenID(state tls.ConnectionState) (identity.ID, error) {
	if len(state.PeerCertificates) == 0 {
		return identity.ID{}, errors.New("the peer showed no certificate")
	}
	cert := state.PeerCertificates[0]
	signing, ok := cert.PublicKey.(ed25519.PublicKey)
	wrapping, err := digest.Parse(cert.Subject.CommonName)
	if !ok || err != nil {
		return identity.ID{}, errForeignCertificate
	}
	card := identity.Card{Signing: [32]byte(signing), Wrapping: wrapping}
	return card.ID(), card.Check()
}
