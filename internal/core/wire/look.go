package wire

import (
	"baton/internal/core/codec"
	"baton/internal/core/digest"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/signed"
)

// The calls for someone who has a link, and has not used it.
var (
	// RecordLook asks a record node for what is needed to read a listing.
	RecordLook = Call[LookRequest, LookReply]{"/v2/record/look", 2 << 10, record.MaxAttachmentBytes + 64<<10 + MaxLookWidenings*(4<<10)}
	// ListingPiece asks a relay for a piece of a listing.
	ListingPiece = Call[ListingRequest, ListingReply]{"/v2/listing", 2 << 10, 5 << 20}
)

// MaxReferrals is the most holders in a [ListingReply].
const MaxReferrals = 4

// MaxLookWidenings keeps a [LookReply] within its limit.
const MaxLookWidenings = 64

// A LookRequest has a statement.Look of the link's key.
type LookRequest struct {
	Look     signed.Message
	LotRoots bool `cbor:",omitempty"` // also return the lot roots
}

// A LookReply leaves out the link's naming, whose ticket would open all of the package's ciphertext.
type LookReply struct {
	Pass       signed.Message           // the same statement.Look
	Entries    codec.List[record.Entry] // see [record.Set.Cover]
	From       network.Name             // the sender's
	ListingKey []byte                   // wrapped for the link
	Keepers    codec.List[network.Peer]
	LotRoots   []byte                     `cbor:",omitempty"`
	Lapses     int64                      `cbor:",omitempty"` // in Unix milliseconds
	Widenings  codec.List[signed.Message] `cbor:",omitempty"` // which say through which gateways the listing may pass
	Page       string                     `cbor:",omitempty"` // from the link's naming
}

// A ListingRequest names a piece by its place in the package.
type ListingRequest struct {
	Pass  signed.Message
	Index int
}

// A ListingReply has the piece, or else the holders to which a keeper refers the caller.
type ListingReply struct {
	Lead    []byte                   `cbor:",omitempty"` // the sealed piece without its padding and its tag
	Hashes  codec.List[digest.Hash]  `cbor:",omitempty"` // of its lot's pieces
	Holders codec.List[network.Peer] `cbor:",omitempty"`
}

// RecordAboutLinks asks a record node what a sender of links must know. A node that answers this call supports
// links that lapse.
var RecordAboutLinks = Call[None, AboutLinks]{"/v2/record/about-links", 16, 1 << 10}

// AboutLinks is one node's unverified reply to [RecordAboutLinks].
type AboutLinks struct {
	ProgramURL string `cbor:",omitempty"` // where the operator offers the program
	Pages      bool   `cbor:",omitempty"` // the node votes for links that name a page
}

// RecordKnowsVersions is answered by the record nodes that accept the statements about versions.
var RecordKnowsVersions = Call[None, None]{"/v2/record/knows-versions", 16, 16}
