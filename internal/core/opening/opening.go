// Package opening is what an outsider needs, beside a proof, to tie it to files.
//
// Sealing the files again takes the package key, with which a relay could decrypt the
// package, and the whole listing. So those are locked, and the files unlock them.
package opening

import (
	"bytes"
	"encoding/binary"
	"errors"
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

// The first lines of the two formats. Only a home that has kept no more than a sample writes the first.
const header1, header2 = "baton proof with files 1\n", "baton proof with files 2\n"

// An Opening is signed by the party who made it, so that no byte of a proof goes unchecked.
type Opening struct {
	Delivery delivery.ID `cbor:"1,keyasint"`
	Outline  []byte      `cbor:"2,keyasint"` // a listing with no title, note, modes or times
	LotRoots []byte      `cbor:"3,keyasint"`
	Locked   []byte      `cbor:"4,keyasint"`           // the package key and the listing, sealed under the [Lock]
	Clues    []byte      `cbor:"5,keyasint,omitempty"` // the lock's hints and the files' times, sealed under the [Sample]
}

// Kind implements [signed.Body].
func (Opening) Kind() signed.Kind { return "opening" }

// Secrets are what an opening locks.
type Secrets struct {
	Key     crypt.Key
	Listing []byte // encoded
}

// clues tell which files differ, and lead to no key.
type clues struct {
	_     struct{} `cbor:",toarray"`
	Hints []byte
	Times []byte // of each entry, in 8 bytes
}

// New returns the opening of a delivery, with lotRoots as [record.Record.OpenFileRoots] takes them.
func New(id delivery.ID, lotRoots []byte, secrets Secrets, lock Lock) (Opening, error) {
	l, err := listing.Decode(secrets.Listing)
	if err != nil {
		return Opening{}, err
	}
	o := Opening{Delivery: id, LotRoots: lotRoots, Locked: seal(lock.key(), slices.Concat(secrets.Key[:], secrets.Listing), 0)}
	if lock.CoversAll() {
		c := clues{Hints: lock.Hints}
		for _, entry := range l.Entries {
			c.Times = binary.BigEndian.AppendUint64(c.Times, uint64(entry.ModTime))
		}
		o.Clues = seal(crypt.Key(lock.Sample), codec.Encode(c), 1)
	}
	o.Outline, err = outlineOf(secrets.Listing)
	return o, err
}

func seal(key crypt.Key, plain []byte, index int) []byte {
	sealed := make([]byte, len(plain)+geometry.Overhead)
	key.Seal(sealed, plain, index)
	return sealed
}

func open(key crypt.Key, sealed []byte, index int) ([]byte, error) {
	plain := make([]byte, max(0, len(sealed)-geometry.Overhead))
	if len(sealed) < geometry.Overhead || key.Open(plain, sealed, index) != nil {
		return nil, ErrLocked
	}
	return plain, nil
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

// CoversAll reports whether o needs a lock that covers all of the files; see [Lock.CoversAll].
func (o *Opening) CoversAll() bool { return len(o.Clues) > 0 }

// Compare needs an opening that covers all of the files. It fills in the times of outline's entries. It returns a
// function that lists the data lots in which a lock's files differ, numbered without the parity lots. That
// function misses one differing lot in 65,536.
func (o *Opening) Compare(sample digest.Hash, outline *listing.Listing) (differing func(Lock) []int, err error) {
	plain, err := open(crypt.Key(sample), o.Clues, 1)
	if err != nil {
		return nil, err
	}
	c, err := codec.Decode[clues](plain)
	if err != nil || len(c.Times) != 8*len(outline.Entries) {
		return nil, fault.Integrity.Errorf("the proof's list of files is damaged")
	}
	for i := range outline.Entries {
		outline.Entries[i].ModTime = int64(binary.BigEndian.Uint64(c.Times[8*i:]))
	}
	return func(l Lock) (lots []int) {
		for at := 0; at+hintBytes <= min(len(l.Hints), len(c.Hints)); at += hintBytes {
			if !bytes.HasPrefix(l.Hints[at:], c.Hints[at:at+hintBytes]) {
				lots = append(lots, at/hintBytes)
			}
		}
		return lots
	}, nil
}

// Unlock returns the secrets, once they fit the record's offer and the outline.
func (o *Opening) Unlock(r *record.Record, lock Lock) (Secrets, error) {
	plain, err := open(lock.key(), o.Locked, 0)
	if err != nil {
		return Secrets{}, err
	}
	s, a := Secrets{crypt.Key(plain), plain[len(crypt.Key{}):]}, r.Admitted
	outline, err := outlineOf(s.Listing)
	if err != nil || !bytes.Equal(outline, o.Outline) || s.Key.Commitment() != a.PackageKey || s.Key.Listing().Commitment() != a.ListingKey {
		return Secrets{}, fault.Integrity.Errorf("the proof's key or list of files is not the delivery's")
	}
	return s, nil
}

// MaxBytes bounds the proof that begins with start.
func MaxBytes(start []byte) int {
	if headerOf(start) != "" {
		return record.MaxProofBytes + 2*record.MaxAttachmentBytes + 3*listing.MaxEncodedBytes
	}
	return record.MaxProofBytes
}

// headerOf returns the first line of a proof with files, or "".
func headerOf(start []byte) string {
	for _, header := range []string{header1, header2} {
		if bytes.HasPrefix(start, []byte(header)) {
			return header
		}
	}
	return ""
}

func (o *Opening) header() string {
	if o.CoversAll() {
		return header2
	}
	return header1
}

type opened struct {
	_       struct{} `cbor:",toarray"`
	Proof   []byte
	Opening signed.Message
}

// Proof returns the proof of r with o, as one file.
func (o *Opening) Proof(r *record.Record, party *identity.Key, network identity.ID) []byte {
	return append([]byte(o.header()), codec.Encode(opened{Proof: r.Proof(), Opening: signed.Sign(party, network, *o)})...)
}

// VerifyProof is like [record.VerifyProof], and also returns the proof's opening, or nil if it has none. The
// opening's outline is unverified until the files have been found to give the root.
func VerifyProof(data []byte, net *network.Network) (*record.Record, *Opening, error) {
	header := headerOf(data)
	body := data[len(header):]
	if header == "" {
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
	if err == nil && o.header() != header {
		err = errors.New("it is of another format than the first line says")
	} else if err == nil {
		err = o.check(r, file.Opening.Author.ID())
	}
	if err != nil {
		return nil, nil, fault.Integrity.Errorf("its list of files: %w", err)
	}
	return r, &o, nil
}

func (o *Opening) check(r *record.Record, maker identity.ID) error {
	if _, named := r.Recipient(maker); !named && maker != r.Sender && !r.Appointed(maker) || o.Delivery != r.ID || r.Seal == nil ||
		int64(len(o.Locked)) != int64(len(crypt.Key{})+geometry.Overhead)+r.Admitted.Geometry.ListingBytes {
		return fmt.Errorf("it is not by a party to delivery %s, or is of another", r.ID.Short())
	}
	_, err := r.OpenFileRoots(o.LotRoots)
	return err
}
