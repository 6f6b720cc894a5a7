package nodedir

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"strings"
)

// WebSettings say how a gateway takes browsers. With the zero value it takes none.
type WebSettings struct {
	// Cert and Key are the absolute paths of a certificate chain and its key, in PEM.
	Cert string `json:"cert,omitempty"`
	Key  string `json:"key,omitempty"`
	// ACME is the DNS name for which the gateway gets a certificate itself, from Directory or else from Let's Encrypt.
	ACME      string `json:"acme,omitempty"`
	Directory string `json:"acme_directory,omitempty"`
	// Proxied is where it listens for a reverse proxy, with no TLS.
	Proxied string `json:"proxied,omitempty"`
}

func (w WebSettings) validate() error {
	directory, err := url.Parse(w.Directory)
	switch {
	case (w.Cert == "") != (w.Key == ""):
		return errors.New("a certificate needs both its file and its key's")
	case w.Cert != "" && w.ACME != "":
		return errors.New("a certificate comes either from files or by ACME")
	case w.ACME != "" && (!strings.Contains(strings.Trim(w.ACME, "."), ".") || strings.ContainsAny(w.ACME, ":/* ") || net.ParseIP(w.ACME) != nil):
		return fmt.Errorf("ACME needs a DNS name like gateway.example.com, not %.80q", w.ACME)
	case w.Directory != "" && (w.ACME == "" || err != nil || directory.Scheme != "https"):
		return errors.New("an ACME directory is an https address, and needs a name to ask for")
	case w.Proxied == "":
		return nil
	}
	if _, _, err := net.SplitHostPort(w.Proxied); err != nil {
		return fmt.Errorf("the address for the reverse proxy: %w", err)
	}
	return nil
}

// CertificatesDir returns where a gateway keeps its ACME account and certificates.
func (n *Node) CertificatesDir() string { return identityPath(n.Dir, "acme") }
