package home

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"baton/internal/core/codec"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/system/disk"
)

const (
	placePrefix   = "place.1."
	arrivalPrefix = "arrived.1."
	partPrefix    = "part.1."
)

// Places are the folders that the runs of one piece of work have used, with
// the drives that they were on.
type Places struct {
	dir     string
	earlier string // another folder of notes, which is only read
	prefix  string // of the notes' names
}

// Places returns the places that are noted in the [Home.WorkDir] for kind and key. It creates nothing.
func (h *Home) Places(kind, key string) Places {
	return Places{dir: h.WorkPath(kind, key), prefix: placePrefix}
}

// Arrivals returns a second list in the same folder, for the places where the work was finished.
func (p Places) Arrivals() Places { return Places{dir: p.dir, prefix: arrivalPrefix} }

// Parts returns a third list, for the places where a chosen part of the work was finished.
func (p Places) Parts() Places { return Places{dir: p.dir, prefix: partPrefix} }

// Drives returns the mount points of everything that the user has sent and received. It also reads the separate list
// that `baton watch` used to keep.
func (h *Home) Drives() Places {
	return Places{h.WorkPath("drives", "used"), h.WorkPath("watched", "folders"), placePrefix}
}

// A place has its paths as bytes, since they need not be text.
type place struct {
	Folder []byte `cbor:"1,keyasint"`
	Mount  []byte `cbor:"2,keyasint"`

	note string // the file in which this place is noted
}

// all returns the places that it can read, and the first error for the others.
func (p Places) all() (places []place, unread error) {
	for _, dir := range []string{p.dir, p.earlier} {
		entries, err := os.ReadDir(dir)
		if !errors.Is(err, fs.ErrNotExist) {
			unread = cmp.Or(unread, err)
		}
		for _, entry := range entries {
			if !strings.HasPrefix(entry.Name(), p.prefix) {
				continue
			}
			if found, err := readPlace(filepath.Join(dir, entry.Name())); err == nil {
				places = append(places, found)
			} else if !errors.Is(err, fs.ErrNotExist) {
				unread = cmp.Or(unread, err)
			}
		}
	}
	if unread != nil {
		return places, fault.WithHint(fault.Local.Errorf("a note of which drives were used can't be read: %w", unread), "mend or delete it, once you have seen that the drives are mounted")
	}
	return places, nil
}

func readPlace(note string) (place, error) {
	found, err := parseFile(note, codec.Decode[place])
	found.note = note
	return found, err
}

// Note adds the folder at an absolute path. It writes nothing if the same note exists.
func (p Places) Note(folder string) error {
	_, mount, err := disk.Locate(folder)
	if err != nil {
		return fault.Local.Wrap(err)
	}
	sum, data := digest.Sum("place", []byte(folder)), codec.Encode(place{Folder: []byte(folder), Mount: []byte(mount)})
	note := filepath.Join(p.dir, fmt.Sprintf("%s%x", p.prefix, sum[:8]))
	if known, _ := disk.ReadFile(note); bytes.Equal(known, data) {
		return nil
	}
	if err = disk.MkdirAll(p.dir, privateFolder); err == nil {
		err = disk.WriteFile(note, data, privateFile)
	}
	return fault.Local.Wrap(err)
}

// Forget deletes the notes of some folders, as far as it can.
func (p Places) Forget(which func(folder string) bool) {
	places, _ := p.all()
	for _, noted := range places {
		if which(string(noted.Folder)) {
			_ = os.Remove(noted.note)
		}
	}
}

// Remaining returns the noted folders that are still there.
func (p Places) Remaining() (folders []string) {
	places, _ := p.all() // they are only named to the user
	for _, noted := range places {
		if _, err := os.Lstat(string(noted.Folder)); err == nil {
			folders = append(folders, string(noted.Folder))
		}
	}
	return folders
}

// Folders returns the noted folders, also those that are gone.
func (p Places) Folders() (folders []string) {
	places, _ := p.all() // they are only hints where to look
	for _, noted := range places {
		folders = append(folders, string(noted.Folder))
	}
	return folders
}

// CheckMounted refuses a folder under a mount point at which an earlier run had a drive, while no drive is mounted
// there. Data written to the folder would fill the disk beneath, and be hidden when the drive comes back.
func (p Places) CheckMounted(folder string) error {
	drive, note, err := p.AbsentDrive(folder)
	if drive == "" {
		return err
	}
	err = fault.Local.Errorf("an earlier run used a drive at %s, which is not mounted", printable.Text(drive))
	return fault.WithHint(err, "mount it, or receive into another place; if the drive is gone for good, delete "+printable.Text(note))
}

// AbsentDrive returns a mount point at or above path that had a drive and has
// none now, and the file that says so. Both are empty if there is none.
func (p Places) AbsentDrive(path string) (drive, note string, _ error) {
	resolved, mount, err := disk.Locate(path)
	if err != nil {
		return "", "", nil // whoever opens the path says what is wrong with it
	}
	places, err := p.all()
	for _, noted := range places {
		if drive := string(noted.Mount); within(resolved, drive) && !within(mount, drive) {
			return drive, noted.note, nil
		}
	}
	return "", "", err
}

func within(path, folder string) bool {
	inside, err := filepath.Rel(folder, path)
	return err == nil && filepath.IsLocal(inside)
}
