package relay

import (
	"io"
	"net/http"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/share"
)

const (
	// Each connection may hold a small message. Larger ones share messageBytes.
	smallMessageBytes = 16 << 10
	messageBytes      = 12 << 20
	// A large message is cut off when a step of it takes longer than this.
	messageStepTimeout = 5 * time.Second
	messageTimeout     = time.Minute
)

// boundMessages bounds the memory of large messages. Relays on the roster have a
// budget of their own, so that no stranger can keep repair's messages out.
func (r *relay) boundMessages(next http.Handler) http.Handler {
	relays, others := newGate(messageBytes), newGate(messageBytes)
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		// net/http reads what is left of a body, and must not wait for it for ever.
		if req.ContentLength != 0 {
			_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(messageTimeout / 2))
		}
		if req.Method == http.MethodPost && req.ContentLength > smallMessageBytes {
			body := &meteredBody{
				ReadCloser: req.Body, control: http.NewResponseController(w), request: req,
				gate: others, from: share.Address(transport.Source(req)), deadline: time.Now().Add(messageTimeout),
			}
			if caller, listed := r.follower.Roster().Get(transport.Caller(req)); listed {
				body.gate, body.from = relays, share.Volunteer(caller.Volunteer)
			}
			defer body.leave()
			req = req.WithContext(req.Context()) // net/http looks at the body of its own copy
			req.Body = body
		}
		next.ServeHTTP(w, req)
	})
}

// A meteredBody takes its share of a gate as its bytes arrive, not by the length that the caller claims.
type meteredBody struct {
	io.ReadCloser
	control  *http.ResponseController
	request  *http.Request
	gate     *gate
	from     share.Account
	deadline time.Time
	credit   int
	held     []func()
}

func (b *meteredBody) Read(p []byte) (int, error) {
	if b.credit == 0 {
		leave, err := b.gate.enter(b.request.Context(), b.from, smallMessageBytes)
		if err != nil {
			return 0, err
		}
		b.held, b.credit = append(b.held, leave), smallMessageBytes
		_ = b.control.SetReadDeadline(time.Now().Add(min(messageStepTimeout, time.Until(b.deadline))))
	}
	n, err := b.ReadCloser.Read(p[:min(len(p), b.credit)])
	b.credit -= n
	return n, err
}

func (b *meteredBody) leave() {
	for _, leave := range b.held {
		leave()
	}
}
