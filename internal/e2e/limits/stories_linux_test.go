package limits

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/recordtest"
	"baton/internal/lab/lies/front"
)

// A measure is what a story has more of as it grows. One with none is played only small.
type measure int

const (
	recipients measure = iota + 1
	packageEntries
	liveDeliveries

	smallest = 3
)

type story struct {
	name    string
	measure measure
	share   int // the slice divides its size by this, or with 0 leaves the story out
	tell    func(*play)
}

func (s story) sliceDivisor() int {
	if *full {
		return 1
	}
	return s.share
}

// The stories have every command that calls the network.
var stories = []story{
	{"send to links", recipients, 1, func(p *play) { p.run("send", p.sender, slices.Concat(p.sendArgs(), p.links())...) }},
	{"send to members", recipients, 0, func(p *play) { p.run("send", p.sender, append(p.sendArgs(), "--to-file", p.memberList(p.size))...) }},
	{"add", recipients, 0, func(p *play) {
		id := p.sent("--to", p.recipient.ID).Delivery
		p.run("add", p.sender, append([]string{"add", id}, p.links()[2:]...)...)
	}},
	{"edit", recipients, 3, func(p *play) {
		id := p.sent("--to-file", p.memberList(p.size), "--regions", "americas,europe,asia").Delivery
		p.run("revoke one", p.sender, "revoke", id, "--to", p.members[0].ID().String())
		p.run("expire", p.sender, "expire", id, "--expires", "90d")
		p.run("cancel", p.sender, "cancel", id)
	}},
	{"revoke all", recipients, 0, func(p *play) {
		list := p.memberList(p.size)
		id := p.sent("--to-file", list, "--regions", "americas,europe,asia").Delivery
		p.run("widen", p.sender, "widen", id, "--regions", "africa")
		p.run("revoke", p.sender, "revoke", id, "--to", strings.Join(strings.Fields(string(ct.Must(os.ReadFile(list))(p.t))), ","))
	}},
	{"follow", recipients, 4, func(p *play) {
		id := p.signedByAllButOne()
		p.run("status", p.sender, "status", id)
		p.run("custody", p.sender, "custody", id)
		p.run("sent", p.sender, "sent")
	}},
	{"prove", recipients, 4, func(p *play) {
		id := p.signedByAllButOne()
		p.run("status --node", p.sender, "status", id, "--node", p.Records()[0].Addr)
		p.run("proof", p.sender, "proof", id, "--out", p.path("proof"))
		p.run("report", p.sender, "report", id, "--out", p.path("report.html"))
	}},
	{"be one of many", recipients, 0, func(p *play) {
		sent := ct.Must(cluster.Last[struct {
			Delivery string
			Links    []struct{ Link string }
		}](p.prepare(p.sender, slices.Concat(p.sendArgs(), p.links()[2:], []string{"--to", p.recipient.ID})...)))(p.t)
		p.run("receive", p.recipient, "receive", sent.Delivery, "--out", p.path("out"))
		p.run("proof", p.recipient, "proof", sent.Delivery, "--out", p.path("proof"))
		p.run("receive a link", &cluster.User{Binary: p.Binary, Home: p.path("home")}, "receive", sent.Links[0].Link, "--out", p.path("out"))
	}},
	{"many files", packageEntries, 1, func(p *play) {
		id := ct.Must(cluster.Last[cluster.Transfer](p.run("send", p.sender, "send", p.folder(), "--to", p.recipient.ID)))(p.t).Delivery
		out := p.path("out")
		p.run("show", p.copyOf(p.recipient), "show", id)
		p.run("receive", p.recipient, "receive", id, "--out", out)
		p.run("check", p.recipient, "check", id, filepath.Join(out, "frames"))
		p.run("proof with files", p.sender, "proof", id, "--with-files", "--out", p.path("proof"))
	}},
	{"many deliveries", liveDeliveries, 1, func(p *play) {
		var sends errgroup.Group
		sends.SetLimit(4)
		for range p.size - 1 {
			args := append(p.sendArgs(), "--to", p.recipient.ID)
			sends.Go(func() error { return p.sender.Run(p.t.Context(), args...).Err() })
		}
		ct.Check(p.t, sends.Wait())
		p.run("send", p.sender, append(p.sendArgs(), "--to", p.recipient.ID)...)
		p.run("sent", p.sender, "sent")
		p.run("inbox", p.recipient, "inbox")
	}},
	{"operate", 0, 1, func(p *play) {
		newcomer := &cluster.User{Binary: p.Binary, Home: p.path("home")}
		p.run("join", newcomer, "join", p.invite(p.t))
		p.run("doctor", newcomer, "doctor")
		p.run("network status", newcomer, "network", "status")
		p.run("network withdraw", p.Operator(), "network", "withdraw", "--dir", p.Dir, fmt.Sprint("user-", p.invited))
		p.run("network invites", p.Operator(), "network", "invites", "--dir", p.Dir)
		p.prepare(p.sender, append(p.sendArgs(), "--to", p.recipient.ID)...)
		p.run("watch", p.recipient, "watch", "--once", "--from", p.sender.ID, "--out", p.path("out"))
		p.costs["network change"] = cost{stored: p.touched(func() { p.changeEpoch(p.t) })}
	}},
}

