package wire

import (
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// The calls that a record node serves about deliveries and members.
var (
	// RecordAdmit asks for a vote on an offer. Once it is admitted, the call is
	// the sender's sign of life.
	RecordAdmit = Call[AdmitRequest, Votes]{"/v2/record/admit", 8 << 10, 4 << 10}
	// RecordVote asks for votes on the sender's later statements.
	RecordVote = Call[VoteRequest, Votes]{"/v2/record/vote", record.MaxProofBytes, 256 << 10}
	// RecordGather asks one node to get a quorum's votes, so that large attachments cross the sender's uplink once.
	RecordGather = Call[VoteRequest, Gathered]{"/v2/record/gather", record.MaxProofBytes, 2 << 20}
	// RecordLink asks for a vote on a claim to a link.
	RecordLink = Call[LinkRequest, LinkReply]{"/v2/record/link", 32 << 10, 32 << 10}
	// RecordWrite stores entries.
	RecordWrite = Call[WriteRequest, WriteReply]{"/v2/record/write", record.MaxProofBytes, 4 << 20}
	// RecordView asks for one node's set. A stranger is shown an empty one.
	RecordView = Call[ReadRequest, ViewReply]{"/v2/record/view", 64 << 10, record.MaxProofBytes}
	// RecordViews asks for one node's brief views of several deliveries.
	RecordViews = Call[ViewsRequest, ViewsReply]{"/v2/record/views", 16 << 10, record.MaxProofBytes}
	// RecordRead asks one node to read from a quorum.
	RecordRead = Call[ReadRequest, record.Answer]{"/v2/record/read", 1 << 10, record.MaxProofBytes}
	// RecordAttachment asks for an attachment.
	RecordAttachment = Call[AttachmentRequest, Attachment]{"/v2/record/attachment", 2 << 10, record.MaxAttachmentBytes + 1<<10}
	// RecordList asks for a page of the caller's deliveries.
	RecordList = Call[ListRequest, ListReply]{"/v2/record/list", 4 << 10, record.MaxProofBytes}
	// RecordReleases asks which of some deliveries have ended.
	RecordReleases = Call[ReleasesRequest, ReleasesReply]{"/v2/record/releases", 64 << 10, 8 << 20}
	// RecordJoin asks for a vote to spend an invite on the caller.
	RecordJoin = Call[record.Member, Votes]{"/v2/record/join", 8 << 10, 4 << 10}
	// RecordInviteState stores a member or a withdrawal.
	RecordInviteState = Call[record.InviteState, None]{"/v2/record/standing", 32 << 10, 1 << 10}
	// RecordKey asks for a member's public keys.
	RecordKey = Call[KeyRequest, KeyReply]{"/v2/record/key", 1 << 10, 4 << 10}
	// RecordWithdrawn asks which of some users have no valid invite left.
	RecordWithdrawn = Call[Users, Users]{"/v2/record/withdrawn", 64 << 10, 64 << 10}
)

// The codes that only record nodes give.
const (
	Short    Code = "short"     // a roll call credits some lot with too few copies; another may do better
	TooLarge Code = "too_large" // the package exceeds the sender's whole quota
)

// The limits of the lists below.
const (
	MaxProposals  = statement.MaxRecipients + 16 // a naming for each, and the rest of a handoff
	MaxListed     = 4096
	MaxViews      = 256
	MaxReleaseIDs = 1024
)

// An AdmitRequest carries an offer.
type AdmitRequest struct {
	Offer signed.Message
	Yield bool `cbor:",omitempty"` // the offer found no quorum: free its space, but keep its place in line
}

// Votes are one node's votes, in the order asked.
type Votes struct{ Votes codec.List[signed.Message] }

// A VoteRequest gets a vote for each of Proposals, or a refusal.
type VoteRequest struct {
	Delivery    delivery.ID
	Entries     codec.List[record.Entry] `cbor:",omitempty"` // stored first
	Proposals   codec.List[signed.Message]
	Attachments codec.List[[]byte] `cbor:",omitempty"`
	// Trial asks only whether the node would vote. It stores nothing, and gives no votes.
	Trial bool `cbor:",omitempty"`
}

// Gathered has the votes of several nodes.
type Gathered struct{ Nodes codec.List[Votes] }

// A LinkRequest has a statement.LinkClaim.
type LinkRequest struct {
	Claim signed.Message
	Lock  *record.Entry `cbor:",omitempty"` // stored first
}

// A LinkReply has a vote, or else the claims that prevent one.
type LinkReply struct {
	Votes
	Contest record.Contest
}

// A WriteRequest is stored whole or not at all. A node that lacks what an entry depends on refuses with [Unknown].
type WriteRequest struct {
	Delivery delivery.ID
	Entries  codec.List[record.Entry]
	Date     codec.List[digest.Hash] `cbor:",omitempty"` // statements whose timestamps a party wants
	// UnlessLate asks a node to store nothing if a promise among the entries comes too late. Their author sets it.
	// A reader who writes back what some node has stored does not.
	UnlessLate bool `cbor:",omitempty"`
}

// A WriteReply is sent once the entries are synced.
type WriteReply struct {
	Stored     signed.Message           // record.Stored
	Late       bool                     `cbor:",omitempty"` // see [record.ReplicaState.Late]
	Timestamps codec.List[record.Entry] `cbor:"Stamps,omitempty"`
}

// A ReadRequest asks for a fresh record.
type ReadRequest struct {
	Delivery delivery.ID
	Nonce    custody.Nonce
	Brief    bool `cbor:",omitempty"` // a view may be [record.Set.Brief]
	// Have lists the entries that the caller already has. The view need only name those.
	Have codec.List[EntryName] `cbor:",omitempty"`
	// Prior has the [record.Prior.Sums] of a large record that the caller has. The view may leave out the parts that agree.
	Prior []byte `cbor:",omitempty"`
	// Share asks the node to send only its [EntryName.Share] of the other entries, if the view is large.
	Share bool `cbor:",omitempty"`
	// Check asks the node to read from a quorum before it states the delivery's state with a slice.
	Check bool `cbor:",omitempty"`
	// Open asks the node to include a sender's edits that are not yet on record.
	Open bool `cbor:",omitempty"`
	// For is the user whose view a record node asks for.
	For identity.ID `cbor:",omitzero"`
}

// A ViewsRequest names at most [MaxViews] deliveries.
type ViewsRequest struct {
	Deliveries codec.List[delivery.ID]
	Nonce      custody.Nonce
	Share      bool `cbor:",omitempty"` // see [ReadRequest]
}

// A ViewsReply has views of the first of the deliveries, in order.
type ViewsReply struct{ Views codec.List[ViewReply] }

// A ViewReply is one node's set.
type ViewReply struct {
	View    signed.Message // record.View
	Entries codec.List[record.Entry]
	Named   codec.List[EntryName]      `cbor:",omitempty"` // its other entries, if the request allows that
	Same    record.PartSet             `cbor:",omitzero"`  // the parts that it leaves out, as they are in the request's Prior
	Held    time.Duration              `cbor:",omitempty"` // of format 1: see [record.ReplicaState.Held]
	Open    codec.List[signed.Message] `cbor:",omitempty"` // see [record.ReplicaState.Unsettled]
}

// An AttachmentRequest names an attachment.
type AttachmentRequest struct {
	Delivery delivery.ID
	Hash     digest.Hash
	// Collected is stored first. The package key then takes no round trip after the write.
	Collected *signed.Message `cbor:",omitempty"`
}

// An Attachment is to be checked against its hash.
type Attachment struct{ Data []byte }

// A ListRequest asks for the deliveries after the id in After, in the order of their ids.
type ListRequest struct {
	After  delivery.ID
	Prefix string `cbor:",omitempty"` // only those whose id or root starts so, in hex
	// Show, if not nil, asks for a brief view under this nonce if exactly one delivery matches. Of a large view,
	// the node sends its [EntryName.Share] and only names the rest.
	Show     *custody.Nonce `cbor:",omitempty"`
	Versions bool           `cbor:",omitempty"`
	Known    *ListSums      `cbor:",omitempty"` // of the list that the caller has
}

// A ListReply is the last page if it is shorter than [MaxListed].
type ListReply struct {
	Deliveries codec.List[delivery.ID]
	Versions   codec.List[digest.Hash] `cbor:",omitempty"` // if asked for: the digest of each one's set
	Same       Parts                   `cbor:",omitempty"` // the parts that are left out, since the caller has them
	Shown      *ViewReply              `cbor:",omitempty"`
	// A recipient also gets the shown delivery's lot roots if they are few, and the signers for its first stripe.
	LotRoots []byte           `cbor:",omitempty"`
	Hints    codec.List[Hint] `cbor:",omitempty"`
}

// A ReleasesRequest names deliveries of which the caller holds something.
type ReleasesRequest struct{ Deliveries codec.List[delivery.ID] }

// A ReleasesReply leaves out the deliveries that are live.
type ReleasesReply struct {
	Released codec.List[Ended]
	Unknown  codec.List[delivery.ID] `cbor:",omitempty"`
}

// Ended is a delivery and its release.
type Ended struct {
	_        struct{} `cbor:",toarray"`
	Delivery delivery.ID
	Release  codec.List[signed.Message] // a statement.Release
}

// Users are at most as many as a delivery's recipients.
type Users struct{ IDs codec.List[identity.ID] }

// A KeyRequest names a user.
type KeyRequest struct{ Member identity.ID }

// A KeyReply has no keys for a user who never joined, or whose invite is withdrawn.
type KeyReply struct {
	Public    *identity.Public    `cbor:",omitempty"`
	Member    *network.Membership `cbor:",omitempty"` // if it has a name, and a user asks
	Withdrawn bool                `cbor:",omitempty"`
}
