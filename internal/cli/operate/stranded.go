package operate

import (
	"context"

	"baton/internal/connect/transport"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/remote/follow"
	"baton/internal/role/authority"
)

// checkStranded refuses to withdraw a shared invite or an invite key whose volunteers may have all copies of a lot
// between them. The operator can't see who holds what, so that is any two volunteers on the roster.
func checkStranded(ctx context.Context, operator *authority.Authority, client *transport.Client, note authority.Issued) error {
	if note.Role == network.User {
		return nil
	}
	survey, err := follow.Ask(ctx, operator.Network, client, "")
	if err != nil {
		return err
	}
	seats := map[network.Serial]bool{}
	for _, part := range operator.WithFormer(note) {
		for _, seat := range operator.OpenSeats(part) {
			seats[part.Shared().Seat(seat)] = true
		}
	}
	volunteers := map[string]bool{}
	for _, relay := range survey.Roster.Relays() {
		if seats[relay.Serial] {
			volunteers[relay.Volunteer] = true
		}
	}
	if len(volunteers) < 2 {
		return nil
	}
	return fault.WithHint(
		fault.Usage.Errorf("%d volunteers of %s have relays on the network, which may hold a delivery's only copies, and nobody copies from a withdrawn relay", len(volunteers), note.Name),
		"have them run `baton relay drain` first, and wait until they have left the roster; or withdraw one volunteer at a time, whenever `baton network status` shows no repair; or give --undrained to risk the loss")
}
