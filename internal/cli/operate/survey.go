package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/printable"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/home"
	"baton/internal/remote/chain"
	"baton/internal/remote/follow"
	"baton/internal/role/authority"
	"baton/internal/storage/nodedir"
)

// surveyTimeout is how long a silent record node is waited for.
const surveyTimeout = 6 * time.Second

// findNetwork returns the network that dir or file names, or else the one that
// the user has joined, and the key with which to ask about it.
func findNetwork(ctx context.Context, dir, file string) (*network.Network, *identity.Key, error) {
	if dir != "" {
		if node, err := inspectAsOwner(dir); err == nil && node.Network != nil {
			followEpochs(node)
			return node.Network, node.Key, nil
		} else if errors.Is(err, nodedir.ErrKeyErased) {
			return nil, nil, err
		}
		if operator, err := authority.Open(dir); err == nil {
			return operator.Network, operator.Key, nil
		}
		file = filepath.Join(dir, authority.NetworkFile)
	}
	h, err := openHome(ctx)
	if file != "" {
		n, readErr := authority.ReadNetwork(file)
		if err != nil {
			return n, identity.NewKey(), readErr // the record nodes will explain why they refuse a new key
		}
		return n, h.Key, readErr
	}
	if errors.Is(err, home.ErrNotJoined) {
		return nil, nil, fault.WithHint(fault.Usage.Errorf("no network is named, and you have joined none"), "pass --dir")
	} else if err != nil {
		return nil, nil, err
	}
	return h.Network, h.Key, nil
}

// followEpochs makes node store later epochs, and ask the relays on its saved roster for them.
func followEpochs(node *nodedir.Node) {
	node.Network.Hold(follow.Holder(node.KeepEpoch, func() *roster.Roster { return follow.Saved(node) }))
}

func openHome(ctx context.Context) (*home.Home, error) {
	dir, err := home.Locate(ctx)
	if err != nil {
		return nil, err
	}
	return home.Peek(dir)
}

// A troubleError is a node's own account of why it can't serve, which says more than its refusals.
type troubleError string

func (e troubleError) Error() string { return string(e) }

// serves returns nil if a record node says that it can vote and write.
func serves(ctx context.Context, client *transport.Client, n *network.Network, peer network.Peer) error {
	state, err := transport.Do(ctx, client, peer, wire.RecordState, wire.None{})
	return cmp.Or(err, checkState(n, peer, state))
}

func checkState(n *network.Network, peer network.Peer, state wire.NodeState) error {
	switch {
	case !state.Knows(n.Offers()):
		return transport.Blame(peer, troubleError(fmt.Sprintf("its program is too old for the network's format %d", n.Offers())))
	case hasLostFormat(n, state):
		return transport.Blame(peer, troubleError(fmt.Sprintf("its copy of the network's file lacks format %d", n.Offers())))
	case state.Trouble != "":
		return transport.Blame(peer, troubleError(printable.Text(wire.Shown(state.Trouble))))
	case state.Stage == wire.Serving:
		return nil
	}
	return transport.Blame(peer, errors.New(stageText(state.Stage)))
}

func stageText(stage wire.Stage) string {
	return cmp.Or(map[wire.Stage]string{
		wire.Copying:  "it is being added, and copies the record",
		wire.Prepared: "it is being added, and waits for the change to be approved",
		wire.Starting: "the record node is catching up with the others",
		wire.Closed:   "the record nodes are changing to their next epoch",
		wire.Retired:  "it has been removed from the network, or is new and was started without the draft that adds it",
	}[stage], "it does not serve")
}

// recordHealth asks the record node that runs from node's folder on this machine.
func recordHealth(ctx context.Context, node *nodedir.Node) error {
	state, err := recordState(ctx, node)
	switch err = cmp.Or(err, checkState(node.Network.Newest(), node.Local(), state)); {
	case err != nil:
		return err
	case state.CutOff:
		return errors.New("it reaches too few of the other record nodes to vote")
	case state.Unreached:
		return errUnreached
	}
	if _, shut := askCallBack(ctx, node, node.Network.Newest().Records); shut {
		return errShut
	}
	return nil
}

var errUnreached = errors.New("the other record nodes' calls don't arrive")

func recordState(ctx context.Context, node *nodedir.Node) (wire.NodeState, error) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	client := transport.NewLocalClient(node.Key)
	defer client.Close()
	return transport.Do(ctx, client, node.Calling(), wire.RecordState, wire.None{})
}

// surveyNetwork asks every record node, using key. A node that serves the roster but can't vote or write gets that as
// its error.
func surveyNetwork(ctx context.Context, n *network.Network, key *identity.Key) (follow.Survey, error) {
	for {
		asked := n.Newest()
		if survey, err := surveyEpoch(ctx, asked, key); asked.Newest() == asked {
			return survey, err
		}
	}
}

func surveyEpoch(ctx context.Context, n *network.Network, key *identity.Key) (follow.Survey, error) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	client := transport.NewUserClient(key, new(transport.Line), n)
	defer client.Close()
	var group sync.WaitGroup
	unready := make([]error, len(n.Records))
	for i, peer := range n.Records {
		group.Go(func() { unready[i] = cmp.Or(serves(ctx, client, n, peer), RecordReady(ctx, client, peer)) })
	}
	seeking, found := context.WithCancel(ctx)
	defer found()
	group.Go(func() { chain.Seek(seeking, client, n) })
	survey, err := follow.AskAll(ctx, n, client)
	if err == nil {
		found()
	} else if n.Newest() != n {
		cancel()
	}
	group.Wait()
	for i := range survey.Nodes {
		if _, troubled := errors.AsType[troubleError](unready[i]); troubled || survey.Nodes[i].Err == nil {
			survey.Nodes[i].Err = unready[i]
		}
	}
	return survey, err
}
