package sender

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/role/sender/encode"
	"baton/internal/system/disk"
)

// journalVersion is 3 since a journal is of one delivery, and has its paths. migrate.go reads 1 and 2.
const journalVersion = 3

// An attempt is the saved state of one delivery that the home has begun. A killed send uses it to go on under the
// same offer, a repeated send to know that it is done, and a later send to find the delivery's revocations. The
// exported field names are stored, and must not change.
type attempt struct {
	Version int
	Sum     digest.Hash `cbor:",omitzero"` // see [attempt.encode]; releases up to 9f0f77b wrote none
	Offer   signed.Message
	Listing digest.Hash // of the encoded listing
	Stamp   digest.Hash // the source's fingerprint, when the journal's hashes were last known to match it

	Serial int         `cbor:",omitempty"` // orders the home's deliveries, whatever its clock has done
	Keys   []key       `cbor:",omitempty"` // see [Options.keys]
	Paths  [][]byte    `cbor:",omitempty"` // see [Options.places]; they need not be UTF-8
	Choice digest.Hash `cbor:",omitzero"`  // see [Options.choice]
	Again  bool        `cbor:",omitempty"` // it was begun with [Options.Again]

	Overridden []overridden `cbor:",omitempty"` // see [send.settle]

	LinkTerms LinkTerms `cbor:",omitzero"`  // of its first request
	Pages     pages     `cbor:",omitempty"` // of its links
	Edition   *edition  `cbor:",omitempty"` // if it replaces a delivery

	Mounts    [][]byte    `cbor:",omitempty"` // the source's mount points
	Bookmark  *bookmark   `cbor:",omitempty"` // replaces Stamp while the journal's hashes are compared with a touched source
	HandedOff bool        `cbor:",omitempty"` // a run has said that it is safe to go offline
	Touched   digest.Hash `cbor:",omitzero"`  // hash of the source's entries at the handoff, if their times or modes were not the listing's

	Stated   *stated       `cbor:",omitzero"`  // see [Options.statedIn]
	GaveWay  bool          `cbor:",omitempty"` // see [send.giveWay]
	BadLoans int           `cbor:",omitempty"` // counts the attempts in a row that could not have what they borrowed
	Waited   time.Duration `cbor:",omitempty"` // for missing copies of the borrowed lots, in all its runs

	// Only a migrated journal has Former: the earlier deliveries of its command.
	Former []delivery.ID `cbor:",omitempty"`
	// Edited are the terms that its command asks for, where the offer may have others: in a migrated journal, and after a restart.
	Edited *terms `cbor:",omitempty"`
	// Amended is set after a restart. See [attempt.amended].
	Amended  record.Amended `cbor:",omitzero"`
	Followed followed       `cbor:",omitzero"`

	dir          string // of its journal
	legacyFields legacyFields
}

func bytesOf(paths []string) (all [][]byte) {
	for _, path := range paths {
		all = append(all, []byte(path))
	}
	return all
}

func stringsOf(paths [][]byte) (all []string) {
	for _, path := range paths {
		all = append(all, string(path))
	}
	return all
}

// note records the fingerprint and mount points of a source that is known to give the attempt's bytes.
func (a *attempt) note(s scanned) {
	a.Stamp, a.Bookmark, a.Mounts = s.Fingerprint(), nil, bytesOf(s.MountPoints())
}

// A journal is the resume state of one delivery: its attempt, the piece hashes of
// every row that was encrypted, and the relays that were given lots. It holds no
// key and no ciphertext. Its methods are safe for concurrent use.
type journal struct {
	disk   disk.Disk
	dir    string
	unlock func()
	rows   *encode.Journal
	relays disk.File // ids, end to end
}

func openJournal(d disk.Disk, a *attempt, what string) (*journal, error) {
	dir := a.dir
	unlock, err := disk.Lock(lockFile(dir), what)
	if err != nil {
		return nil, err
	}
	j := &journal{disk: d, dir: dir, unlock: unlock}
	if j.rows, err = encode.OpenJournal(d, dir, a.id()); err == nil {
		j.relays, err = d.FS().OpenFile(filepath.Join(dir, "relays"), os.O_RDWR|os.O_CREATE, 0o600)
	}
	if err != nil {
		j.close()
		return nil, fault.Local.Wrap(err)
	}
	return j, nil
}

