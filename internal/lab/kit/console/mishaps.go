package console

import (
	"net"
	"os"
	"path/filepath"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/wire"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
	"baton/internal/storage/nodedir"
)

// Hours returns the flag for a relay that works between two times, which count from now.
func Hours(from, until time.Duration) string {
	clock := func(after time.Duration) string { return time.Now().Add(after).Format(time.TimeOnly) }
	return "--hours " + clock(from) + "-" + clock(until)
}

// SetOldHours is [Console.Set] for a relay that has always had those hours, and so gets no grace to hand its lots on.
func (c Console) SetOldHours(relay *cluster.Node, hours string) {
	c.Helper()
	c.Shut(relay)
	ct.Check(c, os.Remove(filepath.Join(relay.Dir, "traffic.json")))
	c.Set(relay, hours)
}

// Relay returns what `baton relay status` tells a relay's volunteer.
func (c Console) Relay(name string) wire.RelayStatus {
	c.Helper()
	return Last[wire.RelayStatus](c, name, "relay status --dir $"+name)
}

// Lots returns the files of the lots that the relays have signed for.
func Lots(relays ...*cluster.Node) (paths []string) {
	for _, relay := range relays {
		paths = append(paths, relay.Files("*.lot")...)
	}
	return paths
}

// Destroy kills relays and deletes their stores.
func (c Console) Destroy(relays ...*cluster.Node) {
	c.Helper()
	c.Kill(relays...)
	for _, relay := range relays {
		ct.Check(c, os.RemoveAll(filepath.Join(relay.Dir, "store")))
	}
}

// Spoil changes files in place.
func (c Console) Spoil(paths []string, change func(data []byte)) {
	c.Helper()
	Equal(c, "whether there are files to spoil", len(paths) > 0, true)
	for _, path := range paths {
		data := ct.Must(os.ReadFile(path))(c)
		change(data)
		file := ct.Must(os.OpenFile(path, os.O_WRONLY, 0))(c)
		ct.Must(file.Write(data))(c)
		ct.Check(c, file.Close())
		ct.AwaitClosed(c, path)
	}
}

// Freeze pauses nodes.
func (c Console) Freeze(nodes ...*cluster.Node) {
	c.Helper()
	for _, node := range nodes {
		ct.Check(c, node.Pause())
	}
}

// Thaw undoes [Console.Freeze].
func (c Console) Thaw(nodes ...*cluster.Node) {
	c.Helper()
	for _, node := range nodes {
		ct.Check(c, node.Resume())
	}
}

// Runs ends the test if a command has ended.
func (c Console) Runs(command *cluster.Process) {
	c.Helper()
	select {
	case <-command.Done():
		c.Fatalf("a command ended too soon: %v", &cluster.ExitError{Result: command.Wait()})
	default:
	}
}

// Same ends the test unless got is a copy of the file or folder want.
func (c Console) Same(got, want string) {
	c.Helper()
	ct.Check(c, ct.Must(sample.Describe(c.Path(want)))(c).Check(c.Path(got)))
}

// NewRecord makes the folder of a record node on a new machine. [Console.Restart] starts it with the draft of that name.
func (c Console) NewRecord(draft string) *cluster.Node {
	c.Helper()
	node := ct.Must(c.NewRecordNode(c.Context(), c.Path(draft)))(c)
	c.ListenAt(node, node.Addr)
	return node
}

// ListenAt has a node listen only at addr from its next start.
func (c Console) ListenAt(node *cluster.Node, addr string) {
	c.Helper()
	settings := ct.Must(nodedir.Inspect(node.Dir))(c)
	node.Addr, settings.Listen = addr, addr
	ct.Check(c, settings.Save())
}

// TakePort listens at the address of a node that is down, as another program on its host would.
func (c Console) TakePort(node *cluster.Node) net.Listener {
	c.Helper()
	return ct.Must(transport.Sockets.Listen(node.Host.NewProgram().Context(c.Context()), node.Addr))(c)
}
