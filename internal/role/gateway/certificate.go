package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/acme"
	"golang.org/x/crypto/acme/autocert"
	"golang.org/x/net/idna"

	"baton/internal/core/fault"
	"baton/internal/storage/nodedir"
	"baton/internal/system/disk"
	"baton/internal/system/wait"
)

const (
	// rereadEvery is how soon a renewed certificate's files are in use.
	rereadEvery = time.Minute
	// askAgainAfter keeps failed orders under Let's Encrypt's limit of five an hour.
	askAgainAfter = 15 * time.Minute
)

// ReadCertificate reads the files that the settings name.
func ReadCertificate(settings nodedir.WebSettings) (*tls.Certificate, error) {
	cert, err := tls.LoadX509KeyPair(settings.Cert, settings.Key)
	if err != nil {
		return nil, fault.Local.Errorf("read the certificate in %s and its key in %s: %w", settings.Cert, settings.Key, err)
	}
	return &cert, nil
}

// ErrExpired means that no browser accepts the gateway's certificate any more.
var ErrExpired = errors.New("the certificate for browsers has expired")

// CheckCertificate reports why the certificate that a gateway has on its disk is of no use. It is nil if the gateway needs none.
func CheckCertificate(node *nodedir.Node) error {
	files := node.Web
	if files.ACME != "" {
		files.Cert, files.Key = cachedFile(node), cachedFile(node)
	} else if files.Cert == "" {
		return nil
	}
	cert, err := ReadCertificate(files)
	if files.ACME != "" && errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("there is no certificate for %s yet", files.ACME)
	} else if err == nil && time.Now().After(cert.Leaf.NotAfter) {
		return fmt.Errorf("%w, on %s", ErrExpired, cert.Leaf.NotAfter.Format(time.RFC3339))
	}
	return err
}

// cachedFile returns where the ACME library keeps the certificate with its key.
func cachedFile(node *nodedir.Node) string {
	name, _ := idna.Lookup.ToASCII(node.Web.ACME) // the library then orders none
	return filepath.Join(node.CertificatesDir(), strings.TrimSuffix(name, "."))
}

// dropForeign deletes a certificate that came from another authority than the settings name now, such as a
// trial one. The library keeps certificates by their name alone.
func dropForeign(node *nodedir.Node) error {
	note := filepath.Join(node.CertificatesDir(), "authority")
	then, err := os.ReadFile(note)
	switch {
	case err != nil:
		err = disk.MkdirAll(node.CertificatesDir(), 0o700)
	case string(then) == node.Web.Directory:
		return nil
	default:
		err = os.Remove(cachedFile(node))
	}
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = disk.WriteFile(note, []byte(node.Web.Directory), 0o600)
	}
	return err
}

// webTLS returns the settings for browsers, or nil if the gateway has no certificate. keep keeps the certificate
// fresh until its context ends.
func webTLS(config Config) (_ *tls.Config, keep func(context.Context), err error) {
	// The keys for tickets would come from the port's own settings, which have none. The handshake would then fail.
	web := &tls.Config{MinVersion: tls.VersionTLS12, NextProtos: []string{"http/1.1"}, SessionTicketsDisabled: true}
	switch settings := config.Node.Web; {
	case settings.ACME != "":
		return web, byACME(config, web), nil
	case settings.Cert != "":
		keep, err = fromFiles(config, web)
		return web, keep, err
	}
	return nil, func(context.Context) {}, nil
}

func fromFiles(config Config, web *tls.Config) (keep func(context.Context), _ error) {
	var present atomic.Pointer[tls.Certificate]
	first, err := ReadCertificate(config.Node.Web)
	present.Store(first)
	web.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return present.Load(), nil }
	return func(ctx context.Context) {
		for failing := false; wait.Sleep(ctx, rereadEvery) == nil; {
			cert, err := ReadCertificate(config.Node.Web)
			if err == nil {
				present.Store(cert)
			} else if !failing {
				config.Log.Warn("could not read the certificate again; keeping the last one", "err", err)
			}
			failing = err != nil
		}
	}, err
}

// byACME proves the name on the gateway's own port (TLS-ALPN-01). Only keep places the first order, so that callers
// can't use up the authority's limits. The library renews the certificate.
func byACME(config Config, web *tls.Config) (keep func(context.Context)) {
	name := config.Node.Web.ACME
	if err := dropForeign(config.Node); err != nil {
		config.Log.Warn("the certificate may be from an earlier authority", "err", err)
	}
	manager := &autocert.Manager{
		Prompt: autocert.AcceptTOS, HostPolicy: autocert.HostWhitelist(name),
		Cache: autocert.DirCache(config.Node.CertificatesDir()), Client: &acme.Client{DirectoryURL: config.Node.Web.Directory},
	}
	// Every browser takes ECDSA, so one certificate does for all.
	get := func() (*tls.Certificate, error) {
		return manager.GetCertificate(&tls.ClientHelloInfo{ServerName: name, CipherSuites: []uint16{tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256}})
	}
	var issued atomic.Bool
	web.NextProtos = append(web.NextProtos, acme.ALPNProto)
	web.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		if len(hello.SupportedProtos) == 1 && hello.SupportedProtos[0] == acme.ALPNProto {
			return manager.GetCertificate(hello)
		} else if !issued.Load() {
			return nil, fmt.Errorf("there is no certificate for %s yet", name)
		}
		return get()
	}
	return func(ctx context.Context) {
		go func() { // an order can't be cancelled, and must not hold up the gateway's end
			for ctx.Err() == nil {
				cert, err := get()
				if err == nil {
					issued.Store(true)
					config.Log.Info("browsers are taken", "name", name, "certificate_until", cert.Leaf.NotAfter)
					return
				}
				config.Log.Warn("could not get a certificate, so browsers can't connect", "name", name, "err", err, "next_try_in", askAgainAfter)
				_ = wait.Sleep(ctx, askAgainAfter)
			}
		}()
	}
}
