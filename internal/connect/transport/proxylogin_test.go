package transport

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func newLogin(user *url.Userinfo) *login {
	return &login{proxy: &url.URL{Host: "proxy:3128", User: user}, changed: make(chan struct{})}
}

// ask logs in once, at a proxy that takes so long to answer with a status.
func ask(ctx context.Context, l *login, takes time.Duration, status func() int) error {
	done, err := l.await(ctx)
	if err != nil {
		return err
	}
	defer done()
	asked := time.Now()
	time.Sleep(takes)
	return l.note(asked, &http.Response{StatusCode: status()})
}

func TestARefusedPasswordIsTriedTooSeldomToLockAnAccount(t *testing.T) {
	for _, takes := range []time.Duration{time.Millisecond, 4 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			l, end := newLogin(url.UserPassword("ann", "old")), time.Now().Add(30*time.Minute)
			var failed atomic.Int64
			var callers sync.WaitGroup
			for range 50 {
				callers.Go(func() {
					for ; time.Now().Before(end); time.Sleep(time.Second) {
						err := ask(t.Context(), l, takes, func() int { failed.Add(1); return http.StatusProxyAuthRequired })
						if !errors.Is(err, ErrProxyRefused) {
							t.Errorf("got %v", err)
							return
						}
					}
				})
			}
			if callers.Wait(); failed.Load() < 2 || failed.Load() > 9 {
				t.Errorf("%d logins failed in half an hour, at %s each", failed.Load(), takes)
			}
		})
	}
}

func TestALoginThatHasWorkedIsRefusedOnlyInPassing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLogin(url.UserPassword("ann", "right"))
		answer := func(status int) error { return ask(t.Context(), l, time.Millisecond, func() int { return status }) }
		for range 3 { // each outage starts with the shortest pause
			if err := answer(http.StatusOK); err != nil {
				t.Fatal(err)
			}
			if err := answer(http.StatusProxyAuthRequired); err == nil || errors.Is(err, ErrProxyRefused) {
				t.Fatalf("the refusal is %v", err)
			}
			if answer(http.StatusOK) == nil {
				t.Fatal("the password was sent again at once")
			}
			time.Sleep(firstLoginPause)
		}
	})
}

func TestANodeThatIsDownDoesNotHoldUpTheFirstLogin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, began := newLogin(url.UserPassword("ann", "right")), time.Now()
		var slow sync.WaitGroup
		defer slow.Wait()
		slow.Go(func() { _ = ask(t.Context(), l, dialTimeout, func() int { return http.StatusGatewayTimeout }) })
		synctest.Wait()
		if err := ask(t.Context(), l, 0, func() int { return http.StatusOK }); err != nil || time.Since(began) > trialHeadStart {
			t.Errorf("after %s: %v", time.Since(began), err)
		}
	})
}

func TestARefusedLoginSaysWhatTheProxyWants(t *testing.T) {
	ann := url.UserPassword("ann", "hunter2")
	for _, c := range []struct {
		user   *url.Userinfo
		offers []string
		want   string
	}{
		{ann, []string{"Negotiate", "ntlm"}, "only NTLM or Negotiate logins"},
		{nil, []string{`Digest realm="Basic office", qop="auth"`}, "only Digest logins"},
		{ann, []string{`NTLM, BASIC realm="office"`}, "rejects the user name or password"},
		{ann, nil, "rejects the user name or password"},
		{nil, []string{`Basic realm="office"`}, "asks for a user name and a password"},
	} {
		err := newLogin(c.user).explain(http.Header{"Proxy-Authenticate": c.offers})
		if !strings.Contains(err.Error(), c.want) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%q: %v", c.offers, err)
		}
	}
}

func TestWebRequestsSpareARefusedPasswordToo(t *testing.T) {
	for _, address := range []string{"http://127.0.0.1:1/hook", "https://127.0.0.1:1/hook"} {
		var failed atomic.Int64
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			failed.Add(1)
			w.WriteHeader(http.StatusProxyAuthRequired)
		}))
		t.Cleanup(proxy.Close)
		web := newWeb()
		web.Proxy = http.ProxyURL(&url.URL{Scheme: "http", Host: proxy.Listener.Addr().String(), User: url.UserPassword("ann", "old")})
		for range 20 {
			req, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, address, nil)
			if _, err := web.RoundTrip(req); !errors.Is(err, ErrProxyRefused) { //nolint:bodyclose // there is none
				t.Fatalf("%s: %v", address, err)
			}
		}
		if failed.Load() > 2 {
			t.Errorf("%s: %d logins failed", address, failed.Load())
		}
	}
}

// rush has 60 connections opened at once with a password that has worked. It returns how long the last one took.
func rush(t *testing.T, answer func(node int) (takes time.Duration, status int)) (failed int64, took time.Duration) {
	l := newLogin(url.UserPassword("ann", "right"))
	_ = ask(t.Context(), l, 0, func() int { return http.StatusOK })
	began := time.Now()
	var refusals atomic.Int64
	var callers sync.WaitGroup
	for node := range 60 {
		takes, status := answer(node)
		callers.Go(func() {
			_ = ask(t.Context(), l, takes, func() int {
				if status == http.StatusProxyAuthRequired {
					refusals.Add(1)
				}
				return status
			})
			if node == 59 {
				took = time.Since(began)
			}
		})
		synctest.Wait()
	}
	callers.Wait()
	return refusals.Load(), took
}

func TestARushOfConnectionsSparesAPasswordThatHasLapsed(t *testing.T) {
	for _, takes := range []time.Duration{time.Millisecond, 1500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			failed, _ := rush(t, func(int) (time.Duration, int) { return takes, http.StatusProxyAuthRequired })
			if failed < 1 || failed > maxTrials {
				t.Errorf("%d logins failed, at %s each", failed, takes)
			}
		})
	}
}

func TestARushOfConnectionsWaitsForOneAnswerAtMost(t *testing.T) {
	const takes = time.Second
	for down, want := range map[int]time.Duration{0: 2 * takes, 2: 2 * takes, 59: 3 * takes} {
		synctest.Test(t, func(t *testing.T) {
			_, took := rush(t, func(node int) (time.Duration, int) {
				if node < down {
					return dialTimeout, http.StatusGatewayTimeout
				}
				return takes, http.StatusOK
			})
			if took > want {
				t.Errorf("with %d nodes down a connection took %s, want at most %s", down, took, want)
			}
		})
	}
}
