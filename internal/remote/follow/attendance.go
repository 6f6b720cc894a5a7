package follow

import (
	"cmp"
	"context"
	"slices"

	"baton/internal/connect/transport"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/system/wait"
)

// AskAbsences returns the relays that are away, as far as at least one honest record node says so. It takes a
// quorum, since a node on an old disk knows of none until it has asked the others.
func AskAbsences(ctx context.Context, net *network.Network, client *transport.Client) (all wire.Absences, ok bool) {
	return AskAbsencesWithin(ctx, net, client, roster.Filter{})
}

// AskAbsencesWithin is like [AskAbsences], for a caller that cares only for some relays. It may name others too.
func AskAbsencesWithin(ctx context.Context, net *network.Network, client *transport.Client, allowed roster.Filter) (all wire.Absences, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, locateTimeout)
	defer cancel()
	net = net.Newest()
	var lists []wire.Absences
	for list, err := range wait.Each(net.Records, func(node network.Peer) (wire.Absences, error) {
		return transport.Do(ctx, client, node, wire.AttendanceWithin, wire.Allowed{Regions: allowed.Regions, Volunteers: allowed.Volunteers})
	}) {
		if err == nil && len(list.Latest) <= wire.MaxAbsences {
			lists = append(lists, list)
		}
	}
	if len(lists) < net.Quorum() {
		return all, false
	}
	return agreed(lists, net.Faulty), true
}

// agreed lists the relays that more than faulty nodes name. A node's list then counts as complete only from its
// last entry that was left out.
func agreed(lists []wire.Absences, faulty int) (all wire.Absences) {
	horizons := make([]int64, len(lists))
	for i, list := range lists {
		horizons[i] = list.Since
		for _, left := range list.Latest {
			same := func(other wire.Absence) bool { other.At = left.At; return other == left }
			witnesses := slices.DeleteFunc(slices.Clone(lists), func(other wire.Absences) bool { return !slices.ContainsFunc(other.Latest, same) })
			switch at := slices.IndexFunc(all.Latest, same); {
			case len(witnesses) <= faulty:
				horizons[i] = max(horizons[i], left.At)
			case at < 0:
				all.Latest = append(all.Latest, left)
			default:
				all.Latest[at].At = max(all.Latest[at].At, left.At)
			}
		}
	}
	slices.Sort(horizons)
	slices.SortFunc(all.Latest, func(a, b wire.Absence) int { return cmp.Compare(a.At, b.At) })
	all.Since = horizons[faulty]
	return all
}
