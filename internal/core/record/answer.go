package record

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"baton/internal/core/codec"
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// MaxProofBytes bounds a proof, and any message that carries a whole record.
const MaxProofBytes = 32 << 20

// proofHeader is a proof's first line, which has the format of its delivery.
func proofHeader(format statement.Format) []byte { return fmt.Appendf(nil, "baton proof %d\n", format) }

// ErrOtherNetwork means that an answer or a proof belongs to another network than the one it is checked against.
var ErrOtherNetwork = errors.New("the record is of another network")

// Stored is a record node's signed acknowledgement that it has synced the entries with this digest.
type Stored struct {
	Delivery delivery.ID     `cbor:"1,keyasint"`
	Digest   digest.Hash     `cbor:"2,keyasint"`
	Epoch    statement.Epoch `cbor:"3,keyasint,omitzero"`
}

// Kind implements [signed.Body].
func (Stored) Kind() signed.Kind { return "stored" }

// An Answer is the outcome of a read: the union of a quorum's sets, and the
// signatures which show that nothing was left out and that a quorum now has it.
type Answer struct {
	Network  identity.ID                          `cbor:"1,keyasint"`
	Delivery delivery.ID                          `cbor:"2,keyasint"`
	Nonce    custody.Nonce                        `cbor:"3,keyasint"`
	Entries  codec.List[Entry]                    `cbor:"4,keyasint"` // sorted by hash
	Views    codec.List[SignedView]               `cbor:"5,keyasint"`
	Stored   codec.List[signed.Message]           `cbor:"6,keyasint,omitempty"` // acknowledgements of the union, from nodes whose view lacked part of it
	Chain    codec.List[network.EpochCertificate] `cbor:"7,keyasint,omitempty"` // leads to the epoch of the views
}

// A SignedView is a [View] and the entries that it covers.
type SignedView struct {
	_     struct{} `cbor:",toarray"`
	View  signed.Message
	Holds []byte // one bit for each of the answer's entries, lowest first
}

// VerifyProof checks what [Record.Proof] wrote, with no call to anyone. Its
// errors are of class [fault.Integrity].
func VerifyProof(data []byte, net *network.Network) (*Record, error) {
	body, headed := data, false
	for format := statement.Format1; format <= delivery.NewestFormat && !headed; format++ {
		body, headed = bytes.CutPrefix(data, proofHeader(format))
	}
	if !headed || len(data) > MaxProofBytes {
		return nil, fault.Integrity.Errorf("not a proof of format 1 to %d", delivery.NewestFormat)
	}
	answer, err := codec.Decode[Answer](body)
	if err != nil || !bytes.Equal(codec.Encode(answer), body) {
		return nil, fault.Integrity.Errorf("the proof is damaged or cut short")
	}
	r, err := answer.Open(net)
	if err == nil && r == nil {
		return nil, fault.Integrity.Errorf("the proof holds no record")
	}
	if err == nil && !bytes.HasPrefix(data, proofHeader(r.Admitted.Format)) {
		return nil, fault.Integrity.Errorf("the proof's first line does not have the format of its delivery")
	}
	return r, err
}

// Open verifies a and returns its record, or nil if a quorum showed no record. The caller must check that
// a.Delivery and a.Nonce are the ones that it asked for.
func (a *Answer) Open(net *network.Network) (*Record, error) {
	if a.Network != net.ID {
		return nil, fault.Integrity.Errorf("%w: %s, not %s", ErrOtherNetwork, a.Network.Short(), net.ID.Short())
	}
	net, err := net.Along(a.Chain)
	if err != nil {
		return nil, fault.Integrity.Wrap(err)
	}
	set, err := NewSet(net, a.Delivery).Add(a.Entries...)
	if err != nil {
		return nil, fault.Integrity.Wrap(err)
	}
	if !set.Dated() {
		return nil, fault.Integrity.Errorf("a statement has the stamps of fewer than %d record nodes", net.Size().Timestamps())
	}
	synced, err := a.checkViews(net)
	if err := cmp.Or(err, set.checkSlice(a.unverifiedState().slice)); err != nil {
		return nil, err
	}
	stored := Stored{Delivery: a.Delivery, Digest: set.Digest(), Epoch: net.Epoch}
	for _, m := range a.Stored {
		if err := cmp.Or(synced.add(net, m), CheckVote(net, m, m.Author.ID(), stored)); err != nil {
			return nil, err
		}
	}
	if len(synced) < net.Quorum() {
		return nil, fault.Integrity.Errorf("%d record nodes signed for the whole record; %d are needed", len(synced), net.Quorum())
	}
	return a.record(set), nil
}

