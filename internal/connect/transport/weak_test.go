package transport

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"io"
	"log/slog"
	"math/big"
	"net/http"
	"testing"

	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/wire"
)

// A neutralSigner has no secret: its key is the neutral point, for which one signature fits all.
type neutralSigner struct{}

func (neutralSigner) Public() crypto.PublicKey { return ed25519.PublicKey{0: 1, 31: 0} }

func (neutralSigner) Sign(io.Reader, []byte, crypto.SignerOpts) ([]byte, error) {
	return []byte{0: 1, 63: 0}, nil
}

func TestSmallOrderKeyMakesNoHandshake(t *testing.T) {
	listener, err := Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := Server{Key: identity.NewKey(), Line: new(Line), MaxConns: 8, Log: slog.New(slog.DiscardHandler)}
	server.Handler = http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the caller was served") })
	go func() { _ = server.Serve(t.Context(), listener) }()

	template := &x509.Certificate{SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: digest.Hash{}.String()}}
	der, err := x509.CreateCertificate(rand.Reader, template, template, neutralSigner{}.Public(), neutralSigner{})
	if err != nil {
		t.Fatal(err)
	}
	client := NewLocalClient(identity.NewKey())
	client.tls.Certificates = []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: neutralSigner{}}}
	if _, err := Do(t.Context(), client, network.Peer{ID: server.Key.ID(), Addr: listener.Addr().String()}, wire.DialBack, wire.None{}); err == nil {
		t.Error("the call succeeded")
	}
}
