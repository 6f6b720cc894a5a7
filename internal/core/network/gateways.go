package network

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"

	"baton/internal/core/epoch"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
)

const (
	// MaxGateways is the most gateways that a network has.
	MaxGateways = 16
	// maxGatewayHost leaves room in a link for a record node beside the gateway.
	maxGatewayHost = 64
)

// A Gateway passes connections on to record nodes and relays, for users who can't call those directly.
type Gateway struct {
	ID        identity.ID `cbor:"1,keyasint" json:"id"`
	Addr      string      `cbor:"2,keyasint" json:"addr"`
	Region    string      `cbor:"3,keyasint,omitzero" json:"region"`
	Volunteer string      `cbor:"4,keyasint,omitzero" json:"volunteer"`
}

// Peer returns what is needed to call g.
func (g Gateway) Peer() Peer { return Peer{ID: g.ID, Addr: g.Addr} }

// A GatewayList is what the root key signs to name all gateways. It is no part of an [Epoch],
// since released programs could not follow an epoch with a new field. See journal/gateways.md.
type GatewayList struct {
	Epoch    epoch.Number `cbor:"1,keyasint,omitzero"` // whose root key has signed
	Serial   int64        `cbor:"2,keyasint"`          // orders the lists of one epoch
	Gateways []Gateway    `cbor:"3,keyasint,omitempty"`
}

// Kind implements [signed.Body].
func (GatewayList) Kind() signed.Kind { return "gateways" }

func (l GatewayList) follows(other GatewayList) bool {
	return cmp.Or(cmp.Compare(l.Epoch, other.Epoch), cmp.Compare(l.Serial, other.Serial)) > 0
}

// A signedGateways is a [GatewayList], or a [WebList] with its page.
type signedGateways struct {
	GatewayList
	page    string
	message *signed.Message
}

func (n *Network) knownGateways() *signedGateways {
	return cmp.Or(n.First().gateways.Load(), new(signedGateways))
}

// Gateways returns those of the latest list that is known. The caller must not change them.
func (n *Network) Gateways() []Gateway { return n.knownGateways().Gateways }

// SignedGateways returns the latest [GatewayList] that is known, or nil.
func (n *Network) SignedGateways() *signed.Message { return n.knownGateways().message }

// IsGateway reports whether id is one of [Network.Gateways] or [Network.WebGateways].
func (n *Network) IsGateway(id identity.ID) bool {
	is := func(g Gateway) bool { return g.ID == id }
	return slices.ContainsFunc(n.Gateways(), is) || slices.ContainsFunc(n.WebGateways(), is)
}

// NextGateways returns a list that follows the known one. Its serial is at least now,
// so that it also follows those that a folder from a backup does not know.
func (n *Network) NextGateways(gateways []Gateway, now int64) GatewayList {
	return GatewayList{n.Newest().Epoch, max(n.knownGateways().Serial+1, now), gateways}
}

// CheckGateways reports, with class [fault.Usage], why n can't have these gateways.
func (n *Network) CheckGateways(gateways []Gateway) error {
	if len(gateways) > MaxGateways {
		return fault.Usage.Errorf("a network has at most %d gateways", MaxGateways)
	}
	return checkListed(gateways, func(addr string) error { return cmp.Or(CheckGatewayAddr(addr), n.CheckAddr(addr)) })
}

func checkListed(gateways []Gateway, checkAddr func(string) error) error {
	for i, g := range gateways {
		if slices.ContainsFunc(gateways[:i], func(other Gateway) bool { return other.ID == g.ID || other.Addr == g.Addr }) {
			return fault.Usage.Errorf("gateway %s at %.80q: its key or address is listed twice", g.ID.Short(), g.Addr)
		}
		if err := cmp.Or(checkAddr(g.Addr), CheckLabel("region", g.Region), CheckLabel("volunteer", g.Volunteer)); err != nil {
			return err
		}
	}
	return nil
}

