package houses

import (
	"errors"
	"os"
	"testing"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestAURLIsNeverTakenForALocalPlace(t *testing.T) {
	t.Parallel()
	const url, bucket = "gs://ingest/trailers", "s3://ingest/trailers"
	c := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob"}})
	ctx, alice, bob, here := t.Context(), *c.User("alice"), *c.User("bob"), t.TempDir()
	alice.Dir, bob.Dir = here, here
	source, want := ct.Package(t, 3, 200_000, 1)
	sent := run(t, &alice, "send", source, "--to-link", "North Post", "--to", "bob")
	id, link := sent.Delivery, sent.Links[0].Link

	for _, args := range [][]string{
		{"receive", link, "--out", url}, {"receive", id, "--out", url}, {"watch", "--from", "alice", "--once", "--out", url},
		{"send", url, "--to", "alice"}, {"check", id, url},
	} {
		ct.Fails(t, bob.Run(ctx, args...), 2, "gs://... is a URL")
	}
	for _, args := range [][]string{ // only the place of a package may be in a bucket
		{"receive", bucket, "--out", "in"}, {"receive", link, "--out", "in", "--mhl", bucket}, {"send", source, "--to", "alice", "--mhl", bucket},
		{"proof", id, "--out", bucket}, {"report", id, "--out", bucket}, {"key", "backup", "--out", bucket},
		{"dev", "up", "--dir", bucket}, {"record", "init", "--dir", "node", "--addr", "127.0.0.1:1", "--store", bucket},
	} {
		ct.Fails(t, bob.Run(ctx, args...), 2, "s3://... is a URL")
	}
	homeless := bob
	homeless.Home = bucket
	ct.Fails(t, homeless.Run(ctx, "receive", link, "--out", "in"), 2, "s3://... is a URL")
	if made := ct.Must(os.ReadDir(here))(t); len(made) > 0 {
		t.Errorf("the working folder holds %v", made)
	}

	client := ct.Must(baton.Open(bob.Home))(t)
	defer client.Close()
	_, receiveErr := client.Receive(ctx, link, baton.ReceiveOptions{Out: url})
	_, visitErr := baton.Visit(bucket, link)
	for i, err := range []error{receiveErr, visitErr, client.Watch(ctx, baton.WatchOptions{From: []string{"alice"}, Out: url, Once: true})} {
		if !errors.Is(err, baton.ErrUsage) {
			t.Errorf("call %d of the Go package: %v", i, err)
		}
	}
	ct.Receive(t, newcomer(t, c), link, want) // so none of that has used the link
}
