// Package demo plays one delivery on a throwaway network. It runs baton's own
// commands as processes, so it shows what a user would type.
package demo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/cli/dev"
	"baton/internal/cli/output"
	"baton/internal/cli/units"
	"baton/internal/core/record"
	"baton/internal/role/account"
)

const (
	copies       = 3
	relays       = 8
	recordNodes  = 5
	sourceFolder = "feature-master"
	clusterDir   = "net"
)

// Command returns `baton demo`.
func Command() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Watch a delivery survive on a throwaway network",
		Long: `Start a network on this machine, send a folder, delete the sender, kill two of the
relays that hold it, receive it, check the proof, and clean up.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			started, printer := time.Now(), output.For(cmd)
			ctx := cmd.Context()
			if !signal.Ignored(syscall.SIGHUP) { // the nodes would outlive a closed terminal
				var stop context.CancelFunc
				ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
				defer stop()
			}
			proven, err := run(ctx, printer)
			if err != nil {
				return err
			}
			return printer.Result("demo", proven, fmt.Sprintf("The demo passed in %.1f s, and left nothing behind.", time.Since(started).Seconds()))
		},
	}
}

func run(ctx context.Context, printer output.Printer) (proven account.Status, err error) {
	p := &play{stage: stage{printer: printer}}
	if p.binary, err = os.Executable(); err != nil {
		return proven, err
	}
	if p.dir, err = os.MkdirTemp("", "baton-demo-"); err != nil {
		return proven, err
	}
	defer func() { err = errors.Join(err, p.cleanUp(context.WithoutCancel(ctx))) }()
	for _, step := range []func(context.Context) error{p.startNetwork, p.send, p.loseSenderAndHolders, p.receive, p.prove} {
		if err := step(ctx); err != nil {
			return proven, err
		}
	}
	return p.proven, nil
}

// A play is the demo's state between its steps.
type play struct {
	stage
	cluster  dev.Cluster
	stopped  bool
	sentSum  string
	delivery string
	proven   account.Status
}

func (p *play) startNetwork(ctx context.Context) error {
	p.step("Start %d record nodes and %d relays, each its own process.", recordNodes, relays)
	if err := p.baton(ctx, "", nil, "dev", "up", "--dir", clusterDir, "--relays", fmt.Sprint(relays), "--records", fmt.Sprint(recordNodes), "--users", "alice,bob"); err != nil {
		return err
	}
	cluster, err := dev.Load(filepath.Join(p.dir, clusterDir))
	if err != nil {
		return err
	}
	p.cluster = *cluster
	p.say("The network is up, and Alice and Bob have joined it.")
	return nil
}

func (p *play) send(ctx context.Context) (err error) {
	p.step("Alice sends a folder of %d frames to Bob, who is offline.", frames)
	source := filepath.Join(p.dir, sourceFolder)
	if err := writeFrames(source); err != nil {
		return err
	}
	if p.sentSum, err = sumFolder(source); err != nil {
		return err
	}
	var sent struct {
		account.Status
		SentBytes units.Size `json:"sent_bytes"`
	}
	if err := p.baton(ctx, "alice", &sent, "send", sourceFolder, "--to", "bob", "--copies", fmt.Sprint(copies)); err != nil {
		return err
	}
	p.delivery = sent.Delivery.Short()
	p.say("She uploaded %s, parity included, for %s. The relays made %d copies among themselves.", sent.SentBytes, units.Size(sent.Bytes), sent.Copies)
	return nil
}

func (p *play) loseSenderAndHolders(ctx context.Context) error {
	p.step("Alice's keys and files are deleted, and the %d fullest relays are killed.", copies-1)
	if err := errors.Join(os.RemoveAll(p.home("alice")), os.RemoveAll(filepath.Join(p.dir, sourceFolder))); err != nil {
		return err
	}
	var held account.Custody
	if err := p.baton(ctx, "bob", &held, "custody", p.delivery); err != nil {
		return err
	}
	if held.MinCopies < copies {
		return fmt.Errorf("after the handoff a lot has only %d copies", held.MinCopies)
	}
	slices.SortFunc(held.Holders, func(a, b account.Holder) int { return cmp.Compare(b.Lots, a.Lots) })
	for _, holder := range held.Holders[:copies-1] {
		node := p.cluster.Nodes[slices.IndexFunc(p.cluster.Nodes, func(n dev.Node) bool { return n.ID == holder.ID })]
		process, err := os.FindProcess(node.PID)
		if err != nil {
			return err
		}
		if err := process.Kill(); err != nil {
			return err
		}
		p.say("Killed %s, which held %d of the %d lots.", node.Name, holder.Lots, held.Lots)
	}
	return nil
}

func (p *play) receive(ctx context.Context) error {
	p.step("Bob comes online, and fetches the folder from the relays that are left.")
	if err := p.baton(ctx, "bob", nil, "receive", p.delivery, "--out", "downloads"); err != nil {
		return err
	}
	sum, err := sumFolder(filepath.Join(p.dir, "downloads", sourceFolder))
	if err != nil {
		return err
	}
	if sum != p.sentSum {
		return fmt.Errorf("the received folder has the SHA-256 %s, and the sent one had %s", sum, p.sentSum)
	}
	p.say("Every name and byte matches what Alice sent (SHA-256 %.16s).", sum)
	return nil
}

func (p *play) prove(ctx context.Context) error {
	p.step("With every node stopped, a stranger checks the proof of delivery.")
	if err := p.baton(ctx, "bob", nil, "proof", p.delivery, "--out", "delivery.proof"); err != nil {
		return err
	}
	if err := p.baton(ctx, "", nil, "dev", "down", "--dir", clusterDir); err != nil {
		return err
	}
	p.stopped = true
	if err := p.baton(ctx, "", &p.proven, "verify", "delivery.proof", "--network", filepath.Join(clusterDir, "network.json")); err != nil {
		return err
	}
	if p.proven.State != record.Delivered {
		return fmt.Errorf("the proof says %s", p.proven.State)
	}
	p.say("The proof is genuine, and says %s: Bob signed for the root %.16s.\n", p.proven.State, p.proven.Root)
	return nil
}

// cleanUp keeps the folder if nodes may still run, since `dev down` needs it.
func (p *play) cleanUp(ctx context.Context) error {
	if _, err := dev.Load(filepath.Join(p.dir, clusterDir)); err == nil && !p.stopped {
		if err := p.baton(ctx, "", nil, "dev", "down", "--dir", filepath.Join(p.dir, clusterDir)); err != nil {
			return err
		}
	}
	return os.RemoveAll(p.dir)
}
