package web

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"strings"
	"sync"
)

// policy lets the page load only its own files, and never turn text into markup.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

var errSignedOut = errors.New("this browser is not signed in")

// A secret is kept as its hash, so the duration of a lookup reveals nothing about it.
type secret [sha256.Size]byte

func hashed(text string) secret { return sha256.Sum256([]byte(text)) }

// A gate admits the browsers that were given a login URL.
//
// The URL's key works once, and is exchanged for a session. A terminal that opens the URL puts it in the process
// list, so the key is accepted from no other user. Where the system can't tell users apart, a second use of a key
// ends that key's session, since one of the two was not the owner. No cookie is set, because a browser sends
// cookies to every port of a host.
type gate struct {
	host     string
	announce func(url string)

	mu       sync.Mutex
	key      secret
	spent    map[secret]secret // the session for which each used key was exchanged
	sessions map[secret]bool
}

func newGate(host string, announce func(string)) *gate {
	g := &gate{host: host, announce: announce, spent: map[secret]secret{}, sessions: map[secret]bool{}}
	g.renew()
	return g
}

func (g *gate) renew() {
	key := rand.Text()
	g.key = hashed(key)
	g.announce("http://" + g.host + "/#key=" + key)
}

type signIn struct {
	Key string `json:"key"`
}

type session struct {
	Token string `json:"token"`
}

func (g *gate) signIn(_ context.Context, given signIn) (session, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	key := hashed(given.Key)
	if key != g.key {
		delete(g.sessions, g.spent[key])
		return session{}, errSignedOut
	}
	token := rand.Text()
	g.spent[key], g.sessions[hashed(token)] = hashed(token), true
	g.renew()
	return session{token}, nil
}

// ownerOnly refuses requests from other users of this computer.
func (g *gate) ownerOnly(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller, err := netip.ParseAddrPort(r.RemoteAddr)
		if err != nil || !fromOwner(caller, netip.MustParseAddrPort(g.host)) {
			refuse(w, fmt.Errorf("%w: it runs as another user than `baton ui`", errSignedOut))
			return
		}
		next.ServeHTTP(w, r)
	})
}

// signedIn passes on the requests that bear a session's token.
func (g *gate) signedIn(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		g.mu.Lock()
		known := g.sessions[hashed(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "))]
		g.mu.Unlock()
		if !known {
			refuse(w, errSignedOut)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// guard refuses a request that is addressed to another host name, as after DNS rebinding, or that comes from a page
// of another origin.
func (g *gate) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Content-Security-Policy", policy)
		header.Set("Cross-Origin-Opener-Policy", "same-origin")
		header.Set("Cross-Origin-Resource-Policy", "same-origin")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "same-origin")
		header.Set("Cache-Control", "no-store")
		origin, site := r.Header.Get("Origin"), r.Header.Get("Sec-Fetch-Site")
		foreign := origin != "" && origin != "http://"+g.host || site != "" && site != "same-origin" && r.URL.Path != "/"
		if r.Host != g.host || foreign {
			http.Error(w, "Open the link that `baton ui` printed.", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}
