package bucket

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/files/dest"
	"baton/internal/system/disk"
)

const notesPrefix = "objects.1."

// A note is one line of JSON in the home. It has one of its fields beside Entry, except in the first line.
type note struct {
	Server string `json:"server,omitempty"`
	Place  string `json:"place,omitempty"` // the package's address

	Entry    int     `json:"entry,omitempty"`
	voucher          // the object that it covers has the entry's bytes
	Upload   *upload `json:"upload,omitempty"`
	Part     *part   `json:"part,omitempty"`
	Closed   bool    `json:"closed,omitempty"`    // the entry's upload has ended, one way or the other
	Whole    bool    `json:"whole,omitempty"`     // all of the package has arrived
	OldFiles *string `json:"old_files,omitempty"` // the prefix of an unfinished update's old objects, or "" once it is finished
	SetAside *aside  `json:"copied,omitempty"`
	Probe    string  `json:"probe,omitempty"` // the hidden name under which every run probes the server
}

// An upload is an object that is being sent in parts.
type upload struct {
	Key       string   `json:"key"`
	ID        string   `json:"id"`
	Token     string   `json:"token"` // see tokenName
	PartBytes int64    `json:"part_bytes"`
	Checksum  checksum `json:"checksum"`

	parts   map[int32]part
	joining bool
}

type part struct {
	Number int32  `json:"number"`
	ETag   string `json:"etag"`
	CRC    string `json:"crc,omitempty"`
}

// An aside is an object of which an update has made a copy among the old files.
type aside struct {
	Key     string  `json:"key"`
	Object  voucher `json:"object"`
	CopyKey string  `json:"copy_key"`
	Copy    voucher `json:"copy"`
}

// recalled is what the home has noted of one delivery in one place. A lost or torn line costs only time: an object
// with no note is read and verified, and a part with no note is sent again.
type recalled struct {
	server, place string
	saved         map[int]voucher
	uploads       map[int]*upload
	oldFiles      string
	probe         string
	whole         bool
	asides        map[string]aside // by key
}

func (s Store) notesFile(id delivery.ID, top place) string {
	return filepath.Join(s.Notes(id), notesName(s.server, top.String()))
}

func notesName(server, address string) string {
	sum := digest.Sum("bucket place", fmt.Appendf(nil, "%q %q", server, address))
	return fmt.Sprintf("%s%x", notesPrefix, sum[:8])
}

// notesIn returns the files of notes in a delivery's folder.
func notesIn(folder string) (paths []string) {
	files, _ := os.ReadDir(folder)
	for _, f := range files {
		if strings.HasPrefix(f.Name(), notesPrefix) {
			paths = append(paths, filepath.Join(folder, f.Name()))
		}
	}
	return paths
}

// dropLogins takes the endpoint's login out of a delivery's notes, where commit bb3da490 has put it.
func dropLogins(folder string) {
	for _, path := range notesIn(folder) {
		_ = dropLogin(path) // or else its objects are read again
	}
}

// dropLogin writes the first line again in its own room, and gives the file the name that goes with it.
func dropLogin(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	var first note
	lines := json.NewDecoder(file)
	if err := lines.Decode(&first); err != nil || first.Server == withoutLogin(first.Server) {
		return err
	}
	first.Server = withoutLogin(first.Server)
	encoded, err := json.Marshal(first)
	if err == nil {
		_, err = file.WriteAt(fmt.Appendf(nil, "%-*s", lines.InputOffset(), encoded), 0)
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	name := filepath.Join(filepath.Dir(path), notesName(first.Server, first.Place))
	if _, err := os.Lstat(name); err == nil {
		return nil
	}
	return os.Rename(path, name)
}

// recall reads line by line, since the notes of a large package have hundreds of megabytes.
func recall(path string) (*recalled, error) {
	r := &recalled{saved: map[int]voucher{}, uploads: map[int]*upload{}, asides: map[string]aside{}}
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return r, nil
	} else if err != nil {
		return nil, fault.Local.Wrap(err)
	}
	defer file.Close()
	for lines := bufio.NewReader(file); ; {
		line, err := lines.ReadBytes('\n')
		if n := (note{}); json.Unmarshal(line, &n) == nil {
			r.apply(n)
		}
		if errors.Is(err, io.EOF) {
			return r, nil
		} else if err != nil {
			return nil, fault.Local.Wrap(err)
		}
	}
}

func (r *recalled) apply(n note) {
	switch open := r.uploads[n.Entry]; {
	case n.Place != "":
		r.server, r.place = n.Server, n.Place
	case n.ETag != "":
		r.saved[n.Entry] = n.voucher
	case n.Upload != nil:
		n.Upload.parts, r.uploads[n.Entry] = map[int32]part{}, n.Upload
	case n.Part != nil && open != nil:
		open.parts[n.Part.Number] = *n.Part
	case n.Closed:
		delete(r.uploads, n.Entry)
	case n.OldFiles != nil:
		r.oldFiles, r.asides = *n.OldFiles, map[string]aside{}
	case n.Probe != "":
		r.probe = n.Probe
	case n.Whole:
		r.whole = true
	case n.SetAside != nil:
		r.asides[n.SetAside.Key] = *n.SetAside
	}
}

// notes are open for more lines, by one process at a time.
type notes struct {
	mu sync.Mutex // guards recalled too
	*recalled
	file   *os.File
	unlock func()
}

func (s Store) openNotes(id delivery.ID, top place) (*notes, error) {
	dropLogins(s.Notes(id))
	return openNotes(s.notesFile(id, top), note{Server: s.server, Place: top.String()})
}

func openNotes(path string, first note) (_ *notes, err error) {
	if err := disk.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, fault.Local.Wrap(err)
	}
	n := &notes{}
	n.unlock, err = disk.Lock(filepath.Join(filepath.Dir(path), "lock."+filepath.Base(path)), "baton receive")
	if locked, is := errors.AsType[*disk.LockedError](err); is {
		return nil, fault.Local.Errorf("another command is %w there: it is %w", dest.ErrBusy, locked)
	} else if err != nil {
		return nil, fault.Local.Wrap(err)
	}
	if n.recalled, err = recall(path); err == nil {
		n.file, err = os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	}
	if err == nil && n.place == "" {
		err = n.add(first)
	}
	if err != nil {
		n.close()
		return nil, fault.Local.Wrap(err)
	}
	return n, nil
}

// add begins each line with its line break, so that a torn line spoils no other.
func (n *notes) add(line note) error {
	encoded, err := json.Marshal(line)
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.apply(line); err == nil {
		_, err = n.file.Write(append([]byte{'\n'}, encoded...))
	}
	return fault.Local.Wrap(err)
}

// keep is [notes.add] for a line that must outlast a power cut.
func (n *notes) keep(line note) error {
	if err := n.add(line); err != nil {
		return err
	}
	return fault.Local.Wrap(n.file.Sync())
}

// vouch notes that the object which v covers has an entry's bytes.
func (n *notes) vouch(entry int, v voucher) error {
	n.mu.Lock()
	old := n.saved[entry]
	n.mu.Unlock()
	if v.Own = v.Own || old.Own && old.includes(v); v == old || v.ETag == "" {
		return nil
	}
	return n.add(note{Entry: entry, voucher: v})
}

func (n *notes) upload(entry int) *upload {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.uploads[entry]
}

func (n *notes) close() {
	_ = n.file.Close() // see [recalled]
	n.unlock()
}
