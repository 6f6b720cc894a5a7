// Package opening is what an outsider needs, beside a proof, to tie it to files.
//
// Sealing the files again takes the package key, with which a relay could decrypt the
// package, and the whole listing. So those are locked, and the files unlock them.
package opening

import (
	"bytes"
	"fmt"
	"slices"

	"baton/internal/core/codec"
	"baton/internal/core/crypt"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/listing"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/signed"
)

const (
	header = "baton proof with files 1\n"

	// A sample is few enough reads for a spinning disk to do in a moment.
	sampleRanges, sampleRangeBytes = 32, 32 << 10
)

// An Opening is signed by the party who made it, so that no byte of a proof goes unchecked.
type Opening struct {
	Delivery delivery.ID `cbor:"1,keyasint"`
	Outline  []byte      `cbor:"2,keyasint"` // a listing with no title, note, modes or times
	LotRoots []byte      `cbor:"3,keyasint"`
	Locked   []byte      `cbor:"4,keyasint"` // the package key, the listing and any recipe, sealed under the [Sample]
}

// Kind implements [signed.Body].
func (Opening) Kind() signed.Kind { return "opening" }

// Contents are a package's files, end to end.
type Contents interface {
	ReadAt(p []byte, off int64) error
}

// Sample returns a secret of those who have the files: a hash of ranges from all over
// them, the first and the last bytes included.
func Sample(id delivery.ID, contents Contents, size int64) (digest.Hash, error) {
	sample := make([]byte, min(size, sampleRanges*sampleRangeBytes))
	for i, part := range slices.Collect(slices.Chunk(sample, sampleRangeBytes)) {
		skipped := (size - int64(len(sample))) * int64(i) / (sampleRanges - 1)
		if err := contents.ReadAt(part, int64(i)*sampleRangeBytes+skipped); err != nil {
			return digest.Hash{}, err
		}
	}
	return digest.Sum("sample", id[:], sample), nil
}

// Secrets are what an opening locks.
type Secrets struct {
	Key     crypt.Key
	Listing []byte // encoded
	Recipe  []byte // of a patch
}

// New returns the opening of a delivery, whose seal has lotRoots attached.
func New(id delivery.ID, lotRoots []byte, secrets Secrets, sample digest.Hash) (Opening, error) {
	outline, err := outlineOf(secrets.Listing)
	plain := slices.Concat(secrets.Key[:], secrets.Listing, secrets.Recipe)
	locked := make([]byte, len(plain)+geometry.Overhead)
	crypt.Key(sample).Seal(locked, plain, 0)
	return Opening{Delivery: id, Outline: outline, LotRoots: lotRoots, Locked: locked}, err
}

func outlineOf(encoded []byte) ([]byte, error) {
	l, err := listing.Decode(encoded)
	if err != nil {
		return nil, err
	}
	l.Title, l.Note = "", ""
	for i := range l.Entries {
		l.Entries[i].Mode, l.Entries[i].ModTime = 0, 0
	}
	return l.Encode(), nil
}

// ErrLocked means that the files are not those that an opening was made for.
var ErrLocked = fault.Integrity.Errorf("the files have other content than was sent")

// Unlock returns the secrets, once they fit the record's offer and the outline.
func (o *Opening) Unlock(r *record.Record, sample digest.Hash) (Secrets, error) {
	plain := make([]byte, len(o.Locked)-geometry.Overhead)
	if crypt.Key(sample).Open(plain, o.Locked, 0) != nil {
		return Secrets{}, ErrLocked
	}
	a, rest := r.Admitted, plain[len(crypt.Key{}):]
	s := Secrets{crypt.Key(plain), rest[:a.Geometry.ListingBytes], rest[a.Geometry.ListingBytes:]}
	outline, err := outlineOf(s.Listing)
	if err != nil || !bytes.Equal(outline, o.Outline) || s.Key.Commitment() != a.PackageKey || s.Key.Listing().Commitment() != a.ListingKey {
		return Secrets{}, fault.Integrity.Errorf("the proof's key or list of files is not the delivery's")
	}
	return s, nil
}

// MaxBytes bounds the proof that begins with start.
func MaxBytes(start []byte) int {
	if bytes.HasPrefix(start, []byte(header)) {
		return record.MaxProofBytes + record.MaxAttachmentBytes + 2*listing.MaxEncodedBytes + listing.MaxRecipeBytes
	}
	return record.MaxProofBytes
}

type opened struct {
	_       struct{} `cbor:",toarray"`
	Proof   []byte
	Opening signed.Message
}

// Proof returns the proof of r with o, as one file.
func (o *Opening) Proof(r *record.Record, party *identity.Key, network identity.ID) []byte {
	return append([]byte(header), codec.Encode(opened{Proof: r.Proof(), Opening: signed.Sign(party, network, *o)})...)
}

// VerifyProof is [record.VerifyProof] for a proof that may have an opening. That is nil if it
// has none. Its outline is only its maker's word, until the files have given the root.
func VerifyProof(data []byte, net *network.Network) (*record.Record, *Opening, error) {
	body, has := bytes.CutPrefix(data, []byte(header))
	if !has {
		r, err := record.VerifyProof(data, net)
		return r, nil, err
	}
	file, err := codec.Decode[opened](body)
	if err != nil || !bytes.Equal(codec.Encode(file), body) {
		return nil, nil, fault.Integrity.Errorf("the proof is damaged or cut short")
	}
	r, err := record.VerifyProof(file.Proof, net)
	if err != nil {
		return nil, nil, err
	}
	o, err := signed.Open[Opening](file.Opening, net.ID)
	if err == nil {
		err = o.check(r, file.Opening.Author.ID())
	}
	if err != nil {
		return nil, nil, fault.Integrity.Errorf("its list of files: %w", err)
	}
	return r, &o, nil
}

func (o *Opening) check(r *record.Record, maker identity.ID) error {
	var recipe listing.Recipe
	if outline, err := listing.Decode(o.Outline); err == nil {
		recipe = outline.Recipe
	}
	if _, named := r.Recipient(maker); !named && maker != r.Sender || o.Delivery != r.ID || r.Seal == nil ||
		int64(len(o.Locked)) != int64(len(crypt.Key{})+geometry.Overhead)+r.Admitted.Geometry.ListingBytes+recipe.Bytes {
		return fmt.Errorf("it is not by a party to delivery %s, or is of another", r.ID.Short())
	}
	_, err := record.OpenLotRoots(r.Admitted, r.Seal.Root, o.LotRoots)
	return err
}
