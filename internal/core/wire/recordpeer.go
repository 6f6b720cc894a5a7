package wire

import (
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// The calls between record nodes. A node serves all but the first two even while it is starting.
var (
	// RecordRelease asks for a pre-vote ([statement.Due]), or for the vote to release. [Busy] means that the
	// release is not due.
	RecordRelease = Call[ReleaseRequest, Votes]{"/v2/record/release", 16 << 10, 4 << 10}
	// RecordExpire asks whether a lent delivery's expiry is due, or has the node sign it. [Busy] means that it is not due.
	RecordExpire = Call[ExpireRequest, None]{"/v2/record/expire", 256, 64}
	// RecordCallBack succeeds if the node can open a new connection to the caller, at the address in the network's file.
	RecordCallBack = Call[None, None]{"/v2/record/call-back", 16, 16}
	// MergeSums finds the hash buckets in which two nodes differ.
	MergeSums = Call[SumsRequest, SumsReply]{"/v2/merge/sums", 4 << 10, 4 << 20}
	// MergeIndex lists the items in some hash buckets.
	MergeIndex = Call[IndexRequest, IndexReply]{"/v2/merge/index", 32 << 10, 1 << 20}
	// MergeItems fetches the requested items in order, as many as fit in one reply.
	MergeItems = Call[ItemsRequest, ItemsReply]{"/v2/merge/items", 16 << 10, 2 * record.MaxProofBytes}
	// MergeMorePledges asks for the page at a [Pledges.Next].
	MergeMorePledges = Call[[]byte, Pledges]{"/v2/merge/more-pledges", 128, 16 << 20}
	// MergePrints asks for byte-exact fingerprints of another node's copies of some items.
	MergePrints = Call[ItemsRequest, PrintsReply]{"/v2/merge/prints", 16 << 10, 16 << 10}
	// MergeAttachments fetches the requested attachments in order, as many as fit in one reply.
	MergeAttachments = Call[AttachmentsRequest, AttachmentsReply]{"/v2/merge/attachments", 64 << 10, 2 * record.MaxAttachmentBytes}
)

// A node's items, such as deliveries and invites, are sorted into hash buckets by the first 12 bits of their keys.
// A bucket's sum covers its items' keys and digests, and a group's sum covers its buckets.
const (
	BucketGroups    = 64
	BucketsPerGroup = 64
	MaxIndexRows    = 8192
	MaxFetched      = 256
	// FetchedBytes is the size at which a node adds no more to a reply.
	FetchedBytes = 4 << 20
	// PageBytes is the size at which a node adds no more entries to an item. Only a
	// sender that uses up its budgets makes a record of several pages.
	PageBytes = record.MaxProofBytes / 2
	// MaxAttachedBytes bounds the attachments that come with one item.
	MaxAttachedBytes = 256 << 10
)

// A ReleaseRequest asks for a pre-vote, which changes nothing, or with Vote for the vote itself.
type ReleaseRequest struct {
	Delivery delivery.ID
	Vote     bool               `cbor:",omitempty"`
	PreVotes statement.PreVotes `cbor:"Sounding,omitempty"` // needed if Vote is set
}

// An ExpireRequest changes nothing unless Sign is set. The node then asks the others itself, and signs if a quorum agrees.
type ExpireRequest struct {
	Delivery delivery.ID
	Sign     bool `cbor:",omitempty"`
}

// A SumsRequest has the caller's sums.
type SumsRequest struct {
	Groups   [BucketGroups]digest.Hash `cbor:"Racks"`
	Starting bool                      `cbor:",omitempty"`
}

// A SumsReply has the groups of buckets that differ.
type SumsReply struct {
	Groups codec.List[BucketGroup] `cbor:"Racks,omitempty"`
	Open   codec.List[digest.Hash] `cbor:",omitempty"` // for a starting caller: deliveries with open proposals
	// Began is the format with which the network began, by the node's copy of its file.
	Began delivery.Format `cbor:",omitempty"`
}

// A BucketGroup has the sums of one group's buckets.
type BucketGroup struct {
	_       struct{} `cbor:",toarray"`
	Group   int
	Buckets [BucketsPerGroup]digest.Hash
}

// An IndexRequest asks for the items in some buckets whose keys come after After, in rising order.
type IndexRequest struct {
	Buckets []int `cbor:"Shelves"`
	After   digest.Hash
}

// An IndexReply is the last page if it is shorter than [MaxIndexRows].
type IndexReply struct{ Rows codec.List[IndexRow] }

// An IndexRow is an item's key, and the digest of its content.
type IndexRow struct {
	_           struct{} `cbor:",toarray"`
	Key, Digest digest.Hash
}

// An ItemsRequest has at most [MaxFetched] keys.
type ItemsRequest struct {
	Keys     codec.List[digest.Hash]
	Attached bool `cbor:",omitempty"` // the caller lacks so much that it wants attachments too
	// From is an [Item.Next], in a request for that one item.
	From record.Place `cbor:",omitzero"`
	// Have are the caller's [record.Set.PartSums], in a request for one item.
	Have codec.List[digest.Hash] `cbor:",omitempty"`
}

// A PrintsReply has a hash of each item's encoded entries, or zero for one that is not a released delivery.
type PrintsReply struct{ Prints codec.List[digest.Hash] }

// An ItemsReply answers the first keys, in order, with nil for what the node lacks.
type ItemsReply struct{ Items codec.List[*Item] }

// An Item is a delivery, an invite or an upload link.
type Item struct {
	Entries     codec.List[record.Entry]   `cbor:",omitempty"`
	Open        codec.List[signed.Message] `cbor:",omitempty"`
	Ages        codec.List[time.Duration]  `cbor:",omitempty"`         // of Open
	InviteState []byte                     `cbor:"Standing,omitempty"` // an encoded record.InviteState
	Filing      []byte                     `cbor:",omitempty"`         // an encoded record.Filing
	// Deputation is what record.OpenDeputation takes.
	Deputation *signed.Message `cbor:",omitempty"`
	// Attachments may be some of the delivery's.
	Attachments codec.List[[]byte] `cbor:",omitempty"`
	// Next is where a delivery's entries continue, unless this is their last page. Only the last page has Open.
	Next *record.Place `cbor:",omitempty"`
}

// Bytes returns the approximate size of the item's encoding. i may be nil.
func (i *Item) Bytes() int {
	if i == nil {
		return 0
	}
	size := record.Bytes(i.Entries) + len(i.InviteState) + len(i.Filing) + len(codec.Encode(i.Open))
	if i.Deputation != nil {
		size += len(codec.Encode(i.Deputation))
	}
	for _, data := range i.Attachments {
		size += len(data)
	}
	return size
}

// An AttachmentsRequest has at most [MaxFetched] names.
type AttachmentsRequest struct{ Wanted codec.List[AttachmentRequest] }

// An AttachmentsReply answers the first names, in order, with nil for what the node lacks.
type AttachmentsReply struct{ Data [][]byte }
