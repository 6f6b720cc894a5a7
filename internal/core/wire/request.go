package wire

import (
	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/record"
	"baton/internal/core/signed"
)

// The calls about upload links. Such a link is claimed like any other, by [RecordLink] and [RecordWrite].
var (
	// RecordFile stores a member's new upload link, or its retraction. The reply is as of that moment.
	RecordFile = Call[record.Filing, Filed]{"/v2/record/file", 32 << 10, 32 << 10}
	// RecordFiling shows an upload link to whoever has it. The request is a statement.Look of the link's key.
	RecordFiling = Call[signed.Message, Filed]{"/v2/record/filing", 2 << 10, 32 << 10}
	// RecordFilings lists the upload links that the caller has made.
	RecordFilings = Call[None, codec.List[Filed]]{"/v2/record/filings", 16, record.MaxProofBytes}
)

// Filed is what one node knows of an upload link.
type Filed struct {
	Filing record.Filing
	// Spent is the delivery that was handed off by the link, if one was.
	Spent delivery.ID `cbor:",omitzero"`
	// Uploads are its deliveries that are neither handed off nor ended.
	Uploads codec.List[delivery.ID] `cbor:",omitempty"`
	// Closing says that the node has voted for the handoff of one of Uploads.
	Closing bool `cbor:",omitempty"`
}
