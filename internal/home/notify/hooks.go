package notify

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"time"

	"baton/internal/core/fault"
	"baton/internal/system/wait"
)

const (
	webhookTimeout = 30 * time.Second
	signalLag      = 250 * time.Millisecond
	// exitTempFail is the exit code with which a command asks for another try.
	exitTempFail = int(fault.Later)
)

type command struct {
	path   string
	output io.Writer
}

// Command returns a hook that runs program with no arguments and no shell. It
// gets a message's body on standard input, and its variables.
func Command(program string, output io.Writer) (Hook, error) {
	path, err := exec.LookPath(program)
	if err != nil {
		return nil, fault.WithHint(fault.Usage.Wrap(err), "name one program or script, such as ./ingest.sh: it gets no arguments, and no shell reads the name")
	}
	return command{path, output}, nil
}

func (command) Kind() string { return "command" }

func (c command) Tell(ctx context.Context, m Message) error {
	cmd := exec.CommandContext(ctx, c.path)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = bytes.NewReader(m.Body), c.output, c.output
	cmd.Env, cmd.WaitDelay = os.Environ(), time.Second
	for _, variable := range m.Env {
		cmd.Env = append(cmd.Env, string(variable))
	}
	err := cmd.Run()
	if cmd.ProcessState.ExitCode() == exitTempFail {
		return fault.Later.Wrap(err)
	} else if err != nil {
		// Ctrl-C and service managers signal the command too, and it may end first.
		// If ctx follows, the event stays for the next run.
		_ = wait.Sleep(ctx, signalLag)
		if !errors.Is(err, exec.ErrWaitDelay) { // it succeeded, and left a child running
			return Mendable(err)
		}
	}
	return nil
}

type webhook struct {
	url    *url.URL
	client *http.Client
}

// Webhook returns a hook that posts each message's body to address, and follows
// no redirect. Its errors show only the host, since the rest is often a secret.
func Webhook(address string) (Hook, error) {
	parsed, err := url.Parse(address)
	if err != nil || parsed.Hostname() == "" || parsed.Scheme != "https" && parsed.Scheme != "http" {
		return nil, fault.Usage.Errorf("a webhook's address starts with https:// or http:// and a host")
	}
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return webhook{parsed, &http.Client{Timeout: webhookTimeout, CheckRedirect: stay}}, nil
}

func (webhook) Kind() string { return "webhook" }

func (w webhook) Tell(ctx context.Context, m Message) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.url.String(), bytes.NewReader(m.Body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Idempotency-Key", m.ID)
	response, err := w.client.Do(request)
	if err != nil {
		return fault.Later.Errorf("%s: %w", w.url.Host, errors.Unwrap(err)) // the wrapper holds the whole address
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
