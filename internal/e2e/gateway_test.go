package e2e

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/rig/history"
)

// gateway returns the address of a proxy that reaches no node. It hands each caller to play, after its CONNECT.
func gateway(t *testing.T, play func(net.Conn)) string {
	listener := ct.Must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				if _, err := http.ReadRequest(bufio.NewReader(conn)); err == nil {
					play(conn)
					_, _ = io.Copy(io.Discard, conn)
				}
			}()
		}
	}()
	return listener.Addr().String()
}

func TestEachStepOnTheWayToANodeIsNamedWhenItFails(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 1, Records: 4})
	file, _ := ct.Package(t, 0, 100, 1)
	link := ct.Must(cluster.Last[history.Result](c.User("alice").JSON(t.Context(), "send", file, "--to-link", "North", "--copies", "1")))(t).Links[0].Link
	site := httptest.NewTLSServer(nil) // for its certificate
	site.Close()
	says := func(text string) func(net.Conn) { return func(conn net.Conn) { _, _ = io.WriteString(conn, text) } }
	const tunnel = "HTTP/1.1 200 OK\r\n\r\n"
	for name, way := range map[string]struct{ proxy, cause, hint string }{
		"no proxy":  {ct.ClosedPort(t), "can't be reached", "that the proxy runs"},
		"no tunnel": {gateway(t, says("HTTP/1.1 403 Forbidden\r\n\r\n")), "refuses connections that baton needs (HTTP 403)", "allow CONNECT"},
		"inspection": {gateway(t, func(conn net.Conn) {
			says(tunnel)(conn)
			_ = tls.Server(conn, site.TLS).HandshakeContext(t.Context())
		}), "its certificate is no baton node's", "filter that inspects TLS"},
		"a sign-in page": {gateway(t, func(conn net.Conn) {
			says(tunnel)(conn)
			_, _ = conn.Read(make([]byte, 1))
			says("HTTP/1.1 302 Found\r\n\r\n")(conn)
		}), "speaks no TLS", "sign-in page"},
		"a stalled handshake": {gateway(t, says(tunnel)), "its TLS handshake fails", "stop TLS that it can't inspect"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			alice := *c.User("alice")
			alice.Env = []string{"HTTPS_PROXY=" + way.proxy, "NO_PROXY=", "no_proxy="}
			doctor := alice.Start(t.Context(), "doctor")
			if name != "a stalled handshake" { // which a command learns only as its time runs out
				ct.Fails(t, alice.Run(t.Context(), "inbox", "--timeout", "5s"), 75, way.cause, way.hint)
				stranger := cluster.User{Binary: c.Binary, Home: t.TempDir(), Env: alice.Env}
				ct.Fails(t, stranger.Run(t.Context(), "receive", link, "--out", t.TempDir(), "--timeout", "8s"), 75, way.cause, way.hint)
			}
			if said := doctor.Wait().Stdout; !strings.Contains(said, way.cause) || !strings.Contains(said, way.hint) || strings.Contains(said, "firewall") {
				t.Errorf("doctor says:\n%s", said)
			}
		})
	}
}
