package page

import (
	"encoding/base64"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// An officeProxy wants a login, and allows one address.
type officeProxy struct {
	login, allowed string
	failedLogins   atomic.Int64
}

func (p *officeProxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if given := r.Header.Get("Proxy-Authorization"); given != "Basic "+base64.StdEncoding.EncodeToString([]byte(p.login)) {
		if given != "" {
			p.failedLogins.Add(1)
		}
		w.WriteHeader(http.StatusProxyAuthRequired)
		return
	} else if r.Host != p.allowed {
		w.WriteHeader(http.StatusForbidden)
		return
	}
	node, err := new(net.Dialer).DialContext(r.Context(), "tcp", p.allowed)
	if err != nil {
		w.WriteHeader(http.StatusBadGateway)
		return
	}
	defer node.Close()
	user, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	_, _ = io.WriteString(user, "HTTP/1.1 200 OK\r\n\r\n")
	go func() { _, _ = io.Copy(user, node); _ = user.Close() }()
	_, _ = io.Copy(node, user)
}

func TestAHouseSignsInToItsProxyOnThePage(t *testing.T) {
	t.Parallel()
	m := mishaps{tab: openBrowser(t), c: ct.Start(t, cluster.Options{Relays: 3, Gateways: []string{":0"}})}
	proxy := &officeProxy{login: `POST\ann:50%25 #1`, allowed: m.c.Gateways()[0].Addr}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	source, _ := ct.Package(t, 3, 1e6, 1)
	sent := ct.Must(cluster.Last[struct{ Links []struct{ Link string } }](m.c.User("alice").JSON(t.Context(), "send", source, "--to-link", "North")))(t)

	house := m.newHouse()
	house.Env = []string{"HTTPS_PROXY=" + server.URL, "NO_PROXY=", "no_proxy="}
	m.open(ct.StartUI(t, house).Link(t))
	signIn := func(password string) {
		m.click("Proxy settings…")
		m.paste("user", `POST\ann`)
		m.paste("password", password)
		m.shoot("proxy")
		m.confirm("Use these")
		m.click("Look")
	}
	m.paste("link", sent.Links[0].Link)
	m.click("Look")
	m.seeIn(".problem", "asks for a user name and a password")
	m.lack("HTTPS_PROXY")
	signIn("yesterday's")
	m.seeIn(".problem", "rejects the user name or password")
	signIn("50%25 #1")
	m.see("You are only looking")
	m.paste("place", t.TempDir())
	m.click("Receive")
	m.see("Your receipt is on record")
	if failed := proxy.failedLogins.Load(); failed > 3 {
		t.Errorf("%d logins failed", failed)
	}
}
