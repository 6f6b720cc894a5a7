package baton_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"time"

	"baton"
)

// The examples run in this order in a folder with "Reel 1", notes.txt and the network of
// `baton dev up --dir net`. internal/e2e/outside runs them so, from another module.

func ExampleClient_Send() {
	alice, err := baton.Open("net/users/alice")
	if err != nil {
		log.Fatal(err)
	}
	defer alice.Close()

	ctx, stop := baton.Observe(context.Background(), baton.Observer{
		Progress: func(p baton.Progress) { log.Printf("%s: %d of %d bytes", p.Phase, p.Done, p.Total) },
		Warning:  func(message string) { log.Print(message) },
		Timeout:  time.Hour,
	})
	defer stop()
	sent, err := alice.Send(ctx, baton.SendOptions{
		Paths: []string{"Reel 1", "notes.txt"}, Name: "Final", Title: "Final grade",
		To: baton.Who{People: []string{"bob"}, Links: []string{"North Post"}},
	})
	if err != nil {
		log.Panic(err)
	}
	fmt.Println("it is safe to go offline; pass on", sent.Links[0])
	if err := os.WriteFile("north-post.link", []byte(sent.Links[0].Secret), 0o600); err != nil {
		log.Panic(err)
	}
}

func ExampleClient_Status() {
	alice, err := baton.Open("net/users/alice")
	if err != nil {
		log.Fatal(err)
	}
	defer alice.Close()

	ctx := context.Background()
	if _, err := alice.Status(ctx, "0123456789abcdef"); errors.Is(err, baton.ErrNotFound) {
		fmt.Println("there is no such delivery")
	}
	sent, err := alice.Sent(ctx)
	if err != nil {
		log.Panic(err)
	}
	for _, status := range alice.Judge(ctx, sent...) {
		signed, named := status.Signed()
		fmt.Printf("%s is %s, and %d of %d have signed\n", alice.Label(status.Delivery).Title, status.Custody, signed, named)
	}
}

// A house that has never joined needs only its link.
func ExampleClient_Receive() {
	link, err := os.ReadFile("north-post.link")
	if err != nil {
		log.Fatal(err)
	}
	house, err := baton.Visit("north-post", string(link))
	if err != nil {
		log.Fatal(err)
	}
	defer house.Close()

	seen, err := house.Look(context.Background(), string(link)) // which neither uses the link nor signs
	if err != nil {
		log.Panic(err)
	}
	fmt.Printf("%s sends %d files\n", seen.FromMember, seen.Listing.Files())

	got, err := house.Receive(context.Background(), string(link), baton.ReceiveOptions{Out: "downloads"})
	if err != nil {
		log.Panic(err)
	}
	fmt.Println("signed for", filepath.Base(got.Path))
}

func ExampleClient_Watch() {
	bob, err := baton.Open("net/users/bob")
	if err != nil {
		log.Fatal(err)
	}
	defer bob.Close()

	ingest := func(_ context.Context, e baton.Event) error {
		if e.Kind != baton.EventReceived {
			return nil
		}
		files, err := os.ReadDir(e.Path)
		if err != nil {
			return fmt.Errorf("%w: %w", baton.ErrLater, err) // asks for the event again
		}
		fmt.Printf("%s from %s has %d entries\n", e.Title, e.FromName, len(files))
		return nil
	}
	err = bob.Watch(context.Background(), baton.WatchOptions{From: []string{"alice"}, Out: "ingest", Once: true, Hooks: baton.Hooks{Func: ingest}})
	if err != nil {
		log.Panic(err)
	}
}

func ExampleClient_Wait() {
	alice, err := baton.Open("net/users/alice")
	if err != nil {
		log.Fatal(err)
	}
	defer alice.Close()

	ctx := context.Background()
	sent, err := alice.Sent(ctx)
	if err != nil {
		log.Panic(err)
	}
	latest := sent[len(sent)-1].Delivery.String()
	if _, err := alice.Wait(ctx, latest, baton.WaitOptions{}); err != nil {
		log.Panic(err)
	}
	proof, err := alice.Prove(ctx, latest, true)
	if err == nil {
		err = proof.Save("final.proof", false)
	}
	if err != nil {
		log.Panic(err)
	}
}

func ExampleVerify() {
	proof, err := baton.Verify("final.proof", "net/network.json")
	if err != nil {
		log.Fatal(err)
	}
	files, err := proof.CheckFiles(context.Background(), "downloads/Final")
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%s is %s to %d houses\n", files.Name, proof.Status.State, len(proof.Status.Recipients))
}
