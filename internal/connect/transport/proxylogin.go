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
// at once. A password may lapse at any time, so only a few of them try it, and the others wait
// for the first acceptance. After a refusal, one tries at a time, at growing pauses. See journal/proxies.md.
const (
	// These give seven tries in the first half hour, and two an hour after that.
	firstLoginPause, longestLoginPause, loginPauseGrowth = 5 * time.Second, 30 * time.Minute, 3
	// A first try may be for a node that is down, so after trialHeadStart the next goes beside it.
	maxTrials, trialHeadStart = 3, time.Second
	// A proxy refuses sooner than it gives up on a node, so a password that has worked waits no longer for a trial.
	trialPatience = 2 * time.Second
)

// A login is what this process knows of one account at one proxy.
type login struct {
	proxy *url.URL

	mu        sync.Mutex
	accepted  int   // how often
	refusal   error // the last, unless the login has been accepted since
	refusedAt time.Time
	pause     time.Duration
	trials    int // tries under way while the password is in doubt
	lastTrial time.Time
	changed   chan struct{} // closed when a trial ends, and at each acceptance
}

var logins sync.Map // by user, password and address

func loginAt(proxy *url.URL) *login {
	found, _ := logins.LoadOrStore(proxy.User.String()+"@"+proxy.Host, &login{proxy: proxy, changed: make(chan struct{})})
	return found.(*login)
}

// await returns once the password may be sent, or fails with a refusal that still stands.
// The caller calls done when it has noted the proxy's answer, or given up.
func (l *login) await(ctx context.Context) (done func(), _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for began, before := time.Now(), l.accepted; ; {
		works, patience := l.accepted > 0 && l.refusal == nil, trialPatience-time.Since(began)
		var late <-chan time.Time
		switch headStart := trialHeadStart - time.Since(l.lastTrial); {
		case l.proxy.User == nil || works && (l.accepted > before || patience <= 0):
			return func() {}, nil
		case l.refusal != nil && (l.trials > 0 || time.Since(l.refusedAt) < l.pause):
			return nil, l.refusal
		case l.trials == 0 || l.trials < maxTrials && (works || headStart <= 0):
			l.trials, l.lastTrial = l.trials+1, time.Now()
			return l.endTrial, nil
		case works:
			late = time.After(patience)
		case l.trials < maxTrials:
			late = time.After(headStart)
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
}

func (l *login) endTrial() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.trials--
	l.wake()
}

// wake has those who wait look again. The caller holds l.mu.
func (l *login) wake() {
	close(l.changed)
	l.changed = make(chan struct{})
}

// note takes the proxy's answer to a request that was made at a given time. It fails if that refuses the login.
func (l *login) note(asked time.Time, answer *http.Response) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	news := !asked.Before(l.refusedAt) // or else it was under way beside the one that was refused
	if answer.StatusCode != http.StatusProxyAuthRequired {
		if news && answer.StatusCode/100 == 2 {
			l.accepted, l.refusal, l.pause = l.accepted+1, nil, 0
			l.wake()
		}
		return nil
	}
	refusal := l.explain(answer.Header)
	if news {
		l.refusal, l.refusedAt = refusal, time.Now()
		l.pause = min(max(loginPauseGrowth*l.pause, firstLoginPause), longestLoginPause)
	}
	return refusal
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
	if l.accepted > 0 {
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

func newWeb() web {
	pool := http.DefaultTransport.(*http.Transport).Clone()
	pool.Proxy = webProxy
	pool.OnProxyConnectResponse = func(_ context.Context, proxy *url.URL, _ *http.Request, answer *http.Response) error {
		return loginAt(proxy).note(time.Now(), answer)
	}
	return web{pool}
}

func (w web) RoundTrip(req *http.Request) (*http.Response, error) {
	proxy, err := w.Proxy(req)
	if proxy == nil || err != nil {
		return w.Transport.RoundTrip(req)
	}
	login := loginAt(proxy)
	done, err := login.await(req.Context())
	if err != nil {
		return nil, err
	}
	defer done()
	asked := time.Now()
	resp, err := w.Transport.RoundTrip(req)
	if err == nil && req.URL.Scheme == "http" { // which goes through no tunnel
		if err := login.note(asked, resp); err != nil {
			_ = resp.Body.Close()
			return nil, err
		}
	}
	return resp, err
}
