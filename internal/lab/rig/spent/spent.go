// Package spent measures where the time of a run on real processes goes, and writes that as a table. It reads
// Linux's /proc, the users' progress lines and the nodes' metrics, so it works with any build of baton.
package spent

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"os"

	"baton/internal/lab/rig/timed"
)

// A Role is a kind of process.
type Role string

// The roles.
const (
	Sender       Role = "senders"
	Recipient    Role = "recipients"
	Reachable    Role = "reachable relays"
	OutboundOnly Role = "outbound-only relays"
	Record       Role = "record nodes"
)

// A Run is all that was measured. Times are in seconds from its start, and rates in bytes a second.
type Run struct {
	Name      string
	Processes []Process
	Floors    []Floor // one for each machine
	// Plain has, for senders and recipients, the share of its line that plain TCP filled for each user who tried it.
	Plain  map[Role][]float64
	Faults []float64 // when each was due
}

// A Process is one user's transfer, or one node.
type Process struct {
	Role            Role
	Host            string
	Machine, Region int
	Up, Down        float64 // what its line carries, with headers
	Samples         []Sample
	Times           timed.Times `json:",omitempty"`

	Trip *Trip `json:",omitempty"` // of a user

	Stored   []float64          `json:",omitempty"` // when a relay wrote the end of each of its lots
	Counters map[string]float64 `json:",omitempty"` // how much each of a node's metrics rose
}

// A Trip is what only users have.
type Trip struct {
	Delivery        int
	Bytes           int64
	Needs           float64 // on its line
	Due, Began, End float64
	Failed          bool
}

// A Sample covers the time from the end of the one before, all of it in one phase.
type Sample struct {
	End      float64 `json:"t"`
	Seconds  float64 `json:"s"`
	Phase    string  `json:"p,omitempty"`
	Waiting  string  `json:"w,omitempty"` // for what, if its progress said so
	Sent     int64   `json:"tx"`
	Received int64   `json:"rx"`
	CPU      float64 `json:"cpu"`         // seconds of its threads on a core
	Queued   float64 `json:"q,omitempty"` // and waiting for one
	OnDisk   float64 `json:"d,omitempty"` // the share of the looks at which the kernel held a thread up, as it does for a disk
	Busy     float64 `json:"m"`           // the share of its machine's cores
	Stolen   float64 `json:"x,omitempty"` // and the share that its host withheld
	Conns    int     `json:"c"`
}

// Add takes in what another machine has measured.
func (r *Run) Add(other Run) {
	r.Processes, r.Floors = append(r.Processes, other.Processes...), append(r.Floors, other.Floors...)
}

// Save writes r as compressed JSON.
func (r *Run) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	packed := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(packed).Encode(r), packed.Close(), file.Close())
}

// Load undoes [Run.Save].
func Load(path string) (r Run, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return r, err
	}
	defer file.Close()
	packed, err := gzip.NewReader(file)
	if err != nil {
		return r, err
	}
	return r, json.NewDecoder(packed).Decode(&r)
}
