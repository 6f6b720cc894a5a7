package network

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"baton/internal/core/epoch"
	"baton/internal/core/fault"
	"baton/internal/core/signed"
)

// ErrUnknownEpoch means that something was signed in an epoch that this program has not heard of.
var ErrUnknownEpoch = errors.New("it is of an epoch that is not known here yet")

// A place is an epoch's position in its network's chain. The chain only grows.
type place struct {
	previous *Network
	body     Epoch // zero in the first
	cert     EpochCertificate
	next     atomic.Pointer[Network]

	mu      sync.Mutex // held to add the next
	retired chan struct{}
	made    sync.Once // of retired

	// These are set only in the first epoch.
	holder   atomic.Pointer[Holder]
	gateways atomic.Pointer[signedGateways]
	web      atomic.Pointer[signedGateways]
	recalled atomic.Int64 // see [Network.Recall]
}

// A Holder is where a program keeps its network's file.
type Holder interface {
	// Keep stores the file with a new epoch or list of gateways. If it fails, the program does not adopt them.
	Keep(newest *Network) error
	// Others returns whom to ask for epochs when the record nodes are all gone.
	Others() []Peer
}

// Hold makes h store every later epoch.
func (n *Network) Hold(h Holder) { n.First().holder.Store(&h) }

// Others is [Holder.Others], or nil.
func (n *Network) Others() []Peer {
	if h := n.First().holder.Load(); h != nil {
		return (*h).Others()
	}
	return nil
}

// First returns the epoch in which the network was made.
func (n *Network) First() *Network {
	for n.previous != nil {
		n = n.previous
	}
	return n
}

// Previous returns the epoch before n, or nil.
func (n *Network) Previous() *Network { return n.previous }

// Newest returns the last epoch that this program knows.
func (n *Network) Newest() *Network {
	for next := n.next.Load(); next != nil; next = n.next.Load() {
		n = next
	}
	return n
}

// At returns an epoch of n's network, earlier or later than n.
func (n *Network) At(number epoch.Number) (*Network, error) {
	for n != nil && n.Epoch > number {
		n = n.previous
	}
	for n != nil && n.Epoch < number {
		n = n.next.Load()
	}
	if n == nil {
		return nil, fault.Integrity.Errorf("%w: %d", ErrUnknownEpoch, number)
	}
	return n, nil
}

// Retired returns a channel that is closed once a later epoch than n is known.
func (n *Network) Retired() <-chan struct{} { return n.retiring() }

func (n *Network) retiring() chan struct{} {
	n.made.Do(func() { n.retired = make(chan struct{}) })
	return n.retired
}

// EpochCertificates returns the certificates of the epochs that come after the given one, up to n's.
func (n *Network) EpochCertificates(after epoch.Number) (certs []EpochCertificate) {
	for ; n.previous != nil && n.Epoch > after; n = n.previous {
		certs = append(certs, n.cert)
	}
	slices.Reverse(certs)
	return certs
}

// Follow adopts, in order, the certificates that are new and valid. They can be verified by themselves, so they
// may come from anyone. It is safe for concurrent use.
func (n *Network) Follow(certs ...EpochCertificate) error {
	for _, cert := range certs {
		body, err := signed.Decode[Epoch](cert.Epoch)
		if err != nil {
			return err
		}
		before, err := n.At(body.Number - 1)
		if err == nil {
			err = before.add(cert)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (n *Network) add(cert EpochCertificate) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if known := n.next.Load(); known != nil {
		return known.checkSame(cert)
	}
	next, err := n.then(cert)
	if h := n.First().holder.Load(); err == nil && h != nil {
		err = (*h).Keep(next)
	}
	if err == nil {
		n.next.Store(next)
		close(n.retiring())
	}
	return err
}

func (n *Network) checkSame(cert EpochCertificate) error {
	if cert.Epoch.Hash() != n.Hash() {
		return fault.Integrity.Errorf("the network has another epoch %d", n.Epoch)
	}
	return nil
}

// Along verifies a whole chain, which must agree with all that n knows, and returns the chain's last epoch. The
// result knows no later epoch, and n is not changed.
func (n *Network) Along(certs []EpochCertificate) (*Network, error) {
	last := n.stored()
	for _, cert := range certs {
		if err := last.add(cert); err != nil {
			return nil, err
		}
		last = last.Newest()
		if known, _ := n.At(last.Epoch); known != nil {
			if err := known.checkSame(cert); err != nil {
				return nil, err
			}
		}
	}
	return last, nil
}
