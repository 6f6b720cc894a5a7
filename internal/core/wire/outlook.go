package wire

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
)

// MaxTroubled bounds the deliveries that an [Outlook] names.
const MaxTroubled = 1024

// RecordOutlook asks a record node how the network stands after its losses. It is for members.
var RecordOutlook = Call[None, Outlook]{"/v2/record/outlook", 16, 1<<10 + MaxTroubled*128}

// An Outlook is what one record node knows of a shock and its aftermath.
type Outlook struct {
	// Left of Of relays went within an hour, Ago before now. All are 0 unless that was a fifth of them, within a day.
	Left, Of int
	Ago      time.Duration
	// Admitted is what the live deliveries take on relays, and Limit what admission may promise at three copies.
	Admitted, Limit int64
	// OnOldRelays is how much of Admitted lies on relays that get no new deliveries.
	OnOldRelays int64 `cbor:",omitempty"`
	// Bearable is what admission would promise if relays churned. It is 0 unless Limit is higher, because admission counts
	// on the best few volunteers to stay.
	Bearable int64 `cbor:",omitempty"`
	Braked   bool  // offers wait because repair is behind
	// Troubled has the lost deliveries first. Only the root key and the record nodes are told of them.
	Troubled codec.List[Troubled] `cbor:",omitempty"`
}

// Troubled names a delivery that is endangered, lost or may be lost.
type Troubled struct {
	_        struct{} `cbor:",toarray"`
	Delivery delivery.ID
	Sender   identity.ID
	Verdict  placement.Verdict
}

// ByTrouble orders deliveries: the lost ones, those that may be lost, and the endangered ones, each by id.
func ByTrouble(a, b Troubled) int {
	rank := func(t Troubled) int {
		return slices.Index([]placement.Verdict{custody.Unknown, placement.Lost}, t.Verdict)
	}
	return cmp.Or(rank(b)-rank(a), bytes.Compare(a.Delivery[:], b.Delivery[:]))
}
