// Package authority is the folder of a network's operator: the key that signs
// invites, the network's public file, and a list of the invites given out. No
// node needs it, so it can stay on a machine that is mostly offline.
package authority

import (
	"cmp"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/mech/disk"
)

const (
	// NetworkFile is the name of the public file in the folder.
	NetworkFile  = "network.json"
	keyFile      = "network.key"
	invitesDir   = "invites"
	inviteFormat = 1
)

// An Authority signs a network's invites. It is safe for concurrent use.
type Authority struct {
	Dir     string
	Key     *identity.Key
	Network *network.Network
}

// Init makes a key for the network that n describes but for its id, and stores
// both in dir. It never replaces a key.
func Init(dir string, n *network.Network) (*Authority, error) {
	a := &Authority{Dir: dir, Key: identity.NewKey(), Network: n}
	n.ID = a.Key.ID()
	if err := n.Validate(); err != nil {
		return nil, err
	}
	if err := disk.MkdirAll(filepath.Join(dir, invitesDir), 0o700); err != nil {
		return nil, fault.Local.Wrap(err)
	}
	unlock, err := disk.Lock(filepath.Join(dir, invitesDir, "lock"), "`baton network init`")
	if err != nil {
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	defer unlock()
	for _, name := range []string{keyFile, NetworkFile} {
		if _, err := os.Lstat(filepath.Join(dir, name)); err == nil {
			return nil, fault.Local.Errorf("%s already holds a network's %s", dir, name)
		}
	}
	if err := disk.WriteFile(filepath.Join(dir, keyFile), []byte(a.Key.Secret()+"\n"), 0o600); err != nil {
		return nil, fault.Local.Wrap(err)
	}
	return a, fault.Local.Wrap(disk.WriteFile(filepath.Join(dir, NetworkFile), n.Marshal(), 0o644))
}

// Open reads what [Init] stored in dir.
func Open(dir string) (*Authority, error) {
	secret, err := disk.ReadFile(filepath.Join(dir, keyFile))
	if err != nil {
		return nil, fault.WithHint(fault.Local.Errorf("read the network's key: %w", err), "--dir is the folder that `baton network init` made")
	}
	a := &Authority{Dir: dir}
	if a.Key, err = identity.ParseSecret(string(secret)); err != nil {
		return nil, fault.Local.Errorf("%s: %w", filepath.Join(dir, keyFile), err)
	}
	if a.Network, err = ReadNetwork(filepath.Join(dir, NetworkFile)); err != nil {
		return nil, err
	}
	if a.Network.ID != a.Key.ID() {
		return nil, fault.Local.Errorf("the key and the network file in %s are of different networks", dir)
	}
	return a, nil
}

// ReadNetwork reads a network's public file.
func ReadNetwork(file string) (*network.Network, error) {
	data, err := disk.ReadFile(file)
	if err != nil {
		return nil, fault.Local.Errorf("read the network's file: %w", err)
	}
	n, err := network.Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file, err)
	}
	return n, nil
}

// An Issued is the operator's note of an invite. It holds no secret.
type Issued struct {
	Format    int          `json:"format"`
	Serial    string       `json:"serial"`
	Role      network.Role `json:"role"`
	Name      string       `json:"name"` // a relay's volunteer, or a user's name
	Region    string       `json:"region,omitempty"`
	Quota     int64        `json:"quota,omitempty"`
	Time      time.Time    `json:"time"`
	Expires   time.Time    `json:"expires,omitzero"` // unless it is spent by then
	Withdrawn bool         `json:"withdrawn"`
}

// DefaultTerm is how long an invite may stay unused, unless its terms say otherwise.
const DefaultTerm = 30 * 24 * time.Hour

// Invite signs terms for the user or volunteer with name, under a new serial, and notes that.
func (a *Authority) Invite(terms network.Invite, name string) (network.Token, Issued, error) {
	err := errors.Join(network.CheckLabel("name", name), network.CheckLabel("volunteer", terms.Volunteer), network.CheckLabel("region", terms.Region))
	if err != nil {
		return network.Token{}, Issued{}, err
	}
	rand.Read(terms.Serial[:])
	terms.Issuer, terms.Expires = a.Key.ID(), cmp.Or(terms.Expires, time.Now().Add(DefaultTerm).Unix())
	bearer := identity.NewKey()
	var admitted network.Name
	if terms.Role == network.User && name != "" {
		admitted = network.NewName(name, bearer)
	}
	terms.NameHash = admitted.Hash()
	token := network.NewToken(a.Network, a.Key, terms, bearer)
	token.Name = admitted.Text
	note := Issued{
		Format: inviteFormat, Serial: hex.EncodeToString(terms.Serial[:]), Role: terms.Role,
		Name: name, Region: terms.Region, Quota: terms.Quota, Time: time.Now().UTC(), Expires: time.Unix(terms.Expires, 0).UTC(),
	}
	return token, note, a.Note(note)
}

// Note stores note, in place of any with its serial.
func (a *Authority) Note(note Issued) error {
	data, err := json.Marshal(note)
	if err == nil {
		err = disk.MkdirAll(filepath.Join(a.Dir, invitesDir), 0o700)
	}
	if err == nil {
		err = disk.WriteFile(filepath.Join(a.Dir, invitesDir, note.Serial+".json"), append(data, '\n'), 0o600)
	}
	return fault.Local.Wrap(err)
}

// Invites returns the notes of all invites, oldest first.
func (a *Authority) Invites() ([]Issued, error) {
	entries, err := os.ReadDir(filepath.Join(a.Dir, invitesDir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fault.Local.Wrap(err)
	}
	var notes []Issued
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), ".json") {
			continue
		}
		var note Issued
		path := filepath.Join(a.Dir, invitesDir, entry.Name())
		data, err := disk.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(data, &note)
		}
		if err != nil {
			return nil, fault.Local.Errorf("%s: %w", path, err)
		}
		notes = append(notes, note)
	}
	slices.SortFunc(notes, func(a, b Issued) int { return a.Time.Compare(b.Time) })
	return notes, nil
}

// Find returns the one invite that which names: by its name, or by the start of
// its serial. A whole serial needs no note.
func (a *Authority) Find(which string) (Issued, network.Serial, error) {
	const leastPrefix = 6
	notes, err := a.Invites()
	if err != nil {
		return Issued{}, network.Serial{}, err
	}
	notes = slices.DeleteFunc(notes, func(n Issued) bool {
		return (which == "" || n.Name != which) && (len(which) < leastPrefix || !strings.HasPrefix(n.Serial, which))
	})
	found := Issued{Format: inviteFormat, Serial: which}
	if len(notes) == 1 {
		found = notes[0]
	}
	serial, err := hex.DecodeString(found.Serial)
	if err != nil || len(serial) != len(network.Serial{}) {
		return Issued{}, network.Serial{}, fault.WithHint(fault.Usage.Errorf("%.80q names %d invites, not one", which, len(notes)),
			"`baton network invites` lists their serials")
	}
	return found, network.Serial(serial), nil
}
