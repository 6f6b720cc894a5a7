package doors

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/letsencrypt/pebble/v2/ca"
	"github.com/letsencrypt/pebble/v2/db"
	"github.com/letsencrypt/pebble/v2/va"
	"github.com/letsencrypt/pebble/v2/wfe"
	"github.com/miekg/dns"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

const ownPage = "https://files.example.com/"

// A gateway is one that a test has set up with the operator's commands.
type gateway struct {
	addr, dir, card string
	owner           *cluster.User
	process         *cluster.Process
}

// newGateway makes the folder of a gateway at the address of one of c's, which it stops.
func newGateway(t *testing.T, c *cluster.Cluster, inPlaceOf *cluster.Node, flags ...string) *gateway {
	t.Helper()
	ct.Check(t, inPlaceOf.Kill())
	g := &gateway{addr: inPlaceOf.Addr, dir: filepath.Join(t.TempDir(), "gateway"), owner: c.Operator()}
	args := []string{"gateway", "init", "--dir", g.dir, "--network", c.NetworkFile, "--addr", g.addr, "--listen", g.addr, "--limit", "950Mbit"}
	g.card = strings.TrimSpace(succeed(t, g.owner, append(args, flags...)...).Stdout)
	return g
}

func (g *gateway) start(t *testing.T) {
	t.Helper()
	process := g.owner.Start(t.Context(), "gateway", "run", "--dir", g.dir)
	t.Cleanup(func() { process.Kill() })
	g.process = process
	ct.Eventually(t, time.Minute, func() error {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", g.addr)
		if err == nil {
			err = conn.Close()
		}
		return err
	})
}

func writePEM(t *testing.T, blocks ...*pem.Block) string {
	t.Helper()
	var data []byte
	for _, block := range blocks {
		data = append(data, pem.EncodeToMemory(block)...)
	}
	file := filepath.Join(t.TempDir(), "cert.pem")
	ct.Check(t, os.WriteFile(file, data, 0o600))
	return file
}

// trusting returns the setting with which a program trusts only cert.
func trusting(t *testing.T, cert *x509.Certificate) string {
	t.Helper()
	return "SSL_CERT_FILE=" + writePEM(t, &pem.Block{Type: "CERTIFICATE", Bytes: cert.Raw})
}

func selfSigned(t *testing.T) (cert *x509.Certificate, file string) {
	return selfSignedFor(t, time.Hour)
}

func selfSignedFor(t *testing.T, life time.Duration) (cert *x509.Certificate, file string) {
	t.Helper()
	key := ct.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))(t)
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(life)}
	der := ct.Must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))(t)
	return ct.Must(x509.ParseCertificate(der))(t),
		writePEM(t, &pem.Block{Type: "CERTIFICATE", Bytes: der}, &pem.Block{Type: "PRIVATE KEY", Bytes: ct.Must(x509.MarshalPKCS8PrivateKey(key))(t)})
}

// get asks the gateway at addr for a page as a browser would, and returns the answer's status.
func get(t *testing.T, addr, name string, root *x509.Certificate) (int, error) {
	t.Helper()
	roots := x509.NewCertPool()
	roots.AddCert(root)
	config := &tls.Config{RootCAs: roots, ServerName: name, ClientSessionCache: tls.NewLRUClientSessionCache(1)} // every browser asks for a session ticket
	client := &http.Client{Transport: &http.Transport{ForceAttemptHTTP2: true, TLSClientConfig: config}}
	reply, err := client.Do(ct.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+addr+"/", nil))(t))
	if err != nil {
		return 0, err
	}
	return reply.StatusCode, reply.Body.Close()
}