func (a *Answer) unverifiedState() unverifiedState {
	views := make([]signed.Message, len(a.Views))
	for i, v := range a.Views {
		views[i] = v.View
	}
	return unverifiedStateOf(views)
}

func (a *Answer) record(set *Set) *Record {
	r := a.unverifiedState().record(set)
	if r != nil {
		r.answer, r.Signers, r.straddles = a, set.net, r.Release != nil && set.straddles(a.held())
	}
	return r
}

// Straddles is like [Reading.Straddles], for a record from [Answer.Open].
func (r *Record) Straddles() bool { return r.straddles }

func (a *Answer) held() []map[digest.Hash]bool {
	hashes, held := hashesOf(a.Entries), make([]map[digest.Hash]bool, len(a.Views))
	for i, v := range a.Views {
		held[i] = pick(hashes, v.Holds)
	}
	return held
}

// checkViews verifies the views, and returns the nodes whose view covers all of the answer's entries.
func (a *Answer) checkViews(net *network.Network) (whole voterSet, err error) {
	if len(a.Views) != net.Quorum() {
		return nil, fault.Integrity.Errorf("%d record nodes answered; %d are due", len(a.Views), net.Quorum())
	}
	hashes := hashesOf(a.Entries)
	if !slices.IsSortedFunc(hashes, digest.Compare) || len(slices.Compact(slices.Clone(hashes))) != len(hashes) {
		return nil, fault.Integrity.Errorf("the record's statements are out of order")
	}
	whole, viewers, covered := voterSet{}, voterSet{}, map[digest.Hash]bool{}
	slice := a.unverifiedState().slice
	for _, v := range a.Views {
		held := pick(hashes, v.Holds)
		if !bytes.Equal(bitmap(hashes, held), v.Holds) || len(held) == 0 && len(hashes) > 0 {
			return nil, fault.Integrity.Errorf("a record node's view does not fit the record")
		}
		view := View{Delivery: a.Delivery, Nonce: a.Nonce, Digest: digestOf(slices.Collect(maps.Keys(held))), Epoch: net.Epoch}.as(slice, v.View)
		if err := cmp.Or(viewers.add(net, v.View), CheckVote(net, v.View, v.View.Author.ID(), view)); err != nil {
			return nil, err
		}
		maps.Copy(covered, held)
		if len(held) == len(hashes) {
			whole[v.View.Author.ID()] = true
		}
	}
	for i, hash := range hashes {
		if !covered[hash] && !IsTimestamp(a.Entries[i]) { // the read itself may have asked for timestamps
			return nil, fault.Integrity.Errorf("the record holds a statement that no record node showed")
		}
	}
	return whole, nil
}

func pick(hashes []digest.Hash, bits []byte) map[digest.Hash]bool {
	held := map[digest.Hash]bool{}
	for i, hash := range hashes {
		if i/8 < len(bits) && bits[i/8]&(1<<(i%8)) != 0 {
			held[hash] = true
		}
	}
	return held
}

func bitmap(hashes []digest.Hash, held map[digest.Hash]bool) []byte {
	bits := make([]byte, (len(hashes)+7)/8)
	for i, hash := range hashes {
		if held[hash] {
			bits[i/8] |= 1 << (i % 8)
		}
	}
	return bits
}
