package load

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync"

	"baton/internal/lab/rig/client"
	"baton/internal/lab/rig/history"
)

// hooks is the webhook of a run's users. It puts each event in the history.
type hooks struct {
	server *httptest.Server

	mu   sync.Mutex
	told []history.Told
}

func newHooks(log *history.Writer) *hooks {
	h := new(hooks)
	h.server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var event history.Told
		if err := json.NewDecoder(r.Body).Decode(&event); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		if event.Path != "" {
			event.Tree = client.Tree(event.Path)
		}
		log.Add(history.Event{Told: &event})
		h.mu.Lock()
		defer h.mu.Unlock()
		h.told = append(h.told, event)
	}))
	return h
}

// last returns the kind of the latest event.
func (h *hooks) last() string {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.told) == 0 {
		return ""
	}
	return h.told[len(h.told)-1].Kind
}

// follow has d's sender wait for the receipts, with a hook.
func (r *Run) follow(ctx context.Context, d *delivery) {
	c := r.about(d, d.job.from, history.Status, "--wait", "--webhook", r.hooks.server.URL)
	c.Verb = history.Wait
	r.persist(ctx, c)
}
