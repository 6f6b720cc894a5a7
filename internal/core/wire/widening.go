package wire

import (
	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/signed"
)

// RecordWidenings returns the sender's amendments that allow more holders of a delivery.
var RecordWidenings = Call[delivery.ID, codec.List[signed.Message]]{"/v2/record/widenings", 64, 1 << 20}

// Widenings is [RecordWidenings] among relays, for while the record nodes are down.
var Widenings = Call[delivery.ID, codec.List[signed.Message]]{"/v2/widenings", 64, 1 << 20}
