package operate

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
)

// formerTimeout is short, since the address of a node that has left may be silent for good.
const formerTimeout = time.Second

// A rollCall holds the states reported by the record nodes of an epoch, of the previous epoch and of the next one's
// draft.
type rollCall struct {
	net    *network.Network
	states map[identity.ID]wire.NodeState // of those that answered
	failed map[identity.ID]error          // the others
	draft  *signed.Message                // the operator's, or else one that a node has approved
	next   network.Epoch
	astray []network.Peer // nodes of the epoch that don't answer at the draft's new address
}

func callRoll(ctx context.Context, n *network.Network, key *identity.Key, pending *signed.Message) rollCall {
	client := transport.NewUserClient(key, new(transport.Line), n)
	defer client.Close()
	r := rollCall{net: n, states: map[identity.ID]wire.NodeState{}, failed: map[identity.ID]error{}}
	var mu sync.Mutex
	var group sync.WaitGroup
	ask := func(peers []network.Peer, timeout time.Duration) {
		for _, peer := range peers {
			group.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, timeout)
				defer cancel()
				state, err := transport.Do(ctx, client, peer, wire.RecordState, wire.None{})
				mu.Lock()
				defer mu.Unlock()
				if err == nil {
					r.states[peer.ID] = state
				} else {
					r.failed[peer.ID] = err
				}
			})
		}
	}
	ask(n.Records, surveyTimeout/2)
	ask(r.former(), formerTimeout)
	group.Wait()
	r.consider(pending)
	for _, peer := range n.Records {
		r.consider(r.states[peer.ID].Draft)
	}
	moved := slices.DeleteFunc(slices.Clone(r.next.Records), func(p network.Peer) bool { return !n.IsRecordNode(p.ID) || slices.Contains(n.Records, p) })
	for _, peer := range moved {
		delete(r.failed, peer.ID)
	}
	ask(slices.Concat(moved, r.outside(r.next.Records)), formerTimeout)
	group.Wait()
	for _, peer := range moved {
		if err := r.failed[peer.ID]; err != nil {
			r.astray = append(r.astray, peer)
			delete(r.failed, peer.ID)
		}
	}
	return r
}

func (r *rollCall) consider(draft *signed.Message) {
	if r.draft == nil && draft != nil {
		if next, err := r.net.OpenDraft(*draft); err == nil {
			r.draft, r.next = draft, next
		}
	}
}

// outside returns the peers that are not record nodes of the epoch.
func (r rollCall) outside(peers []network.Peer) []network.Peer {
	return slices.DeleteFunc(slices.Clone(peers), func(p network.Peer) bool { return r.net.IsRecordNode(p.ID) })
}

func (r rollCall) former() []network.Peer {
	if before := r.net.Previous(); before != nil {
		return r.outside(before.Records)
	}
	return nil
}

// those names the peers whose state satisfies holds. A peer that did not answer has the zero state.
func (r rollCall) those(peers []network.Peer, holds func(wire.NodeState) bool) (names []string) {
	for _, peer := range peers {
		if holds(r.states[peer.ID]) {
			names = append(names, peer.ID.Short())
		}
	}
	return names
}

// silent sorts the peers that reported no state by the cause. A peer that refused the caller is running, and is in
// neither list.
func (r rollCall) silent(peers []network.Peer) (stopped, unreached []string) {
	for _, peer := range peers {
		switch err := r.failed[peer.ID]; {
		case transport.OnTheWay(err) != nil: // a failure on the path says nothing about the node
		case notListening(err):
			stopped = append(stopped, peer.ID.Short())
		case err != nil && !wire.Forbidden.Has(err):
			unreached = append(unreached, peer.ID.Short()+" at "+peer.Addr)
		}
	}
	return stopped, unreached
}

func at(stage wire.Stage) func(wire.NodeState) bool {
	return func(s wire.NodeState) bool { return s.Stage == stage }
}

func answers(s wire.NodeState) bool { return s.Stage != "" }

// tooOldFor names the peers that answer, and don't know a format.
func (r rollCall) tooOldFor(peers []network.Peer, format delivery.Format) []string {
	return r.those(peers, func(s wire.NodeState) bool { return answers(s) && !s.Knows(format) })
}

// awaitedHandover returns the step to take if too few nodes of an epoch are able to hand the record over to a draft.
func (r rollCall) awaitedHandover(from *network.Network, draft digest.Hash, able func(wire.NodeState) bool) []string {
	size, left := from.Size(), r.those(from.Records, able)
	rescuers := r.those(from.Records, func(s wire.NodeState) bool { return s.Rescue == draft })
	need := size.Handover(false).Least
	if len(left) >= need || need == size.Handover(true).Least || size.IsRescue(len(rescuers)) {
		return nil
	}
	return []string{fmt.Sprintf("the change waits until %d of the %d nodes of epoch %d can hand the record over, and %d can. "+
		"If no more will come back, run `baton record approve --rescue` on those that are left; its help states the risk", need, size.Nodes, from.Epoch, len(left))}
}

