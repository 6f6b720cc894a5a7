package download

import (
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/engine/frame"
	"baton/internal/engine/machine"
)

// Ended may end any job in place of its event, and ends the download with it. A job
// waits out passing trouble by itself.
type Ended struct {
	machine.News
	Err error
}

// Called tells whether the record nodes answered the last call to them.
type Called struct {
	machine.News
	Failed bool
}

// The steps of a receive, in order. Each job is followed by its event.
type (
	// Prepare reads the listing, whose pieces have been taken, and opens the destination.
	Prepare struct {
		machine.Work
		Proven bool // if not, the listing was rebuilt, and is checked against the root before [Commit]
	}
	// Plan says which pieces to fetch. It is the result of a [Prepare] or a [Check], and of a [Commit] that finds
	// more to do.
	Plan struct {
		machine.News
		Fetch Pieces // further pieces that are needed
		Held  Pieces // pieces that are or were on the disk; a [rebuild.Fold] may read them back
		First int    // the stripe to begin with, after a [Prepare]; those before it come last
		Check bool   // a [Check] is due, beside the fetching
		// Horizon, after a [Prepare], is how many bytes the destination can take from the start of the oldest missing
		// piece on. It always takes that piece. 0 is no limit. With a limit, First does not count, and each [Check]
		// comes before the fetching.
		Horizon int64
	}

	// Collect puts "collected" on record, and gets the package key.
	Collect struct{ machine.Work }
	// Collected ends [Collect].
	Collected struct{ machine.News }

	// Check reads back what is on the disk. It may send [Ask].
	Check struct{ machine.Work }

	// Commit syncs what is not yet synced, and gives the package its name.
	Commit struct{ machine.Work }
	// Committed ends [Commit].
	Committed struct{ machine.News }

	// Sign puts the receipt on record, if one is due. It ends in [Ended].
	Sign struct{ machine.Work }
)

// The work on pieces. A [rebuild.Fold] is a job of this machine too.
type (
	// Take pads the data piece in Buffer, checks it, decrypts it and writes it.
	Take struct {
		machine.Work
		Index  int            // in the plain stream
		Buffer machine.Buffer // the job may overwrite it
		Bytes  int            // the bytes in Buffer; fewer than a sealed piece has, if the rest is padding
		// Hash is nil for a rebuilt piece whose lot's hashes no holder gives. The
		// machine checks the lot's root before [Commit]. See also [Config.OnlyProven].
		Hash    *digest.Hash
		Discard bool // only its hash is wanted
	}
	// Taken ends a [Take].
	Taken struct {
		machine.News
		Buffer machine.Buffer
		Hash   digest.Hash // the piece's hash; if it differs from the job's, nothing was written
		Held   bool        // all of it is on the disk, and can be read back
	}

	// Ask asks for a lot's piece hashes. It ends in an [Answer].
	Ask struct {
		machine.News
		Lot int
	}
	// Answer gives checked hashes, or nil if no holder gives them promptly. It has no event.
	Answer struct {
		machine.Work
		Lot    int
		Hashes []digest.Hash
	}
)

// The search for holders, and what users are told.
type (
	// Search looks for holders. Any number of [Found] come before its [Searched].
	Search struct {
		machine.Work
		Reach Reach
	}
	// Found names some holders.
	Found struct {
		machine.News
		Holders []Holder
	}
	// Searched ends a [Search].
	Searched struct {
		machine.News
		Partial      bool           // the roster or the roll call could not be had
		Unheard      bool           // some relay is silent or away, and repair may have given it lots
		Silent, Away []network.Peer // such relays, on the roster and off it, as far as they are known
		Listed       []Holder       // what the keepers answered, if they did
		Released     error          // proves that the relays have deleted the delivery
	}

	// Audit makes a relay read a piece of its own that arrived damaged. It has no event.
	Audit struct {
		machine.Work
		Peer  network.Peer
		Piece frame.Piece
		First bool // the user has not been warned of this relay
	}

	// Complain tells the keepers of a holder that keeps back what they count on. It has no event.
	Complain struct {
		machine.Work
		Holder identity.ID
	}

	// Report says that bytes are arriving or, with Waiting, why none are. It has no event.
	Report struct {
		machine.Work
		Waiting string
		Hint    string // the user's next step, if the cause is known not to be on this side
	}
)

// A Reach says who is asked in a [Search].
type Reach int

// The reaches, from the cheapest.
const (
	Signers  Reach = iota // those of the certificate's roll call who are on the roster
	Keepers               // the delivery's keepers
	Everyone              // the keepers, every relay on the roster, and every address in the roll call
)

// A Holder is a relay that claims some lots.
type Holder struct {
	Peer   network.Peer
	Uplink float64 // declared, in bytes a second, or 0
	Lots   delivery.LotSet
}
