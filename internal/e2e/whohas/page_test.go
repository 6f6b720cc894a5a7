package whohas

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"

	"baton/internal/lab/cluster"
)

// A page is a user's `baton ui`, signed in to.
type page struct {
	cmd         *exec.Cmd
	site, token string
	client      http.Client
}

func openPage(ctx context.Context, user *cluster.User) (*page, error) {
	p := &page{cmd: exec.CommandContext(ctx, user.Binary, "ui"), client: http.Client{Transport: new(http.Transport)}}
	p.cmd.Env = append(os.Environ(), "BATON_HOME="+user.Home)
	out, err := p.cmd.StdoutPipe()
	if err == nil {
		err = p.cmd.Start()
	}
	if err != nil {
		return nil, err
	}
	link, err := bufio.NewReader(out).ReadString('\n')
	site, key, _ := strings.Cut(strings.TrimSpace(link), "/#key=")
	p.site = site
	var session struct{ Token string }
	if err := errors.Join(err, p.call(ctx, http.MethodPost, "/api/session", `{"key":"`+key+`"}`, &session)); err != nil {
		p.close()
		return nil, err
	}
	p.token = session.Token
	return p, nil
}

func (p *page) close() {
	p.client.CloseIdleConnections()
	_ = p.cmd.Process.Kill()
	_ = p.cmd.Wait()
}

func (p *page) get(ctx context.Context, path string, into any) error {
	return p.call(ctx, http.MethodGet, path, "", into)
}

func (p *page) call(ctx context.Context, method, path, body string, into any) error {
	request, err := http.NewRequestWithContext(ctx, method, p.site+path, strings.NewReader(body))
	if err != nil {
		return err
	}
	request.Header = http.Header{"Authorization": {"Bearer " + p.token}, "Content-Type": {"application/json"}}
	reply, err := p.client.Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	if err != nil || reply.StatusCode != http.StatusOK {
		return errors.Join(err, fmt.Errorf("%s: %s: %s", path, reply.Status, text))
	}
	return json.Unmarshal(text, into)
}
