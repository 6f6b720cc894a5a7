package sender

// A home keeps one journal for each delivery that it has begun, and keeps it for good.
// This file finds the journals that bear on a send.

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/printable"
	"baton/internal/home"
	"baton/internal/system/disk"
)

// workKind is the home's folder for journals. Each is named KEY-DELIVERY.
const workKind = "send"

// A key identifies a send command. It is a hash, not a secret, and is the same for two commands that send the same
// paths to the same people.
type key = string

// keysInPlace returns two keys of the command: one by its real paths, and one by its paths as they were typed.
func (o *Options) keysInPlace() []key { return []key{o.resolved().key(), o.key()} }

// keys returns every key by which a later command finds this command's delivery.
func (o *Options) keys() []key { return append(o.keysInPlace(), o.keyOnDrives()) }

func (o *Options) key() key {
	what, to := o.pathsAndPeople()
	return digest.Sum("send 3", what, to).String()[:32]
}

func (o *Options) pathsAndPeople() (what, to []byte) {
	if o.inherits { // inherited recipients may change while the command stays the same
		o = &Options{Path: o.Path, Parts: o.Parts, Replaces: o.Replaces, ChangesOnly: o.ChangesOnly}
	}
	to = codec.Encode(slices.SortedFunc(slices.Values(o.To), identity.Compare))
	var groups []string
	for _, p := range (Addressees{Teams: o.Teams}).people() {
		groups = append(groups, p.team+","+p.id.String())
	}
	if groups = append(groups, o.ToLinks...); len(groups) > 0 {
		to = append(to, codec.Encode(slices.Sorted(slices.Values(groups)))...)
	}
	if o.link != nil {
		to = append(to, o.link.ID().String()...)
	}
	if o.replaces() {
		to = fmt.Append(to, o.Replaces, o.ChangesOnly)
	}
	return []byte(strings.Join(append([]string{o.Path}, slices.Sorted(slices.Values(o.Parts))...), "\x00")), to
}

// resolved returns the same command with no symbolic link on the way to its paths.
func (o *Options) resolved() *Options {
	return o.withPaths(func(path string) string {
		resolved, err := disk.RealPath(path)
		if err != nil { // the scan will report the error
			return path
		}
		return withOwnName(resolved, resolved, path)
	})
}

// withOwnName appends to place the name under which a path arrives, if that differs from the name of the path's target.
func withOwnName(place, resolved, typed string) string {
	if name := filepath.Base(typed); name != filepath.Base(resolved) {
		return place + "\x00" + name
	}
	return place
}

func (o *Options) withPaths(resolve func(path string) string) *Options {
	if o.From != nil {
		return o
	}
	direct := *o
	direct.Parts = nil
	for _, part := range o.Parts {
		direct.Parts = append(direct.Parts, resolve(part))
	}
	if len(o.Parts) == 0 {
		direct.Path = resolve(o.Path)
	}
	return &direct
}

// lock keeps a second command with the same key from running beside this one.
func (o *Options) lock() (unlock func(), _ error) { return o.lockAs("") }

const locksKey = "locks"

func (o *Options) lockAs(prefix string) (unlock func(), _ error) {
	dir, err := o.Home.WorkDir(workKind, locksKey)
	if err != nil {
		return nil, err
	}
	return disk.Lock(filepath.Join(dir, prefix+o.resolved().key()), o.what())
}

func (o *Options) what() string { return "send " + printable.Text(o.Path) }

// newJournalDir makes the folder for the journal of a new delivery.
func (o *Options) newJournalDir(id delivery.ID) (string, error) {
	return o.Home.WorkDir(workKind, o.resolved().key()+"-"+id.String())
}

// An index holds the attempts in all of the home's journals.
type index struct {
	attempts []*attempt       // the newest first
	unread   map[string]error // why a journal can't be read, by its folder
}

func (o *Options) readIndex() (index, error) {
	top := o.Home.WorkPath(workKind, "")
	entries, err := os.ReadDir(top)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return index{}, fault.Local.Wrap(err)
	}
	all := index{unread: map[string]error{}}
	for _, entry := range entries {
		if !entry.IsDir() {
			continue
		}
		dir := filepath.Join(top, entry.Name())
		if a, err := readAttempt(dir); err != nil {
			all.unread[dir] = err
		} else if a != nil {
			all.attempts = append(all.attempts, a)
		}
	}
	slices.SortFunc(all.attempts, newestFirst)
	return all, nil
}

func newestFirst(a, b *attempt) int {
	if a.Serial != b.Serial { // the terms take long to decode
		return cmp.Compare(b.Serial, a.Serial)
	}
	return cmp.Compare(b.terms().Time, a.terms().Time)
}

// parseJournalDir returns the key and the delivery id in the name of a journal's folder. Earlier releases put no
// id there.
func parseJournalDir(dir string) (_ key, _ delivery.ID, hasID bool) {
	k, text, _ := strings.Cut(filepath.Base(dir), "-")
	id, err := delivery.ParseID(text)
	return k, id, err == nil
}

// findEarlier sets s.own to the attempts with the command's paths and people, the newest first.
// It fails if one of those can't be read. A damaged journal of other files stops no send.
func (s *send) findEarlier() error {
	all, err := s.readIndex()
	if err != nil {
		return err
	} else if s.keyChanges, err = s.Home.Doubts(); err != nil {
		return err
	}
	keys, onDrives := s.keysInPlace(), s.keyOnDrives()
	for dir, err := range all.unread {
		if k, _, _ := parseJournalDir(dir); slices.Contains(keys, k) {
			return err
		}
	}
	for _, a := range all.attempts {
		s.serial = max(s.serial, a.Serial)
		if a.Version < journalVersion {
			if err := s.migrate(a); err != nil {
				return err
			}
		}
		if slices.ContainsFunc(a.Keys, func(k key) bool { return slices.Contains(keys, k) }) {
			s.own = append(s.own, a)
		} else if slices.Contains(a.Keys, onDrives) {
			s.elsewhere = append(s.elsewhere, a)
		}
	}
	return nil
}

// open makes a the send's present attempt, and opens its journal.
func (s *send) open(a *attempt) (err error) {
	if s.attempt == a {
		return nil
	}
	s.closeJournal()
	s.attempt, s.earlier, s.unsure, s.saved, s.hasher, s.shownDone = a, nil, false, nil, nil, 0
	s.patch = nil
	s.adoptHeirs(a)
	s.journal, err = openJournal(s.Home.Disk, a, s.what())
	return err
}

// reopen is [send.open] for the attempt of an earlier run.
func (s *send) reopen(a *attempt) error {
	if s.attempt == a {
		return nil
	} else if err := s.open(a); err != nil {
		return err
	}
	return fault.Local.Wrap(s.Home.Disk.Rewrite(attemptFile(a.dir), 0o600)) // that run may have been killed before its sync
}

func (s *send) closeJournal() {
	if s.journal != nil {
		s.journal.close()
	}
	s.attempt, s.journal = nil, nil
}

// SizeOf returns the size of the files of a delivery that the home has begun, or 0 if it has no such journal.
func SizeOf(h *home.Home, id delivery.ID) int64 {
	top := h.WorkPath(workKind, "")
	entries, _ := os.ReadDir(top)
	for _, entry := range entries {
		if _, named, hasID := parseJournalDir(entry.Name()); hasID && named != id {
			continue
		} else if a, _ := readAttempt(filepath.Join(top, entry.Name())); a != nil && a.id() == id {
			return a.bytes()
		}
	}
	return 0
}
