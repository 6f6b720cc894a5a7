package seeded

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/engine/frame"
)

// Marks stand for hashes and signatures. No machine can make one, so they prove as much.

var errForged = errors.New("the signature or hash is wrong")

// A proof is that of one chunk of a piece. Only a sound one starts with 1.
var soundProof, falseProof = append([]byte{1}, make([]byte, 1700)...), make([]byte, 1701)

func (net *Network) newCard() (card identity.Card) {
	for i := range card.Signing {
		card.Signing[i] = byte(net.Rand.Uint32())
	}
	return card
}

func hashOf(p frame.Piece) (hash digest.Hash) {
	copy(hash[:16], p.Lot.Delivery[:])
	binary.BigEndian.PutUint64(hash[16:], uint64(p.Lot.Index))
	binary.BigEndian.PutUint64(hash[24:], uint64(p.Row))
	return hash
}

func signatureOn(hash digest.Hash) (signature identity.Signature) {
	copy(signature[32:], hash[:])
	return signature
}

func (d *Delivery) lot(index int) frame.Lot { return frame.Lot{Delivery: d.ID, Index: index} }

func (d *Delivery) hashes(lot int) []digest.Hash {
	hashes := make([]digest.Hash, d.Geometry.LotRows(lot))
	for row := range hashes {
		hashes[row] = hashOf(frame.Piece{Lot: d.lot(lot), Row: row})
	}
	return hashes
}

func (d *Delivery) areHashes(lot int, hashes []digest.Hash) bool {
	return slices.Equal(hashes, d.hashes(lot))
}

// signRoots returns the sender's signed roots of a stripe.
func (d *Delivery) signRoots(stripe int) signed.Message {
	body := statement.StripeRoots{Delivery: d.ID, Stripe: stripe, Roots: make([]digest.Hash, d.Geometry.Width())}
	for column := range body.Roots {
		body.Roots[column] = hashOf(frame.Piece{Lot: d.lot(d.Geometry.Lot(stripe, column)), Row: -1})
	}
	return signed.Attach(d.Grant.Offer.Author, body, signatureOn(body.Roots[0]))
}

func (d *Delivery) areRoots(lot int, m signed.Message) bool {
	return m.Signature == d.roots[d.Geometry.Stripe(lot)].Signature
}

func ticketOf(recipient identity.ID) identity.Signature { return signatureOn(digest.Hash(recipient)) }

// signatureAt is that on a receipt. It tells the run, and no machine, when the receipt was true.
func signatureAt(at time.Duration) (signature identity.Signature) {
	binary.BigEndian.PutUint64(signature[:], uint64(at))
	return signature
}

func signedAt(m signed.Message) time.Duration {
	return time.Duration(binary.BigEndian.Uint64(m.Signature[:]))
}
