package network

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"

	"baton/internal/core/fault"
	"baton/internal/core/identity"
)

// The limits of a network's file.
const (
	FileFormat   = 1
	MaxRecords   = 32
	MaxTimeScale = 3600
	maxFileBytes = 64 << 10
)

type file struct {
	Format int `json:"format"`
	*Network
}

// DefaultFaulty returns the most record nodes, out of n, that may lie.
func DefaultFaulty(n int) int { return max(n-1, 0) / 3 }

// Parse reads and validates a network's public file.
func Parse(data []byte) (*Network, error) {
	if len(data) > maxFileBytes {
		return nil, fault.Usage.Errorf("not a network file: it is larger than %d bytes", maxFileBytes)
	}
	parsed := file{Network: new(Network)}
	if err := json.Unmarshal(bytes.TrimPrefix(data, []byte("\ufeff")), &parsed); err != nil {
		return nil, fault.Usage.Errorf("not a network file: %w", err)
	}
	if parsed.Format != FileFormat {
		return nil, fault.Usage.Errorf("a network file of format %d; this program reads format %d", parsed.Format, FileFormat)
	}
	if err := parsed.Validate(); err != nil {
		return nil, err
	}
	return parsed.Network, nil
}

// Marshal returns the network's public file.
func (n *Network) Marshal() []byte {
	data, err := json.MarshalIndent(file{FileFormat, n}, "", "  ")
	if err != nil {
		panic(err) // every field can be encoded
	}
	return append(data, '\n')
}

// Validate reports, with class [fault.Usage], why n could not work.
func (n *Network) Validate() error {
	count := len(n.Records)
	switch {
	case n.ID == identity.ID{}:
		return fault.Usage.Errorf("the network has no id")
	case count < 1 || count > MaxRecords:
		return fault.Usage.Errorf("a network needs 1 to %d record nodes, not %d", MaxRecords, count)
	case n.Faulty < 0 || n.Faulty > DefaultFaulty(count):
		return fault.Usage.Errorf("%d record nodes can bear 0 to %d faulty ones, not %d", count, DefaultFaulty(count), n.Faulty)
	case n.TimeScale < 1 || n.TimeScale > MaxTimeScale:
		return fault.Usage.Errorf("the time scale must be 1 to %d, not %d", MaxTimeScale, n.TimeScale)
	}
	return fault.Usage.Wrap(errors.Join(CheckLabel("network name", n.Name), n.checkRecords(), n.Timers.check()))
}

func (n *Network) checkRecords() error {
	ids, addrs := map[identity.ID]bool{}, map[string]bool{}
	for _, peer := range n.Records {
		if ids[peer.ID] || addrs[peer.Addr] {
			return fmt.Errorf("record node %s at %.80q: its key or address is listed twice", peer.ID.Short(), peer.Addr)
		}
		ids[peer.ID], addrs[peer.Addr] = true, true
		if err := n.CheckAddr(peer.Addr); err != nil {
			return fmt.Errorf("record node %s: %w", peer.ID.Short(), err)
		}
	}
	return nil
}

func (t Timers) check() error {
	for field, value := range reflect.ValueOf(t).Fields() {
		if value.Int() <= 0 {
			return fmt.Errorf("the timer %q must be above zero", field.Tag.Get("json"))
		}
	}
	return nil
}
