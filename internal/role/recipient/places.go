package recipient

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"baton/internal/core/codec"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/mech/disk"
)

const placePrefix = "place.1."

// A place is where some run has put a delivery. Paths are bytes, not text.
type place struct {
	Partial []byte `cbor:"1,keyasint"` // the hidden folder
	Mount   []byte `cbor:"2,keyasint"` // of its file system

	note string // the file that says so
}

func (m *memo) places() (places []place) {
	entries, _ := os.ReadDir(m.dir)
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), placePrefix) {
			continue
		}
		note := filepath.Join(m.dir, entry.Name())
		data, _ := disk.ReadFile(note)
		if p, err := codec.Decode[place](data); err == nil {
			p.note = note
			places = append(places, p)
		}
	}
	return places
}

func (m *memo) notePlace(partial string) error {
	_, mount, err := disk.Locate(partial)
	if err != nil {
		return err
	}
	sum, data := digest.Sum("place", []byte(partial)), codec.Encode(place{Partial: []byte(partial), Mount: []byte(mount)})
	note := filepath.Join(m.dir, fmt.Sprintf("%s%x", placePrefix, sum[:8]))
	if known, _ := disk.ReadFile(note); bytes.Equal(known, data) {
		return nil
	}
	return disk.WriteFile(note, data, 0o600)
}

// checkMounted refuses a folder that lies where an earlier run had a drive, while
// none is there. The package would fill the disk beneath, and vanish under the
// drive when that comes back.
func (m *memo) checkMounted(out string) error {
	resolved, mount, err := disk.Locate(out)
	if err != nil {
		return nil //nolint:nilerr // opening the destination says what is wrong with it
	}
	for _, p := range m.places() {
		if drive := string(p.Mount); within(resolved, drive) && !within(mount, drive) {
			err := fault.Local.Errorf("an earlier run received this delivery onto a drive at %s, which is not mounted", printable.Text(drive))
			return fault.WithHint(err, "mount it, or receive into another place; if the drive is gone for good, delete "+printable.Text(p.note))
		}
	}
	return nil
}

func within(path, folder string) bool {
	inside, err := filepath.Rel(folder, path)
	return err == nil && filepath.IsLocal(inside)
}

// nameLeftovers adds the partial data that is still there to an error which no
// rerun is likely to cure.
func (m *memo) nameLeftovers(cause error) error {
	if !fault.NotFound.Has(cause) && !fault.Integrity.Has(cause) {
		return cause
	}
	for _, p := range m.places() {
		if _, err := os.Lstat(string(p.Partial)); err == nil {
			cause = fmt.Errorf("%w\nwhat had arrived is in the hidden folder %s, which can be deleted", cause, printable.Text(string(p.Partial)))
		}
	}
	return cause
}
