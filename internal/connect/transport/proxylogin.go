package transport

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"baton/internal/core/fault"
)

// LoginForm is in the hint of every error that another login may fix.
const LoginForm = "http://USER:PASSWORD@HOST:PORT"

// Office accounts lock after about ten failed logins, and baton opens dozens of connections
// at once. So only a few requests are under way whose password may yet be refused, and after a
// refusal one at a time, at growing pauses. See journal/proxies.md.
const (
	// These give seven tries in the first half hour, and two an hour after that.
	firstLoginPause, longestLoginPause, loginPauseGrowth = 5 * time.Second, 30 * time.Minute, 3
	// A first try may be for a node that is down, so after trialHeadStart the next goes beside it.
	maxTrials, trialHeadStart = 3, time.Second
	// maxInDoubt takes the place of maxTrials for a password that has worked, since it may lapse at any moment.
	// With more, maxFailures would not leave a try for the end of each pause.
	maxInDoubt = 4
	// maxFailures is never exceeded within longestLoginPause, unless the password is proved right in between.
	maxFailures = 9
)

// A login is what this process knows of one account at one proxy.
type login struct {
	proxy *url.URL

	mu        sync.Mutex
	reached   map[string]bool // the addresses for which it was ever accepted
	refusal   error           // the last
	refusedAt time.Time
	pause     time.Duration // 0 if the login has been accepted since
	failed    []loginTry
	inDoubt   []*loginTry // the tries under way that are newer than any that was accepted, oldest first
	lastTrial time.Time
	changed   chan struct{} // closed when a try ends
}

// A loginTry is one request that carries a login.
type loginTry struct {
	*login
	addr string
	at   time.Time
}

var logins sync.Map // by user, password and address

func loginAt(proxy *url.URL) *login {
	found, _ := logins.LoadOrStore(proxy.User.String()+"@"+proxy.Host, &login{proxy: proxy, reached: map[string]bool{}, changed: make(chan struct{})})
	return found.(*login)
}

// await returns once the password may be sent in a request for addr, or fails with a refusal that still stands.
// The caller ends the try when it has noted the proxy's answer, or given up.
func (l *login) await(ctx context.Context, addr string) (*loginTry, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.proxy.User != nil {
		l.failed = slices.DeleteFunc(l.failed, func(t loginTry) bool { return time.Since(t.at) > longestLoginPause })
		if len(l.failed) >= maxFailures || l.pause > 0 && (len(l.inDoubt) > 0 || time.Since(l.refusedAt) < l.pause) {
			return nil, l.refusal
		}
		var late <-chan time.Time
		if headStart := trialHeadStart - time.Since(l.lastTrial); len(l.reached) == 0 && len(l.inDoubt) > 0 && headStart > 0 {
			late = time.After(headStart)
		} else if len(l.inDoubt) < min(l.mostInDoubt(addr), maxFailures-len(l.failed)) {
			break
		}
		changed := l.changed
		l.mu.Unlock()
		select {
		case <-changed:
		case <-late:
		case <-ctx.Done():
		}
		if l.mu.Lock(); ctx.Err() != nil {
			return nil, fault.WithHint(fmt.Errorf("the proxy %s does not answer: %w", l.proxy.Host, ctx.Err()), proxyHint)
		}
	}
	try := &loginTry{l, addr, time.Now()}
	l.inDoubt, l.lastTrial = append(l.inDoubt, try), try.at
	return try, nil
}

// mostInDoubt returns how many tries may be in doubt with one for addr. So that the tries for nodes that are down
// don't take every place, an address that has never answered gets only one, and the last is kept for an address that
// is likely to answer. The caller holds l.mu.
func (l *login) mostInDoubt(addr string) int {
	switch asked := slices.ContainsFunc(l.inDoubt, func(t *loginTry) bool { return t.addr == addr }); {
	case len(l.reached) == 0:
		return maxTrials
	case asked && !l.reached[addr]:
		return 0
	case asked || !l.reached[addr]:
		return maxInDoubt - 1
	}
	return maxInDoubt
}

func (t *loginTry) end() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.inDoubt = slices.DeleteFunc(t.inDoubt, func(other *loginTry) bool { return other == t })
	close(t.changed)
	t.changed = make(chan struct{})
}

