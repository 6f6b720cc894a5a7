package notify

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"baton/internal/connect/transport"
	"baton/internal/core/fault"
)

// A webhook's time to answer starts at firstTimeout, and doubles whenever that was too short.
const firstTimeout, mostDoublings = 30 * time.Second, 6

// leastSecretBytes is the least that the Standard Webhooks specification allows.
const leastSecretBytes = 24

type webhook struct {
	url       *url.URL
	transport http.RoundTripper // not an http.Client, whose errors would quote the address or a redirect's target
	timeouts  *atomic.Int64
	signer    *standardwebhooks.Webhook // or nil
}

// Webhook returns a hook that posts each message's body to address, and follows
// no redirect. Its errors show only the host, since the rest is often a secret.
// With a secret, it signs each post as the Standard Webhooks specification says.
func Webhook(address, secret string) (Hook, error) {
	parsed, err := url.Parse(address)
	if err != nil || parsed.Hostname() == "" || parsed.Scheme != "https" && parsed.Scheme != "http" {
		return nil, fault.Usage.Errorf("a webhook's address starts with https:// or http:// and a host")
	}
	hook := webhook{url: parsed, transport: transport.Web, timeouts: new(atomic.Int64)}
	if secret == "" {
		return hook, nil
	}
	hook.signer, err = standardwebhooks.NewWebhook(secret)
	if key := strings.TrimRight(strings.TrimPrefix(secret, "whsec_"), "="); err != nil || base64.RawStdEncoding.DecodedLen(len(key)) < leastSecretBytes {
		return nil, fault.WithHint(fault.Usage.Errorf("a webhook's secret is at least %d bytes in base64, with or without whsec_ before them", leastSecretBytes),
			"`openssl rand -base64 32` makes one")
	}
	return hook, nil
}

// sign dates each try anew, since receivers refuse old signatures. Dots separate the signed fields, so the id may have none.
func (w webhook) sign(header http.Header, m Message) error {
	if w.signer == nil {
		return nil
	}
	id, now := strings.ReplaceAll(m.ID, ".", "-"), time.Now()
	signature, err := w.signer.Sign(id, now, m.Body)
	header.Set(standardwebhooks.HeaderWebhookID, id)
	header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	header.Set(standardwebhooks.HeaderWebhookSignature, signature)
	return err
}

func (webhook) Kind() string { return "webhook" }

func (w webhook) Tell(ctx context.Context, m Message) error {
	ctx, cancel := context.WithTimeout(ctx, firstTimeout<<min(w.timeouts.Load(), mostDoublings))
	defer cancel()
	var used atomic.Pointer[net.Conn]
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { used.Store(&got.Conn) }})
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.url.String(), bytes.NewReader(m.Body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Idempotency-Key", m.ID)
	if err := w.sign(request.Header, m); err != nil {
		return err
	}
	if user := w.url.User; user != nil {
		password, _ := user.Password()
		request.SetBasicAuth(user.Username(), password)
	}
	response, err := w.transport.RoundTrip(request)
	if err != nil {
		if ctx.Err() != nil {
			w.timeouts.Add(1)
			if conn := used.Load(); conn != nil { // HTTP/2 would use it again, though it may be dead
				_ = (*conn).Close()
			}
		}
		return fault.Later.Errorf("%s: %w", w.url.Host, err)
	}
	defer response.Body.Close()
	err = fmt.Errorf("%s answers %d %s", w.url.Host, response.StatusCode, http.StatusText(response.StatusCode))
	switch code := response.StatusCode; {
	case code/100 == 2:
		return nil
	case code == http.StatusBadRequest || code == http.StatusRequestEntityTooLarge || code == http.StatusUnprocessableEntity:
		return err // the server refuses this event, and may take the next
	case code == http.StatusGone:
		return Retryable(err) // the server wants no more, so the event waits for a person to mend the address
	}
	return fault.Later.Wrap(pauseRequest{err, retryAfter(response.Header)})
}

// retryAfter returns the pause that an answer asks for, as seconds or as a date, up to repeatAfter.
func retryAfter(header http.Header) time.Duration {
	value := header.Get("Retry-After")
	if date, err := http.ParseTime(value); err == nil {
		return min(time.Until(date), repeatAfter)
	}
	seconds, _ := strconv.ParseUint(value, 10, 32) // 0 for nonsense, and the most for too many
	return min(time.Duration(seconds)*time.Second, repeatAfter)
}
