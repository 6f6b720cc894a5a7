package operate

import (
	"context"

	"baton/internal/connect/transport"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/remote/follow"
	"baton/internal/role/authority"
)

// checkStranded refuses to withdraw a shared invite or an invite key whose volunteers may have all copies of a lot
// between them. The operator can't see who holds what, so that is any two volunteers that are not known to have drained.
func checkStranded(ctx context.Context, operator *authority.Authority, client *transport.Client, note authority.Issued) error {
	var seats []network.Serial
	for _, part := range operator.WithFormer(note) {
		seats = append(seats, operator.RelaySeats(part)...)
	}
	if len(seats) < 2 {
		return nil
	}
	undrained, err := countUndrained(ctx, operator.Network, client, seats)
	if err != nil || undrained < 2 {
		return err
	}
	return fault.WithHint(
		fault.Usage.Errorf("%d volunteers of %s are not known to have drained; their relays may hold a delivery's only copies, and nobody copies from a withdrawn relay", undrained, note.Name),
		"have them run `baton relay drain` first, and wait until they have left the roster; or give --undrained, which loses whatever only they hold")
}

// countUndrained returns how many volunteers have a relay in one of seats that is up, or away and may return. If the
// record nodes can't name all relays that are away, any other seat counts as a volunteer too.
func countUndrained(ctx context.Context, net *network.Network, client *transport.Client, seats []network.Serial) (int, error) {
	survey, err := follow.Ask(ctx, net, client, "")
	if err != nil {
		return 0, err
	}
	away, known := follow.AskAbsences(ctx, net, client)
	volunteerOf := map[network.Serial]string{}
	for _, relay := range survey.Roster.Relays() {
		volunteerOf[relay.Serial] = relay.Volunteer
	}
	for _, left := range away.Latest {
		volunteerOf[left.Serial] = left.Volunteer
	}
	volunteers, unknown := map[string]bool{}, 0
	for _, seat := range seats {
		if volunteer, seen := volunteerOf[seat]; seen {
			volunteers[volunteer] = true
		} else if !known || len(away.Latest) >= wire.MaxAbsences/2 { // lists that are cut may agree only in part
			unknown++
		}
	}
	return len(volunteers) + unknown, nil
}