func TestOnePortServesProgramsAndBrowsers(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 4, Gateways: []string{":0"}})
	alice, operator := c.User("alice"), c.Operator()
	path, manifest := ct.Package(t, 5, 3e6, 1)
	sending := []string{"send", path, "--to-link", "North", "--browser"}
	ct.Fails(t, alice.Run(t.Context(), sending...), 2, "none of this network's gateways takes browsers")

	cert, file := selfSigned(t)
	g := newGateway(t, c, c.Gateways()[0], "--web-cert", file)
	ct.Fails(t, operator.Run(t.Context(), "gateway", "set", "--dir", g.dir, "--web-cert", c.NetworkFile), 5, "read the certificate")
	g.start(t)
	adding := []string{"network", "gateways", "--dir", c.Dir, "--add", g.card, "--web", "wss://" + g.addr}
	says(t, "the list, for someone who does not trust the certificate,", succeed(t, operator, adding...).Stdout, "browsers can't reach it")
	operator.Env = []string{trusting(t, cert)}
	says(t, "the list", succeed(t, operator, adding...).Stdout, g.addr+" and wss://"+g.addr+": up")
	ct.Check(t, ct.Want("the answer to a request for a page", ct.Must(get(t, g.addr, "", cert))(t), http.StatusNotFound))

	ct.Fails(t, alice.Run(t.Context(), sending...), 2, "has named no page", "--browser-page")
	succeed(t, operator, "network", "page", "--dir", c.Dir, "--address", ownPage)
	link := issue(t, alice, sending...).link(t, "North")
	says(t, "the link", link.Secret, ownPage+"#"+g.addr+",baton-link-2.")
	ct.Receive(t, browser(t, trusting(t, cert)), link.Secret, manifest)

	says(t, "the list", succeed(t, operator, "network", "gateways", "--dir", c.Dir, "--remove", g.addr).Stdout, "no gateways")
	ct.Fails(t, alice.Run(t.Context(), append(sending, "--again")...), 2, "none of this network's gateways takes browsers")
}

func TestNoGatewayIsThePagesHost(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 4, Gateways: []string{":0"}})
	operator := c.Operator()
	succeed(t, operator, "network", "page", "--dir", c.Dir, "--address", ownPage)
	ct.Fails(t, operator.Run(t.Context(), "network", "gateways", "--dir", c.Dir, "--add", c.Gateways()[0].Card(), "--web", "wss://files.example.com:8443"), 2, "both a gateway and the page's host")
}

// behindProxy returns a network whose only gateway for browsers is in Europe behind a reverse proxy, and the setting
// with which a browser trusts that proxy.
func behindProxy(t *testing.T, options cluster.Options) (_ *cluster.Cluster, _ *gateway, trust string) {
	t.Helper()
	options.Gateways = []string{":0", ":0"}
	c := ct.Start(t, options)
	inner := c.Gateways()[1]
	ct.Check(t, inner.Kill())
	g := newGateway(t, c, c.Gateways()[0], "--web-proxied", inner.Addr)
	g.start(t)
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: inner.Addr})
	forward.ErrorLog = log.New(io.Discard, "", 0)
	proxy := httptest.NewTLSServer(forward)
	t.Cleanup(proxy.Close)
	operator := c.Operator()
	trust = trusting(t, proxy.Certificate())
	operator.Env = []string{trust}
	web := strings.Replace(proxy.URL, "https", "wss", 1) + "/baton/"
	says(t, "the list", succeed(t, operator, "network", "gateways", "--dir", c.Dir, "--remove", inner.Addr, "--add", g.card, "--web", web, "--web-only", "--region", "europe").Stdout,
		" at "+web+" in europe: up")
	return c, g, trust
}

