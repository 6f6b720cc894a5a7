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

	"baton/internal/core/fault"
	"baton/internal/lab/kit/treetest"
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
