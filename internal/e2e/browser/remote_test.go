//go:build linux

package browser

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	ct "baton/internal/lab/kit/clustertest"
)

// patience bounds each step. It is for a machine that is far too busy, on which a first page also compiles its program.
const patience = 10 * time.Minute

type object = map[string]any

// A remote is a running browser. Chromium's DevTools protocol and Firefox's WebDriver BiDi make calls alike.
type remote struct {
	t                  testing.TB
	profile, downloads string
	process            *exec.Cmd
	socket             *websocket.Conn
	calls              int
	stop               func()
}

func newRemote(t testing.TB) *remote {
	return &remote{t: t, profile: t.TempDir(), downloads: t.TempDir()}
}

// start runs the browser until the test ends. It connects once the browser has written its address into a file.
func (r *remote) start(program string, args []string, file string, addressIn func([]byte) string) {
	log := ct.Must(os.Create(filepath.Join(r.profile, "log")))(r.t)
	defer log.Close()
	if *cores != "" {
		program, args = "taskset", append([]string{"--cpu-list", *cores, program}, args...)
	}
	r.process = exec.Command(program, args...)
	r.process.Env = append(os.Environ(), "HOME="+r.profile)
	r.process.Stdout, r.process.Stderr, r.process.SysProcAttr = log, log, &syscall.SysProcAttr{Setpgid: true}
	ct.Check(r.t, r.process.Start())
	r.stop = sync.OnceFunc(r.kill)
	r.t.Cleanup(r.stop)
	ct.Eventually(r.t, patience, func() error {
		text, err := os.ReadFile(filepath.Join(r.profile, file))
		if err == nil {
			r.socket, _, err = websocket.Dial(r.t.Context(), addressIn(text), nil)
		}
		return err
	})
	r.socket.SetReadLimit(-1)
}

// kill returns when the folders are gone, to which the browser's other processes may write until they have ended.
func (r *remote) kill() {
	_ = syscall.Kill(-r.process.Process.Pid, syscall.SIGKILL)
	_ = r.process.Wait()
	for _, dir := range []string{r.profile, r.downloads} {
		ct.Eventually(r.t, patience, func() error { return os.RemoveAll(dir) })
	}
}

// try makes one call, and skips the events that come before its answer. session is for Chromium.
func (r *remote) try(session, method string, params object, result any) error {
	ctx, cancel := context.WithTimeout(r.t.Context(), patience)
	defer cancel()
	r.calls++
	request := object{"id": r.calls, "method": method, "params": params}
	if session != "" {
		request["sessionId"] = session
	}
	err := wsjson.Write(ctx, r.socket, request)
	for err == nil {
		var answer struct {
			ID                     int
			Result, Error, Message json.RawMessage
		}
		switch err = wsjson.Read(ctx, r.socket, &answer); {
		case answer.ID != r.calls:
		case answer.Error != nil:
			return fmt.Errorf("%s: %s %s", method, answer.Error, answer.Message)
		case result != nil:
			return json.Unmarshal(answer.Result, result)
		default:
			return nil
		}
	}
	return fmt.Errorf("%s: %w", method, err)
}

func (r *remote) call(session, method string, params object, result any) {
	r.t.Helper()
	ct.Check(r.t, r.try(session, method, params, result))
}
