package notify

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/fault"
)

// A webhook's time to answer starts at firstTimeout, and doubles whenever that was too short.
const firstTimeout, mostDoublings = 30 * time.Second, 6

type webhook struct {
	url       *url.URL
	transport http.RoundTripper // a client's errors would quote the address, or where it redirects to
	timeouts  *atomic.Int64
}

// Webhook returns a hook that posts each message's body to address, and follows
// no redirect. Its errors show only the host, since the rest is often a secret.
func Webhook(address string) (Hook, error) {
	parsed, err := url.Parse(address)
	if err != nil || parsed.Hostname() == "" || parsed.Scheme != "https" && parsed.Scheme != "http" {
		return nil, fault.Usage.Errorf("a webhook's address starts with https:// or http:// and a host")
	}
	return webhook{parsed, transport.Web, new(atomic.Int64)}, nil
}

func (webhook) Kind() string { return "webhook" }

func (w webhook) Tell(ctx context.Context, m Message) error {
	ctx, cancel := context.WithTimeout(ctx, firstTimeout<<min(w.timeouts.Load(), mostDoublings))
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.url.String(), bytes.NewReader(m.Body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Idempotency-Key", m.ID)
	if user := w.url.User; user != nil {
		password, _ := user.Password()
		request.SetBasicAuth(user.Username(), password)
	}
	response, err := w.transport.RoundTrip(request)
	if err != nil {
		if ctx.Err() != nil {
			w.timeouts.Add(1)
		}
		return fault.Later.Errorf("%s: %w", w.url.Host, err)
	}
	defer response.Body.Close()
	err = fmt.Errorf("%s answers %d %s", w.url.Host, response.StatusCode, http.StatusText(response.StatusCode))
	switch code := response.StatusCode; {
	case code/100 == 2:
		return nil
	case code == http.StatusBadRequest || code == http.StatusRequestEntityTooLarge || code == http.StatusUnprocessableEntity:
		return err // it refuses this event, and may take the next
	}
	return fault.Later.Wrap(err)
}
