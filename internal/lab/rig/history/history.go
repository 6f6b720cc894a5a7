// Package history defines the file in which a run notes what its clients ran and
// got back, which faults struck, and what the disks held. It is one JSON object
// a line, in no particular order, so the files of many machines can be joined.
package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

// File is the name of a history in a run's folder.
const File = "history.jsonl"

// Version is the format of the events.
const Version = 1

// An Event is one line. Exactly one of its pointers is set.
type Event struct {
	Version int `json:"v"`
	// Start and End are by the clock of the machine that wrote the event.
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`

	Setting *Setting `json:"setting,omitempty"`
	Job     *Job     `json:"job,omitempty"`
	Command *Command `json:"command,omitempty"`
	Kept    *Kept    `json:"kept,omitempty"`
	Fault   *Fault   `json:"fault,omitempty"`
	Exit    *Exit    `json:"exit,omitempty"`
	Census  *Census  `json:"census,omitempty"`
	Seen    *Seen    `json:"seen,omitempty"`
	Holding *Holding `json:"holding,omitempty"`
	Told    *Told    `json:"told,omitempty"`
	Untold  *Untold  `json:"untold,omitempty"`
	Search  *Search  `json:"search,omitempty"`
	Change  *Change  `json:"change,omitempty"`
	Chain   *Chain   `json:"chain,omitempty"`
	Punched *int64   `json:"punched,omitempty"` // the bytes that relays sent on punched connections
}

// A Setting describes a run.
type Setting struct {
	Seed uint64 `json:"seed"`
	// Overloaded means that more is sent than fits, so a send may give up.
	Overloaded bool     `json:"overloaded,omitempty"`
	LeftOut    []string `json:"left_out,omitempty"` // faults that this machine can't make
	// Unwatched means that the run ends without waiting for repair.
	Unwatched bool `json:"unwatched,omitempty"`
	// Spare is how many record nodes a quorum can do without.
	Spare int `json:"spare,omitempty"`
	// Relays is how many there are, and Indirect names those that may be reached only through others.
	Relays   int      `json:"relays,omitempty"`
	Indirect []string `json:"indirect,omitempty"`
}

// A Job is a package that a user is about to send. Its size tells it from all others, unless it has a Number for that.
type Job struct {
	Number int64         `json:"number,omitempty"`
	Bytes  int64         `json:"bytes"`
	Tree   string        `json:"tree"` // the hash of its names, modes, times and contents
	From   string        `json:"from"`
	To     []string      `json:"to"`
	Copies int           `json:"copies"`
	Keep   time.Duration `json:"keep,omitempty"`
	// Absent has those of To who never ask for it.
	Absent []string `json:"absent,omitempty"`
	// Houses has, for those of To that are links or teams, the users who act for them.
	Houses map[string][]string `json:"houses,omitempty"`
	// Allowed names the only relays that may hold it, if it is restricted.
	Allowed []string `json:"allowed,omitempty"`
}

// The verbs of commands, as on baton's command line.
const (
	Send    = "send"
	Receive = "receive"
	Status  = "status"
	Inbox   = "inbox"
	Add     = "add"
	Revoke  = "revoke"
	Cancel  = "cancel"
	Expire  = "expire"
	Custody = "custody"
	Proof   = "proof"
	Verify  = "verify"
	Widen   = "widen"
	Report  = "report"
	Wait    = "wait"    // status --wait, with a webhook
	Verdict = "verdict" // the page's question to the keepers
)

// The verbs of the commands about an upload link. Their Target is its name.
const (
	Request = "request" // its Tree is that of what is to be sent
	Upload  = "upload"  // send --request
	Retract = "retract" // request --revoke
	Collect = "collect" // the receive of what came by it
)

// The ways in which a user does something.
const (
	ByCommand = ""
	ByPage    = "page"    // the API of `baton ui`
	ByPackage = "package" // the Go package
	ByWatch   = "watch"   // a receive by `baton watch --once`
)

// How the lab cut a command short.
const (
	Killed      = "kill"
	Interrupted = "interrupt"
	Overdue     = "overdue" // it still ran at the run's deadline
)

// A Command is one run of a client.
type Command struct {
	Verb     string `json:"verb"`
	Way      string `json:"way,omitempty"`
	User     string `json:"user"`
	Job      int64  `json:"job,omitempty"` // the job's number, or else its size
	Delivery string `json:"delivery,omitempty"`
	Target   string `json:"target,omitempty"` // the recipient added or revoked, or the record node asked
	Signal   string `json:"signal,omitempty"`
	Code     int    `json:"code"`
	Stderr   string `json:"stderr,omitempty"` // its end

	// Desk names the story of which it is a Step, if it is one.
	Desk string `json:"desk,omitempty"`
	Step Step   `json:"step,omitempty"`

	Results []Result `json:"results,omitempty"` // the lines of its output
	// Tree is the hash of what stood under the final name after a receive, if anything did.
	Tree string `json:"tree,omitempty"`
	// Key is the id of a home that was given a link, once it has one.
	Key string `json:"key,omitempty"`
	// Again marks a receive, into a new folder, by one who has the package already.
	Again bool `json:"again,omitempty"`
	// Interim marks a custody that was asked in passing, and may find copies short.
	Interim bool `json:"interim,omitempty"`
	// Keep and Expires are the terms that an expire sets; 0 leaves one as it is.
	Keep    time.Duration `json:"keep,omitempty"`
	Expires time.Duration `json:"expires,omitempty"`
	// Rerun marks a new start of a command that was overdue.
	Rerun bool `json:"rerun,omitempty"`
	// Widens is what a widen adds, and Allows names the relays that this lets in.
	Widens Holders  `json:"widens,omitzero"`
	Allows []string `json:"allows,omitempty"`
	// Table has the rows of a report's CSV.
	Table []Recipient `json:"table,omitempty"`
	// Forged marks a verify of a proof that the lab has altered.
	Forged bool `json:"forged,omitempty"`
	// Across marks one of the verifies of each proof with the network's first file and its last.
	Across bool `json:"across,omitempty"`
	// Epoch is that of the nodes which signed a saved proof.
	Epoch *int `json:"epoch,omitempty"`
	// Stripes, Lots and Parity are from the offer in a verified proof.
	Stripes int `json:"stripes,omitempty"`
	Lots    int `json:"lots,omitempty"`
	Parity  int `json:"parity,omitempty"`
}

// A Result is a line of a command's JSON output.
type Result struct {
	Delivery    string      `json:"delivery"`
	Root        string      `json:"root,omitempty"`
	From        string      `json:"from,omitempty"`
	Bytes       int64       `json:"bytes,omitempty"`
	Copies      int         `json:"copies,omitempty"`
	MinCopies   int         `json:"min_copies,omitempty"`
	State       string      `json:"state,omitempty"`
	Released    bool        `json:"released,omitempty"`
	HandedOff   string      `json:"handed_off,omitempty"`
	Expires     string      `json:"expires,omitempty"`
	KeepSeconds float64     `json:"keep_seconds,omitempty"`
	Verdict     string      `json:"verdict,omitempty"` // of custody
	Custody     string      `json:"custody,omitempty"` // the same, in a status or an inbox
	Recipients  []Recipient `json:"recipients,omitempty"`
	Holders     []Holder    `json:"holders,omitempty"`
	Links       []Link      `json:"links,omitempty"`
	HeldOnlyOn  Holders     `json:"held_only_on,omitzero"`
	BorrowsFrom string      `json:"borrows_from,omitempty"`

	// Event, By and Whom are those of a line of the log.
	Event string `json:"event,omitempty"`
	By    string `json:"by,omitempty"`
	Whom  string `json:"recipient,omitempty"`

	// Link and Closing are those of an upload link.
	Link    string `json:"link,omitempty"`
	Closing bool   `json:"closing,omitempty"`

	// Safe is whether a send said that it is safe to go offline. If that is missing, it did.
	Safe      *bool `json:"safe,omitempty"`
	Delivered bool  `json:"delivered,omitempty"`
	// Signed and Named are the page's count, as in "2 of 3 have signed".
	Signed *int `json:"signed,omitempty"`
	Named  *int `json:"named,omitempty"`
}

// Holders are the lists that restrict a delivery.
type Holders struct {
	Regions    []string `json:"regions,omitempty"`
	Volunteers []string `json:"volunteers,omitempty"`
}

// A Link is one that a send has made.
type Link struct {
	Link string `json:"link"`
}

// A Holder is a relay that answered a custody command.
type Holder struct {
	Volunteer string `json:"volunteer"`
}

// A Recipient is one recipient's part of a record.
type Recipient struct {
	ID        string `json:"id"`
	Name      string `json:"name,omitempty"`
	Owner     string `json:"owner,omitempty"`
	State     string `json:"state"`
	Standing  string `json:"standing,omitempty"`
	Percent   int    `json:"percent,omitempty"`
	Collected bool   `json:"key_collected,omitempty"`
	Revoked   bool   `json:"revoked,omitempty"`
	Time      string `json:"time,omitempty"`
	// HasVersion is the latest version that it has signed for.
	HasVersion int `json:"has_version,omitempty"`
}

// Kept is what stood under a received package's name after its disk lost power.
type Kept struct {
	User     string `json:"user"`
	Delivery string `json:"delivery"`
	Tree     string `json:"tree"`
}

// A Fault struck some nodes from the event's start to its end.
type Fault struct {
	Kind   string   `json:"kind"`
	Nodes  []string `json:"nodes"` // the names of relays start with "relay"
	Detail string   `json:"detail,omitempty"`
	// Splits means that it cut the paths between other nodes too.
	Splits bool `json:"splits,omitempty"`
	// OnlyUsers means that it cut no path but those to the users.
	OnlyUsers bool `json:"only_users,omitempty"`
	// Live means that a node held lots, or was a record node while clients ran.
	Live bool `json:"live,omitempty"`
	// Loses means that the nodes lost data that they had synced.
	Loses bool `json:"loses,omitempty"`
	// Leaving means that the relay was handing its lots on. They were sources then, and no copies.
	Leaving bool `json:"leaving,omitempty"`
	// Drained means that the relay said that others hold its lots, and was then wiped.
	Drained bool `json:"drained,omitempty"`
	// Clock is how far the nodes' dates are wrong, from now until their next jump.
	Clock *time.Duration `json:"clock,omitempty"`
	// Liar is the address of a node that lied.
	Liar string `json:"liar,omitempty"`
	// Ruins names a delivery of which every copy was damaged.
	Ruins string `json:"ruins,omitempty"`
	// Gone has the addresses of the relays that had left for good by then.
	Gone []string `json:"gone,omitempty"`
}

// A Change replaced a record node. It lasts from the draft until a quorum serves in the new epoch.
type Change struct {
	Number int    `json:"number"`
	Leaves string `json:"leaves"` // an address, as is Joins
	Joins  string `json:"joins"`
	Done   bool   `json:"done"`
}

// A Chain is the epochs in one party's file of the network, from the first on.
type Chain struct {
	Holder string  `json:"holder"`
	Epochs []Epoch `json:"epochs"`
}

// An Epoch names its record nodes, and those of the one before that closed for it, by their ids.
type Epoch struct {
	Hash    string   `json:"hash"`
	Nodes   []string `json:"nodes"`
	Faulty  int      `json:"faulty"`
	Closers []string `json:"closers,omitempty"`
}

// An Exit is the end of a node that nobody stopped.
type Exit struct {
	Node string `json:"node"`
	Code int    `json:"code"`
	Log  string `json:"log"` // its end
	// DiskFull means that the node's disk was full during this run of it.
	DiskFull bool `json:"disk_full,omitempty"`
}

// A Census is what all relays' disks held while none of them ran.
type Census struct {
	Disks []Disk `json:"disks"`
}

// A Disk is one relay's part of a census.
type Disk struct {
	Node string `json:"node"`
	// Volunteer may be left out if it runs no other relay.
	Volunteer string `json:"volunteer,omitempty"`
	Capacity  int64  `json:"capacity"`
	Bytes     int64  `json:"bytes"` // of all its lots, signed or not
	// Lots has, by delivery and lot, a checksum of the pieces of each signed lot.
	Lots map[string]map[int]uint32 `json:"lots"`
}

// Seen says that a relay had a file of a delivery's lot, signed or not.
type Seen struct {
	Node     string `json:"node"`
	Delivery string `json:"delivery"`
}

// A Holding says which lots of a delivery a relay's disk has signed for, now that this has changed.
// It changed between the event's start and its end.
type Holding struct {
	Node     string `json:"node"`
	Delivery string `json:"delivery"`
	Lots     []int  `json:"lots"`
}

// Told is an event as it reached a webhook.
type Told struct {
	Kind      string    `json:"event"`
	ID        string    `json:"id"`
	Delivery  string    `json:"delivery"`
	Recipient Recipient `json:"recipient,omitzero"`
	Path      string    `json:"path,omitempty"`
	// Tree is the hash of what stood at Path just then.
	Tree string `json:"tree,omitempty"`
}

// Untold says that the lab waited in vain, from the event's start to its end, to hear what had become true.
type Untold struct {
	Delivery string `json:"delivery"`
	What     string `json:"what"`
}

// A Search is the outcome of looking for secrets in all that a node ever wrote.
type Search struct {
	Node    string   `json:"node"`
	Bytes   int64    `json:"bytes"`
	Secrets int      `json:"secrets"`
	Found   []string `json:"found,omitempty"`
}

// A Writer appends events to a history. It is safe for concurrent use.
type Writer struct {
	mu   sync.Mutex
	file *os.File
	err  error
}

// Create starts a history at path.
func Create(path string) (*Writer, error) {
	file, err := os.Create(path)
	return &Writer{file: file}, err
}

// Add writes e. A time that it lacks is the present. [Writer.Close] reports failure.
func (w *Writer) Add(e Event) {
	e.Version = Version
	if e.End.IsZero() {
		e.End = time.Now()
	}
	if e.Start.IsZero() {
		e.Start = e.End
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil {
		w.err = json.NewEncoder(w.file).Encode(e)
	}
}

// Close returns nil if every event was written.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.err, w.file.Close())
}

// Read returns the events of all the files.
func Read(paths ...string) ([]Event, error) {
	var events []Event
	for _, path := range paths {
		more, err := read(path)
		if err != nil {
			return nil, fmt.Errorf("read the history %s: %w", path, err)
		}
		events = append(events, more...)
	}
	return events, nil
}

func read(path string) (events []Event, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for decoder := json.NewDecoder(bufio.NewReader(file)); ; {
		var e Event
		switch err := decoder.Decode(&e); {
		case errors.Is(err, io.EOF):
			return events, nil
		case err != nil:
			return nil, fmt.Errorf("event %d: %w", len(events)+1, err)
		case e.Version != Version:
			return nil, fmt.Errorf("event %d has format %d, and this program reads %d", len(events)+1, e.Version, Version)
		}
		events = append(events, e)
	}
}
