package network

import (
	"cmp"
	"errors"
	"slices"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/epoch"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
)

// The limits of a chain.
const (
	MaxEpochs                = 1000
	MaxEpochCertificateBytes = 32 << 10
	maxInviters              = 64
)

// An Epoch is what the root key, or its spare, signs to change a network. It is
// a draft until enough record nodes of the epoch before have closed for it.
type Epoch struct {
	Number   epoch.Number     `cbor:"1,keyasint,omitzero"`
	Previous digest.Hash      `cbor:"2,keyasint,omitzero"` // [Network.Hash]
	Records  codec.List[Peer] `cbor:"3,keyasint,omitempty"`
	Faulty   int              `cbor:"4,keyasint,omitzero"`
	Root     identity.ID      `cbor:"5,keyasint,omitzero"` // signs the next epoch, invites and withdrawals
	Spare    identity.ID      `cbor:"6,keyasint,omitzero"` // may sign the next epoch, and nothing else
	Inviters []Inviter        `cbor:"7,keyasint,omitempty"`
	Rival    bool             `cbor:"8,keyasint,omitzero"` // another draft with this number was signed before
	// Format, unless 0, is that of new offers from this epoch on. It is an optional field.
	Format delivery.Format `cbor:"-"`
}

// Kind implements [signed.Body].
func (Epoch) Kind() signed.Kind { return "epoch" }

// Extensible implements [signed.Extensible].
func (Epoch) Extensible() {}

// Size returns the numbers from which the epoch's rules follow.
func (e Epoch) Size() epoch.Size { return epoch.Size{Nodes: len(e.Records), Faulty: e.Faulty} }

// A Closing is a record node's last statement in its epoch. After it, the node votes for and acknowledges nothing more.
type Closing struct {
	Next digest.Hash `cbor:"1,keyasint"` // of the signed [Epoch]
}

// Kind implements [signed.Body].
func (Closing) Kind() signed.Kind { return "closing" }

// An EpochCertificate is an epoch in effect: a signed [Epoch], and exactly the closings that it needs.
type EpochCertificate struct {
	_        struct{} `cbor:",toarray"`
	Epoch    signed.Message
	Closings codec.List[signed.Message]
}

// Hash identifies the epoch. The first epoch's hash leaves out the addresses and timers, which nobody has signed.
func (n *Network) Hash() digest.Hash {
	if n.previous != nil {
		return n.cert.Epoch.Hash()
	}
	parts := [][]byte{n.ID[:], digest.Number(n.Faulty)}
	for _, peer := range n.Records {
		parts = append(parts, peer.ID[:])
	}
	return digest.Sum("first epoch", parts...)
}

// Is reports whether other is the same network, in any epoch. An id alone does not show that, since anyone can put one in a file.
func (n *Network) Is(other *Network) bool { return n.First().Hash() == other.First().Hash() }

// Root returns the key that signs invites, withdrawals and the next epoch.
func (n *Network) Root() identity.ID { return cmp.Or(n.body.Root, n.ID) }

// Spare returns the other key that may sign the next epoch, or the zero id.
func (n *Network) Spare() identity.ID { return n.body.Spare }

// CheckKnown reports whether this program knows all fields of the epoch, so that its [Network.Draft] would drop none.
func (n *Network) CheckKnown() error { return CheckKnownEpoch(n.cert.Epoch) }

// Draft returns a next epoch that changes nothing, for the root key to edit and sign.
func (n *Network) Draft() Epoch {
	return Epoch{
		Number: n.Epoch + 1, Previous: n.Hash(), Records: slices.Clone(n.Records), Faulty: n.Faulty,
		Root: n.Root(), Spare: n.Spare(), Inviters: slices.Clone(n.body.Inviters),
	}
}

// OpenDraft returns the epoch in m, if it is signed and fit to follow n.
func (n *Network) OpenDraft(m signed.Message) (Epoch, error) {
	draft, err := signed.Open[Epoch](m, n.ID)
	switch author := m.Author.ID(); {
	case err != nil:
		return Epoch{}, err
	case draft.Number != n.Epoch+1:
		return Epoch{}, fault.Integrity.Errorf("epoch %d can't follow epoch %d", draft.Number, n.Epoch)
	case draft.Previous != n.Hash():
		return Epoch{}, fault.Integrity.Errorf("epoch %d follows another epoch %d than this network's", draft.Number, n.Epoch)
	case author != n.Root() && author != n.Spare():
		return Epoch{}, fault.Integrity.Errorf("epoch %d is signed by neither the network's root key nor its spare", draft.Number)
	}
	draft.Format = formatIn(m)
	if err := n.CheckDraft(draft); err != nil {
		return Epoch{}, fault.Integrity.Errorf("epoch %d: %s", draft.Number, err.Error())
	}
	return draft, nil
}

// CheckDraft reports, with class [fault.Usage], why the network could not work in draft.
func (n *Network) CheckDraft(draft Epoch) error {
	switch {
	case draft.Number > MaxEpochs:
		return fault.Usage.Errorf("a network has at most %d epochs", MaxEpochs)
	case len(codec.Encode(draft)) > MaxEpochCertificateBytes/2:
		return fault.Usage.Errorf("it is larger than %d bytes", MaxEpochCertificateBytes/2)
	case draft.Root == identity.ID{}:
		return fault.Usage.Errorf("it names no root key")
	}
	return errors.Join(checkInviters(draft), n.successor(draft, EpochCertificate{}).Validate())
}

// CheckClosing reports whether one of n's record nodes closed for draft in m.
func (n *Network) CheckClosing(m signed.Message, draft digest.Hash) error {
	closing, err := signed.Open[Closing](m, n.ID)
	if err == nil && (closing.Next != draft || !n.IsRecordNode(m.Author.ID())) {
		return fault.Integrity.Errorf("%s closed for another epoch, or is no record node of epoch %d", m.Author.ID().Short(), n.Epoch)
	}
	return err
}

// then verifies cert, and returns the epoch that follows n.
func (n *Network) then(cert EpochCertificate) (*Network, error) {
	draft, err := n.OpenDraft(cert.Epoch)
	if err != nil {
		return nil, err
	}
	if due := n.Size().Closers(draft.Rival); len(cert.Closings) != due {
		return nil, fault.Integrity.Errorf("%d record nodes closed for epoch %d; %d are due", len(cert.Closings), draft.Number, due)
	}
	for i, m := range cert.Closings {
		if slices.ContainsFunc(cert.Closings[:i], func(other signed.Message) bool { return other.Author == m.Author }) {
			return nil, fault.Integrity.Errorf("%s closed twice for epoch %d", m.Author.ID().Short(), draft.Number)
		}
		if err := n.CheckClosing(m, cert.Epoch.Hash()); err != nil {
			return nil, err
		}
	}
	return n.successor(draft, cert), nil
}

func (n *Network) successor(body Epoch, cert EpochCertificate) *Network {
	next := n.withoutChain()
	next.Records, next.Faulty, next.Epoch = body.Records, body.Faulty, body.Number
	next.Format = max(n.Format, body.Format)
	next.previous, next.body, next.cert = n, body, cert
	return next
}

// withoutChain returns a copy of n's exported fields.
func (n *Network) withoutChain() *Network {
	return &Network{
		ID: n.ID, Name: n.Name, Records: n.Records, Faulty: n.Faulty, Private: n.Private, IPv6Only: n.IPv6Only,
		TimeScale: n.TimeScale, Timers: n.Timers, Epoch: n.Epoch, Format: n.Format,
	}
}