// note takes the proxy's answer. It fails if that refuses the login.
func (t *loginTry) note(answer *http.Response) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	news := !t.at.Before(t.refusedAt) // or else it was under way beside the one that was refused
	if answer.StatusCode != http.StatusProxyAuthRequired {
		if news && answer.StatusCode/100 == 2 {
			t.accept()
		}
		return nil
	}
	t.refusal = t.explain(answer.Header)
	if t.proxy.User != nil {
		t.failed = append(t.failed, loginTry{addr: t.addr, at: time.Now()})
	}
	if news {
		t.refusedAt, t.pause = time.Now(), min(max(loginPauseGrowth*t.pause, firstLoginPause), longestLoginPause)
	}
	return t.refusal
}

// accept notes that the proxy has let t through, and so the tries before it too. A proxy may ask for no login for
// some addresses, so only an address for which the password was refused proves it right. The caller holds t.mu.
func (t *loginTry) accept() {
	t.reached[t.addr], t.pause, t.inDoubt = true, 0, t.inDoubt[slices.Index(t.inDoubt, t)+1:]
	if slices.ContainsFunc(t.failed, func(other loginTry) bool { return other.addr == t.addr }) {
		t.failed = nil
	}
}

// explain returns the error for a refused login. The caller holds l.mu. If the login has worked before, the error is
// temporary, since the office's directory may just be down for a moment.
func (l *login) explain(header http.Header) error {
	what, hint := "rejects the user name or password", "put your current password into HTTPS_PROXY, as "+LoginForm+", and start baton again"
	if kinds := loginKinds(header); len(kinds) > 0 && !slices.Contains(kinds, "Basic") {
		what = "accepts only " + strings.Join(kinds, " or ") + " logins, which baton can't make"
		hint = "ask whoever runs the proxy to allow Basic logins, or to let this computer reach baton's nodes without a login"
	} else if l.proxy.User == nil {
		what, hint = "asks for a user name and a password", "set HTTPS_PROXY to "+LoginForm
	}
	if len(l.reached) > 0 {
		return fault.WithHint(&ProxyError{text: fmt.Sprintf("the proxy %s now %s (HTTP 407)", l.proxy.Host, what)}, hint)
	}
	return fault.WithHint(&ProxyError{fmt.Sprintf("the proxy %s %s (HTTP 407)", l.proxy.Host, what), ErrProxyRefused}, hint)
}

// loginKinds returns the well-known ways of logging in that a proxy offers.
func loginKinds(header http.Header) []string {
	offers := strings.Split(strings.ToLower(strings.Join(header.Values("Proxy-Authenticate"), ",")), ",")
	return slices.DeleteFunc([]string{"Basic", "NTLM", "Negotiate", "Kerberos", "Digest", "Bearer"}, func(kind string) bool {
		return !slices.ContainsFunc(offers, func(offer string) bool {
			return strings.HasPrefix(strings.TrimSpace(offer)+" ", strings.ToLower(kind)+" ")
		})
	})
}

// Web is [http.DefaultTransport] for requests to web servers, with the same care for the proxy's password.
var Web http.RoundTripper = newWeb()

type web struct{ *http.Transport }

type loginTryKey struct{}

func newWeb() web {
	pool := http.DefaultTransport.(*http.Transport).Clone()
	pool.Proxy = webProxy
	pool.OnProxyConnectResponse = func(ctx context.Context, _ *url.URL, _ *http.Request, answer *http.Response) error {
		if try, has := ctx.Value(loginTryKey{}).(*loginTry); has {
			return try.note(answer)
		}
		return nil
	}
	return web{pool}
}

func (w web) RoundTrip(req *http.Request) (*http.Response, error) {
	proxy, err := w.Proxy(req)
	if proxy == nil || err != nil {
		return w.Transport.RoundTrip(req)
	}
	try, err := loginAt(proxy).await(req.Context(), req.URL.Host)
	if err != nil {
		return nil, err
	}
	defer try.end()
	resp, err := w.Transport.RoundTrip(req.WithContext(context.WithValue(req.Context(), loginTryKey{}, try)))
	if err == nil && req.URL.Scheme == "http" { // which goes through no tunnel
		if err := try.note(resp); err != nil {
			_ = resp.Body.Close()
			return nil, err
		}
	}
	return resp, err
}