// CheckGatewayAddr reports why no gateway can have addr.
func CheckGatewayAddr(addr string) error {
	host, _, err := SplitAddr(addr)
	if len(host) > maxGatewayHost {
		return fault.Usage.Errorf("a gateway's name has at most %d characters, since links carry it", maxGatewayHost)
	}
	return err
}

// ErrFormerRoot means that a list of gateways is signed by a root key that has been replaced.
var ErrFormerRoot = errors.New("the list of gateways is not signed by the network's present root key")

// TakePresentGateways is like [Network.TakeGateways], but refuses a list that a replaced root key has signed. Nodes use it.
func (n *Network) TakePresentGateways(m *signed.Message) error {
	if m != nil && m.Author.ID() != n.Newest().Root() {
		return ErrFormerRoot
	}
	return n.TakeGateways(m)
}

// TakeGateways adopts the [GatewayList] or [WebList] in m if it is later than the known one. The list is signed,
// so it may come from anyone. m may be nil. It is safe for concurrent use.
func (n *Network) TakeGateways(m *signed.Message) error {
	if m == nil {
		return nil
	} else if known := n.listOf(m.Kind).Load(); known != nil && known.message.Hash() == m.Hash() {
		return nil
	}
	list, err := n.openGateways(m)
	if err != nil {
		return err
	}
	signedIn, err := n.At(list.Epoch)
	if err != nil {
		return err
	} else if m.Author.ID() != signedIn.Root() {
		return fault.Integrity.Errorf("the list of gateways is not signed by the network's root key")
	} else if err := n.checkList(list); err != nil {
		return fault.Integrity.Errorf("the list of gateways: %s", err.Error())
	}
	return n.keepGateways(list)
}

// listOf returns where the latest list of a kind is kept.
func (n *Network) listOf(kind signed.Kind) *atomic.Pointer[signedGateways] {
	if kind == (WebList{}).Kind() {
		return &n.First().web
	}
	return &n.First().gateways
}

func (n *Network) openGateways(m *signed.Message) (*signedGateways, error) {
	if m.Kind == (WebList{}).Kind() {
		web, err := signed.Open[WebList](*m, n.ID)
		return &signedGateways{GatewayList{web.Epoch, web.Serial, web.Gateways}, web.Page, m}, err
	}
	list, err := signed.Open[GatewayList](*m, n.ID)
	return &signedGateways{GatewayList: list, message: m}, err
}

func (n *Network) checkList(list *signedGateways) error {
	if list.message.Kind == (WebList{}).Kind() {
		return n.CheckWeb(list.Gateways, list.page)
	}
	return n.CheckGateways(list.Gateways)
}

// keepGateways stores a list. It holds the last epoch's lock, since the file that it stores could otherwise
// replace a later epoch's.
func (n *Network) keepGateways(list *signedGateways) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if next := n.next.Load(); next != nil {
		return next.keepGateways(list)
	}
	kept := n.listOf(list.message.Kind)
	before := kept.Load()
	if !list.follows(cmp.Or(before, new(signedGateways)).GatewayList) {
		return nil
	}
	kept.Store(list)
	if h := n.First().holder.Load(); h != nil {
		if err := (*h).Keep(n); err != nil {
			kept.Store(before)
			return err
		}
	}
	return nil
}

// IsBehind reports whether another copy of the network knows a later epoch, or a later list of either kind.
func (n *Network) IsBehind(other *Network) bool {
	return n.Newest().Epoch < other.Newest().Epoch || slices.ContainsFunc([]signed.Kind{GatewayList{}.Kind(), WebList{}.Kind()}, func(kind signed.Kind) bool {
		theirs := other.listOf(kind).Load()
		return theirs != nil && theirs.follows(cmp.Or(n.listOf(kind).Load(), new(signedGateways)).GatewayList)
	})
}

// Learn adopts the epochs and the gateways that another copy of the network knows.
func (n *Network) Learn(other *Network) error {
	if err := n.Follow(other.Newest().EpochCertificates(epoch.First)...); err != nil {
		return err
	}
	return cmp.Or(n.TakeGateways(other.SignedGateways()), n.TakeGateways(other.SignedWeb()))
}
