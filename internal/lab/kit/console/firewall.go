package console

import (
	"slices"

	"baton/internal/lab/cluster"
	"baton/internal/lab/kit/memnet"
)

// Firewall drops each new call to the nodes, unless admits passes its caller. Open connections go on.
func Firewall(nodes []*cluster.Node, admits func(caller *memnet.Host) bool) {
	for _, node := range nodes {
		node.Host.SetFirewall(func(caller *memnet.Host) memnet.Verdict {
			if admits(caller) {
				return memnet.Admit
			}
			return memnet.Drop
		})
	}
}

// Among reports whether host is the machine of one of the nodes.
func Among(nodes []*cluster.Node, host *memnet.Host) bool {
	return slices.ContainsFunc(nodes, func(node *cluster.Node) bool { return node.Host == host })
}

// Separate gives two groups of nodes a [Firewall] against each other.
func Separate(some, others []*cluster.Node) {
	Firewall(some, func(caller *memnet.Host) bool { return !Among(others, caller) })
	Firewall(others, func(caller *memnet.Host) bool { return !Among(some, caller) })
}
