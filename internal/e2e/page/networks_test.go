package page

import (
	"os"
	"path/filepath"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
	"baton/internal/lab/rig/history"
)

func TestThePageTakesLinksFromSeveralNetworks(t *testing.T) {
	t.Parallel()
	d, ctx := &desk{tab: openBrowser(t)}, t.Context()
	options := cluster.Options{Relays: 3, Records: 1, Users: []string{"alice"}}
	d.c = ct.Start(t, options)
	options.Binary, options.Dir = d.c.Binary, t.TempDir()
	other := ct.Must(cluster.Start(ctx, options))(t) // a test waits for room only once
	defer func() { ct.Check(t, other.Stop()) }()
	send := func(c *cluster.Cluster, source string, flags ...string) history.Result {
		return ct.Must(cluster.Last[history.Result](c.User("alice").JSON(ctx, append([]string{"send", source}, flags...)...)))(t)
	}

	d.alice = d.c.User("alice")
	house := d.stranger()
	ui := ct.StartUI(t, house)
	d.open(ui.Link(t))
	var source, out string
	var sent history.Result
	for i, c := range []*cluster.Cluster{d.c, other} {
		title := []string{"First client", "Second client"}[i]
		from, want := ct.Package(t, 20, 50_000, uint64(i))
		source, out, sent = from, t.TempDir(), send(c, from, "--to-link", "North", "--title", title)
		if i > 0 { // an empty home has no other view
			d.click("Receive by link")
		}
		d.paste("link", sent.Links[0].Link)
		d.click("Look")
		d.see(title)
		d.paste("place", out)
		d.click("Receive")
		d.see("Your receipt is on record")
		ct.Check(t, want.Check(filepath.Join(out, "master")))
	}

	ct.Check(t, os.WriteFile(filepath.Join(source, "added.txt"), []byte("new"), 0o644))
	sent = send(other, source, "--replaces", sent.Delivery, "--title", "Second cut")
	show := func() {
		d.click("Inbox")
		d.click("Second cut")
		d.see("added.txt")
	}
	ui.Kill()
	d.open(ct.StartUI(t, house).Link(t))
	d.click("Inbox")
	d.see("First client", "Second client")
	show()
	d.click("Receive all")
	d.fill("place", out)
	d.click("Receive")
	d.see("1 added")
	ct.Check(t, ct.Must(sample.Describe(source))(t).Check(filepath.Join(out, "master")))
	show()
	ct.Check(t, house.Run(ctx, "verify", d.download("Proof", "delivery-"+sent.Delivery[:12]+".proof"), "--network", other.NetworkFile).Err())

	ct.Check(t, d.c.Records()[0].Kill())
	show()
}
