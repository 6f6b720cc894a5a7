package network

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"

	"baton/internal/core/codec"
	"baton/internal/core/epoch"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
)

// The limits of a network's file.
const (
	MaxRecords   = 32
	MaxTimeScale = 3600
	// MaxFileBytes bounds the file, and the invites and links of earlier releases, which carry all its epochs.
	MaxFileBytes = 2 * MaxEpochs * MaxEpochCertificateBytes
)

// A file is of the second format once it has a chain, which a program that reads
// only the first would miss.
const plainFormat, chainFormat = 1, 2

// A file has the first epoch in plain text, and each later one as its encoded [EpochCertificate].
type file struct {
	Format int `json:"format"`
	*Network
	Epochs [][]byte `json:"epochs,omitempty"`
	Draft  []byte   `json:"draft,omitempty"`
	// Gateways is a signed [GatewayList]. Released programs skip it.
	Gateways []byte `json:"gateways,omitempty"`
	// Web is a signed [WebList], which they skip too.
	Web []byte `json:"web,omitempty"`
}

// DefaultFaulty returns the most record nodes, out of n, that may lie.
func DefaultFaulty(n int) int { return max(n-1, 0) / 3 }

// Parse reads and validates a network's public file, and returns its last epoch.
func Parse(data []byte) (*Network, error) {
	n, _, err := ParseWithDraft(data)
	return n, err
}

// ParseWithDraft also returns the checked draft of a next epoch, if the file has one.
func ParseWithDraft(data []byte) (*Network, *signed.Message, error) {
	if len(data) > MaxFileBytes {
		return nil, nil, fault.Usage.Errorf("not a network file: it is larger than %d bytes", MaxFileBytes)
	}
	parsed := file{Network: new(Network)}
	if err := json.Unmarshal(bytes.TrimPrefix(data, []byte("\ufeff")), &parsed); err != nil {
		return nil, nil, fault.Usage.Errorf("not a network file: %w", err)
	}
	if parsed.Format != plainFormat && parsed.Format != chainFormat {
		return nil, nil, fault.Usage.Errorf("a network file of format %d; this program reads formats %d and %d", parsed.Format, plainFormat, chainFormat)
	}
	certs := make([]EpochCertificate, len(parsed.Epochs))
	for i, encoded := range parsed.Epochs {
		if err := codec.DecodeInto(encoded, &certs[i]); err != nil {
			return nil, nil, fault.Usage.Errorf("epoch %d: %w", i+1, err)
		}
	}
	n, err := parsed.assemble(certs)
	for _, list := range [][]byte{parsed.Gateways, parsed.Web} {
		if err == nil && list != nil {
			err = n.parseGateways(list)
		}
	}
	if err != nil || parsed.Draft == nil {
		return n, nil, err
	}
	draft, err := codec.Decode[signed.Message](parsed.Draft)
	if err == nil {
		_, err = n.OpenDraft(draft)
	}
	if err != nil {
		return nil, nil, fault.Usage.Errorf("the draft: %s", err.Error())
	}
	return n, &draft, nil
}

func (n *Network) parseGateways(encoded []byte) error {
	list, err := codec.Decode[signed.Message](encoded)
	if err == nil {
		err = n.TakeGateways(&list)
	}
	if err != nil {
		return fault.Usage.Errorf("the gateways: %s", err.Error())
	}
	return nil
}

// assemble checks a first epoch and its chain, and returns the last.
func (n *Network) assemble(certs []EpochCertificate) (*Network, error) {
	if err := n.Validate(); err != nil {
		return nil, err
	}
	if err := n.Follow(certs...); err != nil {
		return nil, fault.Usage.Errorf("the chain of epochs: %s", err.Error())
	}
	return n.Newest(), nil
}

// Marshal returns the network's public file, up to n's epoch.
func (n *Network) Marshal() []byte { return n.MarshalWithDraft(nil) }

// MarshalWithDraft adds a draft of the next epoch, unless that is nil.
func (n *Network) MarshalWithDraft(draft *signed.Message) []byte {
	f := file{Format: plainFormat, Network: n.stored()}
	for _, cert := range n.EpochCertificates(epoch.First) {
		f.Format, f.Epochs = chainFormat, append(f.Epochs, codec.Encode(cert))
	}
	if draft != nil {
		f.Draft = codec.Encode(draft)
	}
	f.Gateways, f.Web = n.knownGateways().encodedIn(n.Epoch), n.knownWeb().encodedIn(n.Epoch)
	data, err := json.MarshalIndent(f, "", "  ")
	if err != nil {
		panic(err) // every field can be encoded
	}
	return append(data, '\n')
}

// encodedIn returns nil unless a file that ends with the given epoch can have the list.
func (l *signedGateways) encodedIn(last epoch.Number) []byte {
	if l.message == nil || l.Epoch > last {
		return nil
	}
	return codec.Encode(l.message)
}

// A chained is the network's file in the form in which an invite carries it.
type chained struct {
	*bare
	Epochs codec.List[EpochCertificate] `cbor:"epochs,omitempty"`
}

// bare is a [Network] without its methods.
type bare Network

// MarshalCBOR encodes the first epoch, and the chain up to n.
func (n *Network) MarshalCBOR() ([]byte, error) {
	return codec.Encode(chained{(*bare)(n.stored()), n.EpochCertificates(epoch.First)}), nil
}

// UnmarshalCBOR makes n the first epoch of a checked chain.
func (n *Network) UnmarshalCBOR(data []byte) error {
	decoded := chained{bare: (*bare)(n)}
	err := codec.DecodeInto(data, &decoded)
	if err == nil {
		_, err = n.assemble(decoded.Epochs)
	}
	return err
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
