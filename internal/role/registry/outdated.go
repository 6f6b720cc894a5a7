package registry

import (
	"context"

	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
)

// format returns that of the network's new deliveries.
func (s *Service) format() delivery.Format { return s.config.Node.Network.Newest().Offers() }

// onlyUpTo returns the [roster.Relay.OnlyUpTo] of the relay that makes a request.
func onlyUpTo(request context.Context) delivery.Format {
	if format := transport.CallersFormat(request); format < delivery.NewestFormat {
		return format
	}
	return 0
}

// urgeUpgrade returns a refusal for a relay that has just been listed, if it is too old for the network's new
// deliveries. A refusal is the only text from a record node that it logs. It repeats the check-in, which then needs
// no dial-back and succeeds. Only one node tells each relay, which would else take itself to be unreachable.
func (s *Service) urgeUpgrade(entry roster.Relay) error {
	net := s.config.Node.Network.Newest()
	if entry.Takes(net.Offers()) || net.Records[int(entry.ID[0])%len(net.Records)].ID != s.config.Node.Key.ID() {
		return nil
	}
	return wire.Conflict.Refuse("new deliveries need a newer baton: upgrade this relay. Until then it keeps and serves what it has, and gets nothing new")
}
