package chaos

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"baton/internal/core/crypt"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/home"
	"baton/internal/lab/rig/client"
	"baton/internal/lab/rig/history"
	"baton/internal/lab/rig/load"
)

// takeCensus needs all relays down.
func (l *lab) takeCensus() {
	start, census := time.Now(), new(history.Census)
	for _, m := range l.relays {
		m.locked(func() error {
			disk, err := m.count()
			census.Disks = append(census.Disks, disk)
			return err
		})
	}
	l.history.Add(history.Event{Start: start, Census: census})
}

// inspect cuts everyone's power for good, and looks at what the disks hold.
func (l *lab) inspect() error {
	if l.downloads != nil {
		l.check(errors.Join(l.downloads.cut(), l.downloads.remount()))
	}
	var links []string
	proofs := map[string][][]byte{}
	for _, run := range l.loads {
		for _, got := range run.Received() {
			l.history.Add(history.Event{Kept: &history.Kept{User: got.User, Delivery: got.Delivery, Tree: client.Tree(got.Path)}})
		}
		links = append(links, run.Links()...)
		for home, saved := range run.Proofs() {
			proofs[home] = append(proofs[home], saved...)
		}
	}
	each(l.withGateways(), (*machine).cutPower)
	l.takeCensus()

	hidden, err := l.secrets(links, proofs)
	if err != nil {
		return err
	}
	for _, m := range l.withGateways() {
		written, err := m.written()
		if err != nil {
			return err
		}
		l.history.Add(history.Event{Search: &history.Search{Node: m.name, Bytes: int64(len(written)), Secrets: hidden.count, Found: hidden.in(written)}})
	}
	return nil
}

// secrets returns the marks of the packages, every user's keys and every delivery's.
func (l *lab) secrets(links []string, proofs map[string][][]byte) (*secrets, error) {
	hidden := newSecrets()
	hidden.add("plaintext", []byte(load.MarkInContents))
	hidden.add("a file's name", []byte(load.MarkInNames))
	hidden.add("a title", []byte(load.MarkInTitle))
	for _, text := range links {
		link, err := network.ParseLink(text)
		if err != nil {
			return nil, err
		}
		hidden.add("a link", []byte(text[len(text)-40:]))
		hidden.add("a link's seed", link.Seed[:])
	}
	for _, user := range l.users {
		opened, err := home.Open(user.Home)
		if err != nil {
			return nil, err
		}
		seed := opened.Key.Seed()
		hidden.add("a user's seed", seed[:])
		hidden.add("a user's key file", []byte(opened.Key.Secret()))
		hidden.add("a user's signing key", opened.Key.Signer().Seed())
		for _, proof := range proofs[user.Home] {
			proved, err := record.VerifyProof(proof, opened.Network)
			if err != nil {
				continue // the checker reports it
			}
			key := crypt.PackageKey(opened.Key, proved.Admitted.Salt)
			if key.Commitment() != proved.Admitted.PackageKey {
				return nil, fmt.Errorf("the lab can't derive the key of %s", proved.ID)
			}
			listingKey := key.Listing()
			hidden.add("the package key of "+proved.ID.Short(), key[:])
			hidden.add("the listing key of "+proved.ID.Short(), listingKey[:])
		}
	}
	return hidden, nil
}

// written returns the node's log, the names and bytes of its files, and its raw disk.
func (m *machine) written() (all []byte, err error) {
	if m.disk != nil {
		if all, err = m.disk.written(); err != nil {
			return nil, err
		}
	}
	all = append(all, m.log()...)
	err = filepath.WalkDir(m.dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := os.ReadFile(path)
		all = append(append(all, path...), data...)
		return err
	})
	return all, err
}
