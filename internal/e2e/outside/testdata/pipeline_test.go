package baton_test

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"baton"
)

func TestExamples(*testing.T) {
	ExampleClient_Send()
	ExampleClient_Status()
	ExampleClient_Receive()
	ExampleClient_Watch()
	ExampleClient_Wait()
	ExampleVerify()
}

func TestErrorsHaveOneClass(t *testing.T) {
	alice, err := baton.Open("net/users/alice")
	if err != nil {
		t.Fatal(err)
	}
	defer alice.Close()
	send := func(ctx context.Context, path, to string, copies int) error {
		_, err := alice.Send(ctx, baton.SendOptions{Paths: []string{path}, To: baton.Who{People: []string{to}}, Copies: copies})
		return err
	}
	link, _ := os.ReadFile("north-post.link")
	_, spent := alice.UseLink(t.Context(), string(link))
	_, forged := baton.Verify("notes.txt", "net/network.json")
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	var last baton.Progress
	impatient, stop := baton.Observe(t.Context(), baton.Observer{Timeout: time.Second, Progress: func(p baton.Progress) { last = p }})
	stalled := send(impatient, "notes.txt", "bob", 8) // of 4 relays
	if stop(); last.Phase == "" {
		t.Error("no progress was reported")
	}

	got := map[error]error{
		baton.ErrUsage:     send(t.Context(), "notes.txt", string(link), 0),
		baton.ErrNotFound:  spent,
		baton.ErrIntegrity: forged,
		baton.ErrLocal:     send(t.Context(), "missing", "bob", 0),
		baton.ErrLater:     stalled,
		context.Canceled:   send(cancelled, "notes.txt", "bob", 0),
	}
	for class, err := range got {
		if _, is := errors.AsType[*baton.Error](err); !is || strings.Contains(err.Error(), string(link[20:50])) {
			t.Fatalf("for %q, got %#v", class, err)
		}
		for other := range got {
			if errors.Is(err, other) != (other == class) {
				t.Errorf("for %q: errors.Is(%q, %q) is %t", class, err, other, other != class)
			}
		}
	}
}