func (j *journal) close() {
	j.closeFiles()
	j.unlock()
}

func (j *journal) closeFiles() {
	if j.rows != nil {
		j.rows.Close()
	}
	if j.relays != nil {
		_ = j.relays.Close() // they are only hints
	}
}

// finish records that a was handed off, and only then deletes the journal's rows and relays.
func (j *journal) finish(a *attempt) error {
	a.HandedOff = true
	_ = os.Remove(filepath.Join(j.dir, "listing")) // which an earlier version kept
	if err := j.save(a); err != nil {
		return err
	}
	return j.forgetRows()
}

// remove deletes the journal of an offer that is not on record. The attempt's file is deleted first: without its
// hashes, it would look like an attempt that has sent nothing.
func (j *journal) remove() error {
	j.closeFiles()
	if err := j.disk.FS().Remove(attemptFile(j.dir)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fault.Local.Wrap(err)
	}
	if j.disk.FS().SyncDir(j.dir) == nil {
		_, _ = j.rows.Remove(), os.RemoveAll(j.dir) // leftover files are harmless
	}
	return nil
}

func lockFile(dir string) string { return filepath.Join(dir, "lock") }

func attemptFile(dir string) string { return filepath.Join(dir, "attempt") }

// readAttempt returns the attempt in a journal's folder, or nil.
func readAttempt(dir string) (*attempt, error) {
	data, err := disk.ReadFile(attemptFile(dir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil //nolint:nilnil // no attempt is no error
	} else if err != nil {
		return nil, fault.Local.Wrap(err)
	}
	a, err := codec.Decode[attempt](data)
	if err == nil && !a.isIntact(data) {
		err = errors.New("it is damaged")
	} else if err == nil && (a.Version < 1 || a.Version > journalVersion) {
		err = fmt.Errorf("format %d, where this program reads up to format %d", a.Version, journalVersion)
	}
	if a.dir = dir; err == nil && a.Version < journalVersion {
		err = a.readLegacy(data)
	}
	if err != nil {
		return nil, fault.WithHint(fault.Local.Errorf("%s: %w", attemptFile(dir), err),
			"delete that file to start the send anew, and look whom you have revoked in earlier deliveries of these paths")
	}
	return &a, nil
}

// begin starts to save a new attempt. Rows may be noted at once, and saved waits until a is durable.
func (j *journal) begin(a *attempt) (saved func() error) {
	var saving errgroup.Group
	saving.Go(func() error { return j.save(a) })
	return saving.Wait
}

func (j *journal) forgetRows() error {
	return fault.Local.Wrap(errors.Join(j.rows.Forget(), j.relays.Truncate(0)))
}

func (j *journal) save(a *attempt) error { return a.save(j.disk) }

func (a *attempt) save(d disk.Disk) error {
	return fault.Local.Wrap(d.WriteFile(attemptFile(a.dir), a.encode(), 0o600))
}

// blankSum stands in the place of an attempt's checksum while that is computed.
var blankSum = digest.Sum("attempt's blank sum")

// encode returns the attempt's file. Its checksum is over the bytes, so that it holds whichever fields a reader knows.
func (a *attempt) encode() []byte {
	summed := *a
	summed.Sum = blankSum
	summed.Sum = digest.Sum("attempt", codec.Encode(summed))
	return codec.Encode(summed)
}

// isIntact reports whether data, from which a was decoded, has the checksum that it states.
func (a *attempt) isIntact(data []byte) bool {
	return a.Sum == digest.Hash{} || a.Sum == digest.Sum("attempt", bytes.Replace(data, a.Sum[:], blankSum[:], 1))
}

// putRelay notes the nth relay that this attempt has used.
func (j *journal) putRelay(n int, id identity.ID) error {
	_, err := j.relays.WriteAt(id[:], int64(n*len(id)))
	return fault.Local.Wrap(err)
}

// usedRelays returns what putRelay noted. They are only hints where to look.
func (j *journal) usedRelays() ([]identity.ID, error) {
	data, err := disk.ReadFile(j.relays.Name())
	ids := make([]identity.ID, len(data)/digest.Size)
	for i := range ids {
		ids[i] = identity.ID(data[i*digest.Size:])
	}
	return ids, fault.Local.Wrap(err)
}
