package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"baton/internal/lab/cluster"
)

// Pages runs `baton ui` for each user who needs it, and calls it as the page does.
type Pages struct {
	Dir string // for their output

	mu    sync.Mutex
	pages map[*cluster.User]*page
}

// A page is a browser that has signed in, unless its token is empty.
type page struct {
	process     *cluster.Process
	signIn      sync.Once
	base, token string
}

// exitCodes has the command line's code for each of the API's statuses.
var exitCodes = map[int]int{
	http.StatusBadRequest: 2, http.StatusNotFound: 3, http.StatusBadGateway: 4, http.StatusConflict: 5, http.StatusServiceUnavailable: tryLater,
}

func (ps *Pages) of(ctx context.Context, user *cluster.User) *page {
	ctx = context.WithoutCancel(ctx)
	links := filepath.Join(ps.Dir, filepath.Base(user.Home)+".ui")
	ps.mu.Lock()
	p := ps.pages[user]
	if p == nil {
		redirected := *user
		redirected.Prefix = []string{"sh", "-c", `exec "$@" > "$0"`, links}
		p = &page{process: redirected.Start(ctx, "ui")}
		if ps.pages == nil {
			ps.pages = map[*cluster.User]*page{}
		}
		ps.pages[user] = p
	}
	ps.mu.Unlock()
	p.signIn.Do(func() {
		var key string
		p.base, key, _ = strings.Cut(p.firstLine(links), "/#key=")
		var session struct{ Token string }
		_ = json.Unmarshal([]byte(p.call(ctx, "session", map[string]string{"key": key}).Stdout), &session) // each later call reports a failure
		p.token = session.Token
	})
	return p
}

// firstLine returns "" if the program has ended with none.
func (p *page) firstLine(file string) string {
	for {
		text, _ := os.ReadFile(file) // the shell may not have made it yet
		if line, _, whole := strings.Cut(string(text), "\n"); whole {
			return line
		}
		select {
		case <-p.process.Done():
			return ""
		case <-time.After(10 * time.Millisecond):
		}
	}
}

// Close stops every `baton ui`.
func (ps *Pages) Close() {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, p := range ps.pages {
		p.process.Kill()
	}
}

// Get returns an answer of user's page as the output of a command.
func (ps *Pages) Get(ctx context.Context, user *cluster.User, path string) cluster.Result {
	return ps.of(ctx, user).call(ctx, path, nil)
}

// call posts form as JSON, or gets path if form is nil.
func (p *page) call(ctx context.Context, path string, form any) cluster.Result {
	status, answer, err := p.exchange(ctx, path, form)
	result := cluster.Result{Args: []string{path}}
	switch {
	case err != nil:
		result.Code, result.Stderr = 1, fmt.Sprintf("%v\n%s", err, p.process.Stderr())
	case status != http.StatusOK:
		result.Code, result.Stderr = cmp.Or(exitCodes[status], 1), string(answer)
	default:
		result.Stdout = string(answer)
	}
	return result
}

func (p *page) exchange(ctx context.Context, path string, form any) (status int, answer []byte, err error) {
	method, body := http.MethodGet, []byte(nil)
	if form != nil {
		method = http.MethodPost
		if body, err = json.Marshal(form); err != nil {
			return 0, nil, err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, p.base+"/api/"+path, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	request.Header.Set("Authorization", "Bearer "+p.token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	answer, err = io.ReadAll(response.Body)
	return response.StatusCode, answer, err
}