// steps returns what operators must do next.
func (r rollCall) steps() []string {
	steps := []string{}
	add := func(names []string, format string) {
		if len(names) > 0 {
			steps = append(steps, fmt.Sprintf(format, strings.Join(names, ", ")))
		}
	}
	nodes := r.net.Records
	staying := slices.DeleteFunc(slices.Clone(nodes), func(p network.Peer) bool { return r.draft != nil && !network.Lists(r.next.Records, p.ID) })
	const replace = "; replace one that is gone for good with `baton network change --remove NODE --add CARD`"
	const unanswered = "find out why %s does not answer: its machine may be off, or a firewall may drop calls to that port"
	stopped, unreached := r.silent(staying)
	add(stopped, "start %s"+replace)
	add(unreached, unanswered+replace)
	add(r.those(nodes, func(s wire.NodeState) bool { return hasLostFormat(r.net, s) }),
		"start %s once with `baton record run --network` and the file that `baton network init` made: an older program has dropped the format from its copy")
	if r.draft == nil {
		add(r.tooOldFor(nodes, r.net.Offers()), fmt.Sprintf("upgrade and restart %%s, which can't take part in the network's format %d", r.net.Offers()))
	} else {
		counts := func(s wire.NodeState) bool { return s.Knows(r.net.Offers()) }
		approved := func(s wire.NodeState) bool { return s.Draft != nil && s.Draft.Hash() == r.draft.Hash() && counts(s) }
		if lacking := r.net.Size().Closers(r.next.Rival) - len(r.those(nodes, approved)); lacking > 0 {
			add(r.those(nodes, func(s wire.NodeState) bool { return !approved(s) }),
				fmt.Sprintf("the draft %.16s of epoch %d needs `baton record approve` on %d more of %%s", r.draft.Hash(), r.next.Number, lacking))
		}
		format := r.net.OffersAfter(r.next)
		add(r.tooOldFor(r.next.Records, format), fmt.Sprintf("upgrade and restart %%s, which can't take part in the draft's format %d", format))
		steps = append(steps, r.awaitedHandover(r.net, r.draft.Hash(), func(s wire.NodeState) bool { return s.CanHandOver() && counts(s) })...)
		add(r.those(slices.Concat(nodes, r.outside(r.next.Records)), func(s wire.NodeState) bool { return s.Trouble != "" && approved(s) }),
			"mend the disk of %s: until a node can write, neither it nor its approval counts for the change")
		for _, peer := range r.astray {
			steps = append(steps, fmt.Sprintf("have %s answer at %s, which the draft gives it; if that is a mistake, sign another draft with `baton network change --instead`", peer.ID.Short(), peer.Addr))
		}
		stopped, unreached = r.silent(r.outside(r.next.Records))
		add(stopped, "start the new node %s with `baton record run --network` and the draft's file; if it runs, a firewall turns calls to its port away")
		add(unreached, unanswered)
		add(r.those(r.outside(r.next.Records), at(wire.Retired)), "start the new node %s again, with `baton record run --network` and the draft's file")
		add(r.those(r.outside(r.next.Records), func(s wire.NodeState) bool { return s.Stage == wire.Copying && counts(s) }), "wait while %s copies the record from the nodes that have approved")
	}
	serving := r.those(nodes, func(s wire.NodeState) bool {
		return s.Stage == wire.Serving && s.Epoch == r.net.Epoch && s.Knows(r.net.Offers())
	})
	// A node erases its key only when it has seen a quorum take over, whether or not that quorum is up just now.
	add(r.those(r.former(), func(s wire.NodeState) bool { return s.KeyErased }), "switch off %s, which has erased its key, and destroy the backups of that key")
	withKey := r.those(r.former(), func(s wire.NodeState) bool { return answers(s) && !s.KeyErased })
	if len(serving) >= r.net.Quorum() {
		add(withKey, "switch off %s, and destroy its key and the backups of that")
	} else {
		add(withKey, "keep %s running until a quorum has taken over")
		if len(r.those(nodes, at(wire.Starting))) > 0 {
			add(r.those(r.former(), at("")), "start the former node %s if you can: the others may still need its record")
			if before := r.net.Previous(); before != nil && len(serving) <= r.net.Faulty { // with more nodes serving, the rest take the record from them
				steps = append(steps, r.awaitedHandover(before, r.net.Hash(), answers)...)
			}
		}
	}
	versions := map[string]bool{}
	for _, peer := range nodes {
		if state, ok := r.states[peer.ID]; ok {
			versions[state.Version] = true
		}
	}
	if len(versions) > 1 {
		steps = append(steps, "finish the upgrade: the record nodes run different versions")
	}
	return steps
}
