package operate

import (
	"context"
	"errors"
	"slices"

	"baton/internal/connect/transport"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/remote/follow"
	"baton/internal/storage/nodedir"
	"baton/internal/system/wait"
)

var errShut = errors.New("the record nodes can open no new connection to it")

// askCallBack has record nodes open a new connection to node. Their usual calls don't show that they can, since a
// firewall that shuts a port lets old connections go on. If no record node tries, both results are false.
func askCallBack(ctx context.Context, node *nodedir.Node, records []network.Peer) (reached, shut bool) {
	client := transport.NewClient(node.Key, new(transport.Line))
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	others := slices.DeleteFunc(slices.Clone(records), func(p network.Peer) bool { return p.ID == node.Key.ID() })
	for _, err := range wait.Each(others, func(p network.Peer) (wire.None, error) {
		return transport.Do(ctx, client, p, wire.RecordCallBack, wire.None{})
	}) {
		if err == nil {
			return true, false
		}
		shut = shut || wire.Unreachable.Has(err)
	}
	return false, shut
}

// answering returns the record nodes that have answered a survey.
func answering(survey follow.Survey) (records []network.Peer) {
	for _, answer := range survey.Nodes {
		if answer.Err == nil {
			records = append(records, answer.Peer)
		}
	}
	return records
}

// judgeReach returns what is wrong with the way to a record node or a gateway. own is the result of this machine's
// call to its public address, which a router may not allow, and a firewall may treat otherwise.
func judgeReach(ctx context.Context, node *nodedir.Node, survey follow.Survey, own error, hint string) (_ finding, wrong bool) {
	const check = "reachability"
	switch reached, shut := askCallBack(ctx, node, answering(survey)); {
	case own != nil && reached:
		return finding{check, warned, "a record node can connect to it, but this machine can't: " + own.Error(), "that is harmless behind a router without NAT loopback"}, true
	case own != nil:
		return finding{check, problem, own.Error(), hint}, true
	case shut:
		return finding{check, problem, errShut.Error(), hint}, true
	}
	return finding{}, false
}