func (p *play) sendArgs() []string { return []string{"send", p.file("note", "a small package")} }

func (p *play) sent(flags ...string) cluster.Transfer {
	return ct.Must(cluster.Last[cluster.Transfer](p.prepare(p.sender, append(p.sendArgs(), flags...)...)))(p.t)
}

func (p *play) links() (flags []string) {
	for i := range p.size {
		flags = append(flags, "--to-link", fmt.Sprint("house ", i))
	}
	return flags
}

func (p *play) memberList(count int) string {
	var list strings.Builder
	for _, m := range p.members[:count] {
		fmt.Fprintln(&list, m.ID())
	}
	return p.file("list.txt", list.String())
}

// signedByAllButOne returns a delivery with about the largest record that its size allows.
func (p *play) signedByAllButOne() string {
	sent := p.sent("--to-file", p.memberList(p.size))
	d := &recordtest.Delivery{
		World: p.world, Format: statement.Format2,
		ID: delivery.ID(ct.Must(digest.Parse(sent.Delivery))(p.t)), Root: ct.Must(digest.Parse(sent.Root))(p.t),
	}
	var statements []signed.Message
	for _, m := range p.members[1:p.size] {
		statements = append(statements, d.Collect(m), d.Progress(m, 1, 1), d.Progress(m, 2, 2), d.Complete(m))
	}
	sender := ct.Must(front.AsUser(p.sender.Home))(p.t)
	defer sender.Close()
	each(p.t, 1, func(ctx context.Context, _ int) error {
		if err := sender.Records.Write(ctx, d.ID, statements...); err != nil {
			return err
		}
		_, err := sender.Records.Prove(ctx, d.ID) // which spreads the timestamps, as the nodes' next merge would
		return err
	})
	return sent.Delivery
}

// folder returns one of about p.size entries. Its files are links to a few, which spares the disk.
func (p *play) folder() string {
	const perFolder = 1000
	root := p.path("frames")
	for i := range p.size - p.size/perFolder {
		reel := filepath.Join(root, fmt.Sprint("reel-", i/perFolder))
		first, name := filepath.Join(reel, fmt.Sprintf("%07d.dpx", i/perFolder*perFolder)), filepath.Join(reel, fmt.Sprintf("%07d.dpx", i))
		if name == first {
			ct.Check(p.t, os.MkdirAll(reel, 0o755))
			ct.Check(p.t, os.WriteFile(name, nil, 0o644))
		} else {
			ct.Check(p.t, os.Link(first, name))
		}
	}
	return root
}
