package wire

import (
	"cmp"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
)

// The calls that gateways need.
var (
	// Gateways swaps lists of gateways, so that both sides have the later one. Every node answers anyone.
	Gateways = Call[GatewayNews, GatewayNews]{"/v2/gateways", 8 << 10, 8 << 10}
	// RecordPayer asks whose share of a gateway a key may use. It is for gateways.
	RecordPayer = Call[Caller, Payer]{"/v2/record/payer", 128, 128}
)

// GatewayNews has a signed network.GatewayList and a signed network.WebList, if they are known.
type GatewayNews struct {
	List *signed.Message `cbor:",omitempty"`
	Web  *signed.Message `cbor:",omitempty"`
}

// GatewaysOf returns what n knows.
func GatewaysOf(n *network.Network) GatewayNews {
	return GatewayNews{n.SignedGateways(), n.SignedWeb()}
}

// Give calls take with each list, and returns the first error.
func (g GatewayNews) Give(take func(*signed.Message) error) error {
	return cmp.Or(take(g.List), take(g.Web))
}

// A Caller is a key whose holder has authenticated to a gateway.
type Caller struct {
	Key identity.ID
	// Delivery is set if Key is an unused link's, since record nodes can find such a key only by its delivery.
	Delivery delivery.ID `cbor:",omitzero"`
}

// A Payer is the member that a key belongs to, or who has sent it a link. It is zero if the key has no business with relays.
type Payer struct {
	Member identity.ID `cbor:",omitzero"`
}
