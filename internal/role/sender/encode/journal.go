package encode

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/geometry"
	"baton/internal/core/patch"
	"baton/internal/system/disk"
)

// A Journal is the part of a delivery's journal that has the piece hashes of every row that was encrypted. It
// holds no key and no ciphertext. Its methods are safe for concurrent use.
type Journal struct {
	disk   disk.Disk
	dir    string
	id     delivery.ID
	hashes disk.File // a checksum and the hashes of each row, at the row's place; after all rows, their pieces' fingerprints in the same way
}

// OpenJournal opens the rows of a delivery in dir, which the caller has locked.
func OpenJournal(d disk.Disk, dir string, id delivery.ID) (*Journal, error) {
	hashes, err := d.FS().OpenFile(filepath.Join(dir, "hashes"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	} else if err := disk.UncachePath(hashes.Name()); err != nil {
		return nil, errors.Join(err, hashes.Close())
	}
	return &Journal{disk: d, dir: dir, id: id, hashes: hashes}, nil
}

// Close closes the file. It may be called again.
func (j *Journal) Close() { _ = j.hashes.Close() } // what matters was synced

// Forget drops all rows, and what was kept for a hash list.
func (j *Journal) Forget() error { return errors.Join(j.hashes.Truncate(0), j.forgetList()) }

// Remove deletes the file of a journal that is closed.
func (j *Journal) Remove() error { return j.disk.FS().Remove(j.hashes.Name()) }

func rowEntryBytes(g geometry.Geometry) int { return (1 + g.Width()) * digest.Size }

// entrySum returns an entry's checksum. It covers the delivery id, since a power cut can bring back the rows of an
// earlier attempt.
func (j *Journal) entrySum(purpose string, row int, data []byte) digest.Hash {
	return digest.Sum(purpose, j.id[:], digest.Number(row), data)
}

// putEntry writes one of the entries of equal length that begin at start.
func (j *Journal) putEntry(purpose string, start int64, row int, data []byte) error {
	sum := j.entrySum(purpose, row, data)
	_, err := j.hashes.WriteAt(append(sum[:], data...), start+int64(row)*int64(digest.Size+len(data)))
	return fault.Local.Wrap(err)
}

// entry returns what putEntry wrote, or nil if it wrote nothing that survived.
func (j *Journal) entry(purpose string, start int64, row, length int) ([]byte, error) {
	entry := make([]byte, digest.Size+length)
	if _, err := j.hashes.ReadAt(entry, start+int64(row)*int64(len(entry))); err != nil && !errors.Is(err, io.EOF) && !disk.Lost(err) {
		return nil, fault.Local.Wrap(err)
	}
	if sum := j.entrySum(purpose, row, entry[digest.Size:]); !bytes.HasPrefix(entry, sum[:]) {
		return nil, nil
	}
	return entry[digest.Size:], nil
}

// putRow notes the piece hashes of a package row. They are safe from a kill at
// once, and from a power cut after sync.
func (j *Journal) putRow(row int, hashes []digest.Hash) error {
	return j.putEntry("journal row", 0, row, digest.Join(hashes))
}

// Row returns what putRow noted, or nil if it noted nothing that survived.
func (j *Journal) Row(g geometry.Geometry, row int) ([]digest.Hash, error) {
	joined, err := j.entry("journal row", 0, row, g.Width()*digest.Size)
	if joined == nil {
		return nil, err
	}
	return digest.Split(joined)
}

func printsStart(g geometry.Geometry) int64 { return int64(g.Rows()) * int64(rowEntryBytes(g)) }

// putPrints records the fingerprint of each data piece of a row, bound to the row's hashes.
func (j *Journal) putPrints(g geometry.Geometry, row int, hashes []digest.Hash, prints patch.Index) error {
	of := j.entrySum("journal row", row, digest.Join(hashes))
	return j.putEntry("journal prints", printsStart(g), row, append(of[:], prints...))
}

// Prints returns what putPrints noted for the row's present hashes, or nil.
func (j *Journal) Prints(g geometry.Geometry, row int) (patch.Index, error) {
	hashes, err := j.Row(g, row)
	if hashes == nil {
		return nil, err
	}
	of := j.entrySum("journal row", row, digest.Join(hashes))
	entry, err := j.entry("journal prints", printsStart(g), row, digest.Size+g.Data*patch.PrintBytes)
	prints, fits := bytes.CutPrefix(entry, of[:])
	if !fits {
		return nil, err
	}
	return prints, nil
}

// ErrLost is the error for a row that [Journal.putRow] has written but [Journal.Row] can't find.
func (j *Journal) ErrLost() error {
	return fault.Local.Errorf("%s lost what was written to it", j.hashes.Name())
}

func (j *Journal) sync() error { return fault.Local.Wrap(j.hashes.Sync()) }
