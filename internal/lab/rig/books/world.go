package books

import (
	"context"
	"net/netip"
	"path/filepath"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/lab/cluster"
	"baton/internal/lab/kit/recordtest"
	"baton/internal/storage/nodedir"
)

const (
	recordNodes = 5
	// What every relay declares.
	capacity = 4e12
	uplink   = 1e9 / 8
)

// A world is the same in every process that is given its port. All nodes share
// that port, each on a loopback address of its own, which leaves the machine's
// other ports to the connections.
type world struct {
	*recordtest.World
	port uint16
}

func newWorld(port uint16) world {
	w := world{recordtest.NewWorld(recordNodes), port}
	w.Net.Timers.Audit = 1000 * time.Hour // there is no data to prove
	w.Net.Timers.Heartbeat = time.Second  // for the shortest lease; the played senders have no heartbeat
	w.Net.Format = delivery.NewestFormat
	for i := range w.Net.Records {
		w.Net.Records[i].Addr = w.addr(i - recordNodes)
	}
	return w
}

// addr returns the address of a relay. Record nodes have the numbers below 0.
func (w world) addr(i int) string {
	i += recordNodes
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, byte(1 + i>>16), byte(i >> 8), byte(i)}), w.port).String()
}

func (w world) recordNode(i int, dir string) *nodedir.Node {
	return &nodedir.Node{Role: nodedir.Record, Dir: dir, Key: w.Nodes[i], Network: w.Net, Listen: w.Net.Records[i].Addr}
}

func (w world) relayNode(i int, dir string) *nodedir.Node {
	m := w.Relay(i)
	return &nodedir.Node{
		Role: nodedir.Relay, Dir: dir, Key: m.Key, Network: w.Net, Listen: w.addr(i),
		Relay: nodedir.RelaySettings{Member: m.Membership, Addr: w.addr(i), Capacity: capacity, Uplink: uplink},
	}
}

// launch makes a node's folder, and runs baton on it.
func launch(ctx context.Context, binary string, dir *nodedir.Node, node *cluster.Node) error {
	if err := nodedir.Init(dir); err != nil {
		return err
	}
	node.Name, node.Role, node.Dir, node.Addr = filepath.Base(dir.Dir), string(dir.Role), dir.Dir, dir.Listen
	node.Command = []string{binary, node.Role, "run", "--dir", node.Dir}
	return node.Restart(ctx)
}
