package upload

import (
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
	"baton/internal/engine/machine"
)

// Failed ends any job that can't be done, and with it the upload. A job waits out
// passing trouble by itself.
type Failed struct {
	machine.News
	Err error
}

// The calls to record nodes and keepers. Each job is followed by its event.
type (
	// Admit gets the votes of a quorum for the offer, and waits its turn if need be.
	Admit struct{ machine.Work }
	// Admitted ends [Admit].
	Admitted struct {
		machine.News
		Grant statement.Grant
	}

	// FetchRoster asks the record nodes for the roster.
	FetchRoster struct{ machine.Work }
	// Listed ends [FetchRoster].
	Listed struct {
		machine.News
		Roster *roster.Roster
	}

	// Confirm writes the grant to a quorum. Before that no relay may sign for a lot, since nothing would ever get
	// the lot deleted.
	Confirm struct{ machine.Work }
	// Confirmed ends [Confirm].
	Confirmed struct{ machine.News }

	// Name puts the recipients on record: a vote and a write.
	Name struct{ machine.Work }
	// Named ends [Name].
	Named struct{ machine.News }

	// Greet opens connections to the record nodes and the first keepers. It has no event.
	Greet struct {
		machine.Work
		Roster *roster.Roster
	}

	// Certify puts the root and a roll call on record: a vote and a write.
	Certify struct {
		machine.Work
		Call   custody.RollCall
		Roster *roster.Roster
	}
	// Certified ends [Certify].
	Certified struct {
		machine.News
		Short    bool          // nothing is on record, since the nodes count too few copies
		Unlisted []identity.ID // the holders that some of them say they can't count
		Outdated bool          // nothing is on record, since the roll call grew old while it waited
	}

	// Publish gives a roll call to the first keepers, so that repair can start at once.
	Publish struct {
		machine.Work
		Call   custody.RollCall
		Roster *roster.Roster
	}
	// Published ends [Publish].
	Published struct{ machine.News }

	// Survey asks what is held of the delivery by some relays and, if Repairers is set or one of them is silent,
	// by the relays that the keepers know of. It asks AtOnce relays at a time, on connections that it closes.
	Survey struct {
		machine.Work
		Relays    []identity.ID
		AtOnce    int
		Repairers bool
		Roster    *roster.Roster
	}
	// Surveyed ends [Survey].
	Surveyed struct {
		machine.News
		Found []Finding
	}
)

// A Finding is what a relay says it has of the delivery.
type Finding struct {
	Relay           identity.ID
	Signed, Filling delivery.LotSet
	Placed          delivery.LotSet // by the placements that it shows, which were checked
}

// The work on the sender's own machine.
type (
	// Encode reads and encrypts the pieces of a row that have a buffer, and journals the hashes of a new row. A
	// row that is new, or has parity, is always encoded whole.
	Encode struct {
		machine.Work
		Stripe, Row int
		Into        []machine.Buffer // by column, or 0
	}
	// Encoded ends [Encode].
	Encoded struct {
		machine.News
		Stripe, Row int
		Hashes      []digest.Hash        // by column
		Signatures  []identity.Signature // on statement.Piece, by column
	}

	// SignRoots syncs the hashes of a stripe that is encoded, and signs its lot roots.
	SignRoots struct {
		machine.Work
		Stripe int
	}
	// Rooted ends [SignRoots].
	Rooted struct {
		machine.News
		Stripe int
		Signed signed.Message // statement.StripeRoots
	}

	// CheckSource makes sure that all pieces came from one state of the source. No
	// [Encode] runs beside it.
	CheckSource struct{ machine.Work }
	// SourceChecked ends [CheckSource].
	SourceChecked struct{ machine.News }

	// Verify checks the answer to a roll call: signature, nonce, roots and proofs.
	Verify struct {
		machine.Work
		Relay   identity.ID
		Roll    frame.Roll
		Receipt frame.Receipt
	}
	// Verified ends [Verify].
	Verified struct {
		machine.News
		Relay identity.ID
		Lots  delivery.LotSet // of the record
		Err   error           // why the answer is false
	}

	// CheckRelease ends in [Failed] if a refusal proves that the delivery has ended.
	// Otherwise it has no event.
	CheckRelease struct {
		machine.Work
		Refusal *wire.Refusal
	}

	// Remember journals a relay that is given lots, for a later run. It has no event.
	Remember struct {
		machine.Work
		Number int // counts on from Earlier.Relays
		Relay  identity.ID
	}

	// Report tells the user how the upload stands. It has no event, and must be
	// done in order.
	Report struct {
		machine.Work
		Phase Phase
		// Sent counts the bytes of pieces that some holder has, and may fall.
		Sent int64
		// Advanced says that the upload has come further than it ever was.
		Advanced bool
		// Waiting is why some lot finds no holder, or nil.
		Waiting error
	}

	// Note says, for a log, why a relay has lost lots. It has no event.
	Note struct {
		machine.Work
		Relay identity.ID
		Lots  int
		Why   error
	}
)

// A Phase is a part of an upload that users are told of.
type Phase int

// The phases, in order.
const (
	Admitting Phase = iota
	Uploading
	CallingTheRoll
)
