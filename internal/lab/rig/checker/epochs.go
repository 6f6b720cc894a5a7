package checker

import (
	"fmt"
	"slices"
	"time"

	"baton/internal/core/epoch"
	"baton/internal/lab/rig/history"
)

// Changes counts the changes of epoch that ended.
const Changes = "changes of epoch"

// gossip is the longest that record nodes take to share their timestamps.
const gossip = 15 * time.Second

type change struct {
	span
	*history.Change
}

// checkEpochs wants every change to end, one chain that all parties agree on, and no
// proof from an epoch that was over.
func (c *checker) checkEpochs() {
	for _, ch := range c.changes {
		if !ch.Done {
			c.broke(Epoch, "the change to epoch %d, from %s, never ended", ch.Number, clock(ch.start))
			continue
		}
		c.Counts[Changes]++
		for _, f := range c.faults {
			if f.start.Before(ch.end) && f.end.After(ch.start) && slices.ContainsFunc(f.Nodes, func(node string) bool { return !isRelay(node) }) {
				c.Counts["faults on record nodes during a change"]++
			}
		}
	}
	var longest []history.Epoch
	for _, e := range c.events {
		if e.Chain != nil {
			longest = c.checkChain(e.Chain, longest)
		}
	}
	for _, cmd := range c.commands {
		if cmd.Across {
			if c.Counts["proofs verified with the first file or the last"]++; cmd.Code != 0 {
				c.broke(Proof, "%s failed with the file of another epoch: %s", cmd, cmd.Stderr)
			}
		}
		for _, ch := range c.changes {
			if cmd.Epoch != nil && *cmd.Epoch < ch.Number && ch.Done && ch.end.Before(cmd.start) {
				c.broke(Epoch, "%s is signed by epoch %d, which was over at %s", cmd, *cmd.Epoch, clock(ch.end))
			}
		}
	}
}

// checkChain judges one party's chain against the longest so far, and returns the longer.
func (c *checker) checkChain(chain *history.Chain, longest []history.Epoch) []history.Epoch {
	for number, e := range chain.Epochs {
		if number < len(longest) && e.Hash != longest[number].Hash {
			c.broke(Epoch, "%.12s has another epoch %d than the others", chain.Holder, number)
			return longest
		}
		if number > 0 {
			if err := closed(chain.Epochs[number-1], e.Closers); err != nil {
				c.broke(Epoch, "%.12s went on to epoch %d: %v", chain.Holder, number, err)
			}
		}
	}
	if len(chain.Epochs) > len(longest) {
		return chain.Epochs
	}
	return longest
}

func closed(e history.Epoch, closers []string) error {
	own := slices.DeleteFunc(slices.Clone(e.Nodes), func(node string) bool { return !slices.Contains(closers, node) })
	if due := (epoch.Size{Nodes: len(e.Nodes), Faulty: e.Faulty}).Closers(false); len(own) < due {
		return fmt.Errorf("%d nodes of the one before had closed, where %d must", len(own), due)
	}
	return nil
}

// absent reports whether the record node that cmd asked was, at some time in it, not one of the network's.
func (c *checker) absent(cmd command) bool {
	return cmd.Verb == history.Status && slices.ContainsFunc(c.changes, func(ch change) bool {
		return cmd.Target == ch.Leaves && cmd.end.After(ch.start) || cmd.Target == ch.Joins && cmd.start.Before(ch.end)
	})
}

// redated reports whether a change can have left a statement, which was written then, for the next epoch to timestamp.
func (c *checker) redated(written span) bool {
	return slices.ContainsFunc(c.changes, func(ch change) bool { return ch.end.After(written.start) && ch.start.Before(written.end.Add(gossip)) })
}
