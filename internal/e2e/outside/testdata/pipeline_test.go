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

func TestALockedLinkIsOpenedAndLookedAt(t *testing.T) {
	alice, err := baton.Open("net/users/alice")
	if err != nil {
		t.Fatal(err)
	}
	defer alice.Close()
	to := baton.Who{Links: []string{"South"}, LinkExpires: time.Hour, LinkPassphrase: baton.NewPassphrase()}
	sent, err := alice.Send(t.Context(), baton.SendOptions{Paths: []string{"notes.txt"}, Note: "Embargo", To: to})
	if err != nil {
		t.Fatal(err)
	}
	defer alice.Cancel(t.Context(), sent.Delivery.String())
	if _, err := baton.Visit("south", sent.Links[0].Text); !errors.Is(err, baton.ErrLinkLocked) || !errors.Is(err, baton.ErrUsage) {
		t.Errorf("without the passphrase: %v", err)
	}
	link, err := baton.OpenLink(sent.Links[0].Text, to.LinkPassphrase)
	if err != nil {
		t.Fatal(err)
	}
	house, err := baton.VisitContext(t.Context(), "south", link)
	if err != nil {
		t.Fatal(err)
	}
	defer house.Close()
	if _, err := house.UseLinkFor(t.Context(), link, baton.ReceiveOptions{Out: "notes.txt/in"}); !errors.Is(err, baton.ErrLocal) {
		t.Errorf("with a folder that can't be made: %v", err)
	}
	seen, err := house.Look(t.Context(), link)
	if err != nil || seen.Listing.Note != "Embargo" || seen.From != alice.Identity().ID || seen.LinkLapses.IsZero() || !seen.LinkLapses.Equal(sent.Links[0].Lapses) {
		t.Errorf("a look gives %+v: %v", seen, err)
	}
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

func TestAnObserverIsAnOption(t *testing.T) {
	alice, err := baton.Open("net/users/alice")
	if err != nil {
		t.Fatal(err)
	}
	defer alice.Close()
	var last baton.Progress
	observer := baton.Observer{Timeout: time.Second, Progress: func(p baton.Progress) { last = p }}
	stalls := func(call string, err error) {
		if !errors.Is(err, baton.ErrLater) || last.Phase == "" {
			t.Errorf("%s ended at %+v: %v", call, last, err)
		}
		last = baton.Progress{}
	}
	options := baton.SendOptions{Paths: []string{"notes.txt"}, To: baton.Who{People: []string{"bob"}}, Again: true}
	sent, err := alice.Send(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	defer alice.Cancel(t.Context(), sent.Delivery.String())
	_, err = alice.Wait(t.Context(), sent.Delivery.String(), baton.WaitOptions{Observer: baton.Observer{Timeout: 3 * time.Second, Progress: observer.Progress}})
	stalls("a wait for one who never signs", err)
	options.Copies, options.Observer = 8, observer // of 4 relays
	_, err = alice.Send(t.Context(), options)
	stalls("a send for which there is no room", err)

	bob, err := baton.Open("net/users/bob")
	if err != nil {
		t.Fatal(err)
	}
	defer bob.Close()
	observer.Timeout = 0
	got, err := bob.Receive(t.Context(), sent.Delivery.String(), baton.ReceiveOptions{Out: t.TempDir(), Observer: observer})
	if err != nil || !got.Complete || last.Phase == "" {
		t.Errorf("a receive ended at %+v: %v", last, err)
	}
}
