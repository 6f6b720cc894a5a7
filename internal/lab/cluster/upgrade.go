package cluster

import "context"

// Install makes binary the program of the users, the operator and new relays.
// Nodes keep theirs until [Cluster.Upgrade]. No command may be starting meanwhile.
func (c *Cluster) Install(binary string) {
	c.Binary = binary
	for _, user := range c.users {
		user.Binary = binary
	}
}

// Upgrade stops all of nodes, and then starts them with the installed program.
func (c *Cluster) Upgrade(ctx context.Context, nodes ...*Node) error {
	for _, node := range nodes {
		if err := node.Kill(); err != nil {
			return err
		}
	}
	for _, node := range nodes {
		node.Command[0] = c.Binary
		if err := node.Restart(ctx); err != nil {
			return err
		}
	}
	return nil
}
