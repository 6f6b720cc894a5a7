package notify

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/core/fault"
	"baton/internal/lab/kit/treetest"
	"baton/internal/system/progress"
)

// The server checks by the specification's formula, and not with the library that signs.
func TestAWebhookIsSignedAsTheStandardSays(t *testing.T) {
	key := []byte(strings.Repeat("k", leastSecretBytes))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mac := hmac.New(sha256.New, key)
		fmt.Fprintf(mac, "d-signed.%s.", r.Header.Get("Webhook-Timestamp"))
		_, _ = io.Copy(mac, r.Body)
		if r.Header.Get("Webhook-Id") != "d-signed" || r.Header.Get("Webhook-Signature") != "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)) {
			w.WriteHeader(http.StatusUnauthorized)
		}
	}))
	defer server.Close()
	secret := base64.StdEncoding.EncodeToString(key)
	for secret, accepted := range map[string]bool{secret: true, "whsec_" + secret: true, "AAAA" + secret: false, "": false} {
		hook, err := Webhook(server.URL, secret)
		treetest.Must(t, err)
		if err := hook.Tell(t.Context(), Message{ID: "d.signed", Body: []byte("{}\n")}); (err == nil) != accepted {
			t.Errorf("the secret %q gives %v", secret, err)
		}
	}
	for _, bad := range []string{"c2hvcnQ=", secret[4:], "a long sentence that is not in base64 at all"} {
		if _, err := Webhook(server.URL, bad); !fault.Usage.Has(err) || strings.Contains(err.Error(), bad) {
			t.Errorf("the secret %q gives %v", bad, err)
		}
	}
}

func TestAWebhookLeavesAConnectionThatGaveNoAnswer(t *testing.T) {
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	var hung atomic.Pointer[string]
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if hung.CompareAndSwap(nil, &r.RemoteAddr) {
			giveUp()
			<-r.Context().Done()
		} else if *hung.Load() == r.RemoteAddr {
			t.Error("the retry uses the same connection")
		}
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	hook, err := Webhook(server.URL, "")
	treetest.Must(t, err)
	w, _ := hook.(webhook)
	w.transport = server.Client().Transport
	if err = w.Tell(ctx, Message{}); !fault.Later.Has(err) {
		t.Fatalf("no answer gives %v", err)
	}
	for try := 0; err != nil && try < 3; try++ {
		err = w.Tell(t.Context(), Message{})
	}
	treetest.Must(t, err)
}

// An onceRefusing server refuses its first post, and notes when each one came.
type onceRefusing struct {
	code       int
	retryAfter string
	posts      []time.Time
}

func (s *onceRefusing) RoundTrip(*http.Request) (*http.Response, error) {
	if s.posts = append(s.posts, time.Now()); len(s.posts) > 1 {
		return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
	}
	return &http.Response{StatusCode: s.code, Header: http.Header{"Retry-After": {s.retryAfter}}, Body: http.NoBody}, nil
}

func TestAWebhookRestsAsItsServerAsks(t *testing.T) {
	for _, c := range []struct {
		server onceRefusing
		want   time.Duration
	}{
		{onceRefusing{code: 429, retryAfter: "120"}, 2 * time.Minute},
		{onceRefusing{code: 503, retryAfter: "Sat, 01 Jan 2000 00:10:00 GMT"}, 10 * time.Minute}, // fake time starts at that midnight
		{onceRefusing{code: 503, retryAfter: "Fri, 31 Dec 1999 00:00:00 GMT"}, firstPause},
		{onceRefusing{code: 429, retryAfter: "99999999999999999999"}, repeatAfter},
		{onceRefusing{code: 429, retryAfter: "-5"}, firstPause},
		{onceRefusing{code: 429}, firstPause},
		{onceRefusing{code: 410}, repeatAfter},
	} {
		synctest.Test(t, func(t *testing.T) {
			hook, err := Webhook("http://hook.invalid", "")
			treetest.Must(t, err)
			w, _ := hook.(webhook)
			w.transport = &c.server
			o, err := openIn(t, t.TempDir(), progress.New(func(string) {}), nil, w)
			treetest.Must(t, err)
			o.Post(Message{ID: "a"})
			time.Sleep(3 * repeatAfter)
			o.Close()
			if posts := c.server.posts; len(posts) != 2 || posts[1].Sub(posts[0]) != c.want || (o.Failure() != nil) != (c.server.code == http.StatusGone) {
				t.Errorf("%+v, with the failure %v; want a pause of %s", c.server, o.Failure(), c.want)
			}
		})
	}
}