// authority runs Let's Encrypt's test server, for which every name leads to this computer.
func authority(t *testing.T, port uint16) (directory *httptest.Server, root *x509.Certificate) {
	t.Helper()
	names := &dns.Server{Listener: ct.Must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))(t), Handler: dns.HandlerFunc(func(w dns.ResponseWriter, query *dns.Msg) {
		reply := new(dns.Msg).SetReply(query)
		if asked := query.Question[0]; asked.Qtype == dns.TypeA {
			reply.Answer = []dns.RR{&dns.A{Hdr: dns.RR_Header{Name: asked.Name, Rrtype: dns.TypeA, Class: dns.ClassINET}, A: net.IPv4(127, 0, 0, 1)}}
		}
		_ = w.WriteMsg(reply)
	})}
	go func() { _ = names.ActivateAndServe() }()
	t.Cleanup(func() { _ = names.Shutdown() })
	quiet, store := log.New(io.Discard, "", 0), db.NewMemoryStore()
	issuer := ca.New(quiet, store, "", "ecdsa", 0, 1, map[string]ca.Profile{"default": {}})
	front := wfe.New(quiet, store, va.New(quiet, 0, int(port), false, names.Listener.Addr().String(), store), issuer, nil, false, false, 1, 1)
	directory = httptest.NewTLSServer(front.Handler())
	t.Cleanup(directory.Close)
	return directory, issuer.GetRootCert(0).Cert
}

func TestAGatewayGetsItsCertificateByACME(t *testing.T) {
	const name = "gateway.baton.test"
	t.Setenv("PEBBLE_VA_NOSLEEP", "1")
	t.Setenv("PEBBLE_WFE_NONCEREJECT", "0")
	c := ct.Start(t, cluster.Options{Relays: 1, Records: 1, Gateways: []string{":0"}})
	directory, root := authority(t, netip.MustParseAddrPort(c.Gateways()[0].Addr).Port())
	g := newGateway(t, c, c.Gateways()[0], "--web-acme", name, "--web-acme-directory", directory.URL+"/dir")
	g.owner.Env = []string{trusting(t, directory.Certificate())}
	serves := func() error {
		_, err := get(t, g.addr, name, root)
		if err != nil && strings.Contains(g.process.Stderr(), "could not get a certificate") {
			t.Fatal(g.process.Stderr())
		}
		return err
	}
	g.start(t)
	ct.Eventually(t, 2*time.Minute, serves)

	g.process.Kill()
	directory.Close() // so only a certificate that was kept can do
	g.start(t)
	ct.Eventually(t, 2*time.Minute, serves)
}

func TestAGatewayDropsATrialAuthoritysCertificate(t *testing.T) {
	const name = "gateway.baton.test"
	t.Setenv("PEBBLE_VA_NOSLEEP", "1")
	t.Setenv("PEBBLE_WFE_NONCEREJECT", "0")
	c := ct.Start(t, cluster.Options{Relays: 1, Records: 1, Gateways: []string{":0"}})
	g := newGateway(t, c, c.Gateways()[0])
	for range 2 {
		directory, root := authority(t, netip.MustParseAddrPort(g.addr).Port())
		g.owner.Env = []string{trusting(t, directory.Certificate())}
		succeed(t, g.owner, "gateway", "set", "--dir", g.dir, "--web-acme", name, "--web-acme-directory", directory.URL+"/dir")
		g.start(t)
		ct.Eventually(t, 2*time.Minute, func() error { _, err := get(t, g.addr, name, root); return err })
		if said := g.owner.Run(t.Context(), "doctor", "--dir", g.dir).Stdout; strings.Contains(said, "certificate") {
			t.Error(said)
		}
		g.process.Kill()
	}
}

func TestDoctorFailsAGatewayThatNoBrowserCanUse(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 1, Records: 1, Gateways: []string{":0"}})
	_, expired := selfSignedFor(t, -time.Hour)
	g := newGateway(t, c, c.Gateways()[0], "--web-cert", expired)
	g.start(t)
	succeed(t, g.owner, "network", "gateways", "--dir", c.Dir, "--add", g.card, "--web", "wss://"+g.addr, "--web-only")
	ct.Eventually(t, time.Minute, func() error {
		ran := g.owner.Run(t.Context(), "doctor", "--dir", g.dir)
		return ct.Want("whether it names both faults in "+ran.Stdout, ran.Code == 1 && strings.Contains(ran.Stdout, "certificate for browsers has expired") && strings.Contains(ran.Stdout, "as a browser would"), true)
	})
}
