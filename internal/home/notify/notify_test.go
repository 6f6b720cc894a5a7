package notify

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/core/fault"
	"baton/internal/home/eventlog"
	"baton/internal/system/progress"
	"baton/internal/system/wait"
)

type fake struct {
	kind string
	tell func(Message) error
}

func (f fake) Kind() string                            { return f.kind }
func (f fake) Tell(_ context.Context, m Message) error { return f.tell(m) }

// openIn opens an outbox with a log of its own.
func openIn(t *testing.T, dir string, tracker *progress.Tracker, setback func(*Outbox, Setback), hooks ...Hook) (*Outbox, error) {
	return Open(t.Context(), eventlog.Log{Dir: filepath.Join(dir, "log")}, dir, "a test", tracker, setback, hooks...)
}

func TestEventsOutlastARestartInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, away := t.TempDir(), true
		var steady, flaky []string
		run := func(ids ...string) {
			o, err := openIn(t, dir, progress.New(func(string) {}), nil,
				fake{"steady", func(m Message) error { steady = append(steady, m.ID); return errors.New("fails for good") }},
				fake{"flaky", func(m Message) error {
					if away {
						return fault.Later.Errorf("away")
					}
					flaky = append(flaky, m.ID)
					return nil
				}})
			if err != nil {
				t.Fatal(err)
			}
			defer o.Close()
			for _, id := range ids {
				o.Post(Message{ID: id})
			}
			time.Sleep(time.Hour)
		}
		run("c", "b")
		away = false
		run("b", "a")
		if want := []string{"c", "b", "a"}; !slices.Equal(steady, want) || !slices.Equal(flaky, want) {
			t.Errorf("the hooks were told %v and %v, want %v", steady, flaky, want)
		}
	})
}

func TestWhichAnswersOfAWebhookAreRetried(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		code, _ := strconv.Atoi(r.URL.Query().Get("code"))
		w.Header().Set("Location", "/?code=200")
		w.WriteHeader(code)
	}))
	defer server.Close()
	tell := func(code int) error {
		hook, err := Webhook(server.URL+"/token?code="+strconv.Itoa(code), "")
		if err != nil {
			t.Fatal(err)
		}
		if err = hook.Tell(t.Context(), Message{}); err != nil && strings.Contains(err.Error(), "token") {
			t.Errorf("the address shows in %q", err)
		}
		return err
	}
	for code, retried := range map[int]bool{204: false, 400: false, 307: true, 404: true, 429: true, 502: true} {
		if err := tell(code); fault.Later.Has(err) != retried || (err == nil) != (code == 204) {
			t.Errorf("%d gives %v", code, err)
		}
	}
	server.Close()
	if err := tell(200); !fault.Later.Has(err) {
		t.Errorf("a server that is away gives %v", err)
	}
}

func TestAFailedCommandIsRepeatedAndHoldsUpNoOtherEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var told []string
		o, err := openIn(t, t.TempDir(), progress.New(func(string) {}), nil, fake{"command", func(m Message) error {
			if told = append(told, m.ID); m.ID == "a" && len(told) < 4 {
				return errRetryable
			}
			return nil
		}})
		if err != nil {
			t.Fatal(err)
		}
		defer o.Close()
		o.Post(Message{ID: "a"})
		o.Post(Message{ID: "b"})
		if err := o.Drain(t.Context()); err != nil || o.Failure() == nil {
			t.Fatalf("the outbox gives %v, and the failure %v", err, o.Failure())
		}
		time.Sleep(24 * time.Hour)
		if synctest.Wait(); !slices.Equal(told, []string{"a", "b", "a", "a"}) {
			t.Errorf("the command was told %v", told)
		}
	})
}

// So it looks after a long holiday, or when the clock was far behind at the post.
func TestAnOldEventOutlastsALongAbsenceOfItsHook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, tries := t.TempDir(), 0
		event := filepath.Join(dir, oldFolder, "hook", "0000000000000000001")
		if err := errors.Join(os.MkdirAll(filepath.Dir(event), 0o700), os.WriteFile(event, []byte("{}"), 0o600),
			os.Chtimes(event, time.Time{}, time.Now().Add(-2*longestCall))); err != nil {
			t.Fatal(err)
		}
		o, err := openIn(t, dir, progress.New(func(string) {}), nil, fake{"hook", func(Message) error {
			if tries++; tries < 20 {
				return fault.Later.Errorf("still starting")
			}
			return nil
		}})
		if err != nil {
			t.Fatal(err)
		}
		defer o.Close()
		if err := errors.Join(o.Drain(t.Context()), o.Failure()); err != nil || tries != 20 {
			t.Errorf("after %d tries: %v", tries, err)
		}
	})
}

func TestABadRedirectShowsNoSecret(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Location", "http://[bad"+r.URL.Path)
		w.WriteHeader(http.StatusFound)
	}))
	defer server.Close()
	hook, err := Webhook(server.URL+"/token", "")
	if err != nil {
		t.Fatal(err)
	}
	if err := hook.Tell(t.Context(), Message{}); !fault.Later.Has(err) || strings.Contains(err.Error(), "token") {
		t.Errorf("it gives %v", err)
	}
}

// slowServer accepts a post after so long.
type slowServer time.Duration

func (s slowServer) RoundTrip(r *http.Request) (*http.Response, error) {
	if err := wait.Sleep(r.Context(), time.Duration(s)); err != nil {
		return nil, err
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func TestASlowWebhookGetsLongerToAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hook := webhook{&url.URL{Scheme: "http", Host: "127.0.0.1"}, slowServer(100 * time.Second), new(atomic.Int64), nil}
		for _, accepted := range []bool{false, false, true, true} {
			if err := hook.Tell(t.Context(), Message{}); (err == nil) != accepted {
				t.Fatalf("it gives %v", err)
			}
		}
	})
}
