package houses

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"baton"
	"baton/internal/core/network"
	"baton/internal/home"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestAHomeTakesTheLinksOfAnotherNetwork(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		own, other := ct.Start(t, cluster.Options{Relays: 3}), ct.Start(t, cluster.Options{Relays: 3})
		bob, studio, ctx := own.User("bob"), other.User("alice"), t.Context()
		path, _ := ct.Package(t, 2, 1e5, 1)
		first := ct.Must(cluster.Last[baton.Handoff](studio.JSON(ctx, "send", path, "--to-link", "North")))(t)
		on := ct.Client(t, studio).Identity().Network.Short()

		run := bob.Run(ctx, "receive", first.Links[0].Secret, "--out", t.TempDir())
		ct.Check(t, run.Err())
		ct.Check(t, ct.Want("it names the flag", strings.Contains(run.Stderr, "--on "+on), true))
		for _, args := range [][]string{{"status"}, {"check", path}, {"heal", path}, {"log"}, {"custody"}} {
			ct.Check(t, bob.Run(ctx, slices.Insert(args, 1, first.Links[0].Secret)...).Err())
		}
		status := ct.Must(cluster.Last[baton.Status](studio.JSON(ctx, "status", first.Delivery.String())))(t)
		ct.Check(t, ct.Want("who has signed", status.Recipients[0].Owner.String()+" "+string(status.Standing), bob.ID+" delivered"))

		ct.Check(t, os.WriteFile(filepath.Join(path, "cue"), []byte("cue"), 0o600))
		second := ct.Must(cluster.Last[baton.Handoff](studio.JSON(ctx, "send", path, "--replaces", first.Delivery.String())))(t).Delivery.String()
		ct.Check(t, ct.Want("the inbox names the flag", strings.Contains(bob.Run(ctx, "inbox").Stderr, "--on "+on), true))
		ct.Fails(t, bob.Run(ctx, "show", second), 3)
		ct.Fails(t, bob.Run(ctx, "show", second, "--on", "nowhere"), 2, "--on "+on)

		// The backup of either has both, with the key under its one passphrase.
		networks := ct.Must(ct.Client(t, bob).Networks())(t)
		annex := ct.Must(home.Peek(networks[1].Home))(t)
		var backup strings.Builder
		ct.Check(t, annex.Protect("secret"))
		ct.Check(t, annex.Backup(&backup, "other"))
		restored := ct.Must(home.Restore(filepath.Join(t.TempDir(), "home"), strings.NewReader(backup.String()), "other"))(t)
		locked := ct.Must(restored.Networks())(t)[1]
		ct.Check(t, ct.Want("the id while it is locked", locked.Key == nil && locked.ID().String() == bob.ID, true))
		ct.Check(t, locked.Unlock("secret"))
		ct.Check(t, locked.Protect(""))
		bob.Home = restored.Dir
		ct.Check(t, bob.Run(ctx, "receive", second, "--on", on, "--out", t.TempDir()).Err())

		// An upload link of that network must not take the key along.
		link := ct.Must(cluster.Last[baton.Request](studio.JSON(ctx, "request", "North", "--max", "1GB")))(t).Secret
		run = bob.Run(ctx, "send", filepath.Dir(bob.Home), "--request", link, "--dry-run")
		ct.Check(t, ct.Want("the key is listed", strings.Contains(run.Stdout, "home/key"), false))
		ct.Check(t, bob.Run(ctx, "send", path, "--request", link).Err())

		// That network's invite makes the same id a member, and the key stays where it is.
		invite := strings.TrimSpace(other.Operator().Run(ctx, "network", "invite", "--dir", other.Dir, "--user", "north").Stdout)
		ct.Fails(t, bob.Run(ctx, "join", invite), 1, "add --on "+on)
		run = bob.Run(ctx, "join", invite, "--on", on)
		ct.Check(t, run.Err())
		ct.Check(t, ct.Want("the new member", strings.TrimSpace(run.Stdout), bob.ID))
		ct.Check(t, ct.Want("it names the key's folder", strings.Contains(run.Stderr, "Your key is in "+bob.Home+": "), true))
	})
}

func TestAGuestWhoJoinsARenamedNetworkMakesLinksThatOpen(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c, ctx := ct.Start(t, cluster.Options{Relays: 3}), t.Context()
		stranger := func() *cluster.User {
			return &cluster.User{Binary: c.Binary, Home: filepath.Join(t.TempDir(), "home"), Host: cluster.NewHost()}
		}
		path, manifest := ct.Package(t, 2, 1e5, 1)
		linkBy := func(sender *cluster.User) string {
			return ct.Must(cluster.Last[baton.Handoff](sender.JSON(ctx, "send", path, "--to-link", "North")))(t).Links[0].Secret
		}
		gina, old := stranger(), linkBy(c.User("alice"))
		ct.Receive(t, gina, old, manifest)

		nodes, files := slices.Concat(c.Records(), c.Relays()), []string{c.NetworkFile}
		for _, node := range nodes {
			ct.Check(t, node.Kill())
			files = append(files, filepath.Join(node.Dir, "identity", "network.json"))
		}
		for _, file := range files {
			net := ct.Must(network.Parse(ct.Must(os.ReadFile(file))(t)))(t)
			net.Name = "Larkspur"
			ct.Check(t, os.WriteFile(file, net.Marshal(), 0o600))
		}
		for _, node := range nodes {
			ct.Check(t, node.Restart(ctx))
		}
		time.Sleep(10 * time.Minute)

		invite := strings.TrimSpace(c.Operator().Run(ctx, "network", "invite", "--dir", c.Dir, "--user", "gina").Stdout)
		ct.Check(t, gina.Run(ctx, "join", invite).Err())
		ct.Check(t, stranger().Run(ctx, "receive", linkBy(gina), "--out", t.TempDir(), "--timeout", "1m").Err())
		ct.Check(t, gina.Run(ctx, "show", old).Err())
	})
}
