package wire

import (
	"strconv"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/epoch"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// The calls by which a network goes from one epoch to the next.
var (
	// FirstEpoch asks for the network's file without its later epochs. Record nodes and relays answer anyone.
	FirstEpoch = Call[None, []byte]{"/v2/network", 16, network.MaxEpochCertificateBytes}
	// Epochs asks for the first few epochs after the given one. Record nodes and relays answer anyone.
	Epochs = Call[epoch.Number, Chain]{"/v2/epochs", 16, (MaxEpochCertificates + 1) * network.MaxEpochCertificateBytes}
	// RecordEpoch gives a record node up to one epoch, which may come from anyone, and asks which is its newest.
	RecordEpoch = Call[Chain, epoch.Number]{"/v2/record/epoch", network.MaxEpochCertificateBytes + 1<<10, 16}
	// RecordState asks what a record node is doing. It is for members.
	RecordState = Call[None, NodeState]{"/v2/record/state", 16, 2 * network.MaxEpochCertificateBytes}
	// MergePledges asks for the votes that the next epoch must honour. A node that knows the next epoch has
	// stopped voting in the last one.
	MergePledges = Call[None, Pledges]{"/v2/merge/pledges", 16, 16 << 20}
)

// Moved refuses a call that names an earlier epoch than the record node knows.
const Moved Code = "moved"

// EpochParameter is the name under which a call's URL has its epoch.
const EpochParameter = "epoch"

// In returns the call as it is made to a record node of one epoch.
func (c Call[Request, Reply]) In(number epoch.Number) Call[Request, Reply] {
	c.Path += "?" + EpochParameter + "=" + strconv.Itoa(int(number))
	return c
}

// MaxEpochCertificates is the most epochs in one [Chain].
const MaxEpochCertificates = 8

// A Chain is one page of epoch certificates. It is the last page if it is shorter than [MaxEpochCertificates].
type Chain struct {
	Certificates codec.List[network.EpochCertificate] `cbor:"Links"`
}

// A Stage is a record node's state in the newest epoch that it knows.
type Stage string

// The stages.
const (
	Copying  Stage = "copying"  // only a draft names it, and it lacks the record
	Prepared Stage = "prepared" // only a draft names it, and it has the record
	Starting Stage = "starting"
	Serving  Stage = "serving"
	Closed   Stage = "closed"
	Retired  Stage = "retired"
)

// A NodeState is what a record node reports about itself.
type NodeState struct {
	Version string
	Epoch   epoch.Number
	Stage   Stage
	Draft   *signed.Message `cbor:",omitempty"` // that its operator has approved
	Closing *signed.Message `cbor:",omitempty"`
	Trouble string          `cbor:",omitempty"` // why it could store no vote or statement
	// Unreached says that the node's peers answer its calls, but that their own calls don't reach it.
	Unreached bool `cbor:",omitempty"`
	// CutOff says that too few peers answer the node for it to vote. Only the node's own key is told.
	CutOff bool `cbor:",omitempty"`
	// Unproven says that it is too early to tell whether the peers reach the node. Only the node's own key is told.
	Unproven bool `cbor:",omitempty"`
	// Lacking says that the node has not yet merged the record, and so could not hand it over.
	Lacking bool `cbor:",omitempty"`
	// Rescue names the draft that its operator has approved as a rescue.
	Rescue digest.Hash `cbor:",omitzero"`
	// KeyErased says that the node has retired, and has erased its key from its disk.
	KeyErased bool `cbor:",omitempty"`
	// Format is the newest that the node's program knows. Programs before format 3 state none.
	Format delivery.Format `cbor:",omitempty"`
	// Admits is the newest format of which the node admits offers, or 0 if its program does not say.
	Admits delivery.Format `cbor:",omitempty"`
}

// Knows reports whether the node's program knows a format. A node counts for nothing in a network whose format it
// does not know, since it leaves out the records that it can't read.
func (s NodeState) Knows(format delivery.Format) bool {
	return max(s.Format, delivery.Format2) >= format
}

// CanHandOver reports whether the next epoch could take the record from a node in this state.
func (s NodeState) CanHandOver() bool { return s.Stage != "" && s.Trouble == "" && !s.Lacking }

// Pledges are the votes that a node has given or inherited, and whose outcome it does not know.
type Pledges struct {
	Taken    epoch.Number                   // the last epoch for which it has merged all that came before
	Ending   codec.List[delivery.ID]        `cbor:",omitempty"`
	PreVotes codec.List[statement.PreVotes] `cbor:"Soundings,omitempty"` // the pre-vote certificates of the deliveries in Ending
	Claims   codec.List[Claim]              `cbor:",omitempty"`
	Draws    codec.List[record.RankQuorum]  `cbor:",omitempty"`
	Rescue   digest.Hash                    `cbor:",omitzero"`  // as in [NodeState]
	Next     []byte                         `cbor:",omitempty"` // where the next page starts, unless this is the last page
}

// A Claim is a vote to spend an invite on one identity.
type Claim struct {
	_      struct{} `cbor:",toarray"`
	Serial network.Serial
	Member identity.ID
}
