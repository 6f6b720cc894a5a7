// Package authority is the folder of a network's operator: the key that signs
// invites, the network's public file, and a list of the invites given out. No
// node needs it, so it can stay on a machine that is mostly offline.
package authority

import (
	"cmp"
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

	"baton/internal/core/delivery"
	"baton/internal/core/epoch"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/system/disk"
)

const (
	// NetworkFile is the name of the public file in the folder.
	NetworkFile  = "network.json"
	keySuffix    = ".key"
	keyFile      = "network" + keySuffix
	inviterFile  = "network-inviter" + keySuffix
	invitesDir   = "invites"
	inviteFormat = 1
)

// Files match all that a backup of the folder needs, the keys first.
var Files = []string{"network*" + keySuffix, NetworkFile, DraftFile, unseenFile, invitesDir + "/*.json"}

// An Authority signs a network's invites and epochs. It is safe for concurrent use.
type Authority struct {
	Dir      string
	Key      *identity.Key // the network's root key, or else its spare
	Network  *network.Network
	Delegate bool // the folder is an invite key's, and Key is that

	keys  map[identity.ID]*identity.Key
	ahead time.Duration // this machine's clock, of the record nodes'
	heard bool          // the record nodes have answered [Authority.Refresh]
	roll  roll
	read  map[network.Serial]bool // the invites that were asked for
	whole bool                    // or all of them
}

// Init makes a key for the network that n describes but for its id, and stores
// both in dir. It never replaces a key.
func Init(dir string, n *network.Network) (*Authority, error) {
	key := identity.NewKey()
	n.ID, n.Format = key.ID(), cmp.Or(n.Format, delivery.NewestFormat)
	if err := n.Validate(); err != nil {
		return nil, err
	}
	if err := create(dir, keyFile, key, n); err != nil {
		return nil, err
	}
	a, err := Open(dir)
	if err != nil {
		return nil, err
	}
	return a, a.markOriginal()
}

func create(dir, file string, key *identity.Key, n *network.Network) error {
	unlock, err := lock(dir, "`baton network init`")
	if err != nil {
		return err
	}
	defer unlock()
	for _, name := range []string{file, NetworkFile} {
		if _, err := os.Lstat(filepath.Join(dir, name)); err == nil {
			return fault.Local.Errorf("%s already holds a network's %s", dir, name)
		}
	}
	if err := writeKey(filepath.Join(dir, file), key); err != nil {
		return err
	}
	return fault.Local.Wrap(disk.WriteFile(filepath.Join(dir, NetworkFile), n.Marshal(), 0o644))
}

func lock(dir, verb string) (unlock func(), err error) {
	if err := disk.MkdirAll(filepath.Join(dir, invitesDir), 0o700); err != nil {
		return nil, fault.Local.Wrap(err)
	}
	if unlock, err = disk.Lock(filepath.Join(dir, invitesDir, "lock"), verb); err != nil {
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	return unlock, nil
}

// Open reads the folder in dir. It keeps the epochs that its network follows from then on.
func Open(dir string) (a *Authority, err error) {
	a = &Authority{Dir: dir, keys: map[identity.ID]*identity.Key{}}
	names, err := disk.Glob(os.DirFS(dir), "network*"+keySuffix)
	if err != nil {
		return nil, fault.Local.Errorf("read the network's folder %s: %w", dir, err)
	} else if len(names) == 0 {
		names = []string{keyFile}
	}
	for _, name := range names {
		secret, err := disk.ReadFile(filepath.Join(dir, name))
		if err != nil {
			return nil, fault.WithHint(fault.Local.Errorf("read the network's key: %w", err), "--dir is the folder that `baton network init` made")
		}
		key, err := identity.ParseSecret(string(secret))
		if err != nil {
			return nil, fault.Local.Errorf("%s: %w", filepath.Join(dir, name), err)
		}
		if a.keys[key.ID()] = key; name == inviterFile {
			a.Key, a.Delegate = key, true
		}
	}
	if a.Network, err = ReadNetwork(filepath.Join(dir, NetworkFile)); err != nil {
		return nil, err
	}
	a.hold()
	return a, a.choose()
}

// ReadNetwork reads a network's public file.
func ReadNetwork(file string) (*network.Network, error) {
	n, _, err := ReadDraft(file)
	return n, err
}

// CheckRoot reports an error if the folder has only the spare key, an invite key, or a root key that may have been replaced.
func (a *Authority) CheckRoot() error {
	if a.Delegate {
		return fault.WithHint(fault.Usage.Errorf("the network does not let the key in %s do that, as of epoch %d", a.Dir, a.Network.Epoch),
			"its operator lets it invite with `baton network change --add-inviter NAME="+a.Key.ID().String()+"`")
	}
	if a.Key.ID() != a.Network.Root() {
		return fault.WithHint(fault.Usage.Errorf("%s holds only the network's spare key", a.Dir), "`baton network change --new-key` gives it a root key")
	}
	return a.CheckCurrent()
}

// CheckCurrent reports an error if the folder has signed a draft with a new root key, and can't learn whether that has
// taken effect. Nodes would ignore whatever the former key signs.
func (a *Authority) CheckCurrent() error {
	if next := a.Draft().Root; a.heard || next == (identity.ID{}) || next == a.Network.Root() {
		return nil
	}
	return fault.WithHint(fault.Later.Errorf("the record nodes don't answer, and the draft in %s may have replaced its root key", a.Dir),
		offlineHint+"; while the draft still waits, the folder signs only where the record nodes answer")
}

// offlineHint says how a folder learns what it can't ask.
const offlineHint = "on an offline machine, first give this folder a record node's present identity/" + NetworkFile + " with `baton network update FILE --dir DIR`"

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
	Closed    bool         `json:"closed,omitempty"` // its free seats are withdrawn, or void with their key
	Issuer    identity.ID  `json:"issuer,omitzero"`  // unless the note is from the record or an earlier release
	Seats
}

// Known reports whether more is known of the invite than its serial.
func (n Issued) Known() bool { return n.Role != "" || n.Count > 0 }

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
// its serial. A whole serial needs no note. If no member has it either, the result is not [Issued.Known].
func (a *Authority) Find(which string) (Issued, network.Serial, error) {
	const leastPrefix = 6
	notes, err := a.Invites()
	if err != nil {
		return Issued{}, network.Serial{}, err
	}
	named := func(which string) []Issued {
		return slices.DeleteFunc(a.withParts(slices.Clone(notes), which), func(n Issued) bool {
			return (which == "" || n.Name != which) && (len(which) < leastPrefix || !strings.HasPrefix(n.Serial, which))
		})
	}
	if len(which) >= leastPrefix && len(named(which)) == 0 { // a seat has no note of its own
		which = a.roll.complete(which)
	}
	if inviter, ok := a.Network.Inviter(a.Key.ID()); ok && !a.roll[which].Spent() && len(named(which)) == 0 {
		_, spent := a.roll.unnoted(which)
		if seat, own := unnotedSeat(inviter, which); own && !spent {
			return seat, parseSerial(which), nil
		} else if !own {
			which = inviter.Scope(which)
		}
	}
	notes = named(which)
	found := Issued{Format: inviteFormat, Serial: which}
	if len(notes) == 1 && notes[0].Known() {
		found = notes[0]
	} else if spent, ok := a.roll.unnoted(which); ok {
		found = spent
	}
	serial, err := hex.DecodeString(found.Serial)
	if err != nil || len(serial) != len(network.Serial{}) {
		hint := "`baton network invites` lists their serials"
		if len(notes) > 1 {
			hint = "give one of their serials, which `baton network invites` tells apart by USE BY:"
			for _, note := range notes {
				hint += " " + note.Serial
			}
		}
		return Issued{}, network.Serial{}, fault.WithHint(fault.Usage.Errorf("%.80q names %d invites, not one", which, len(notes)), hint)
	}
	return found, network.Serial(serial), nil
}

// unnotedSeat returns the invite of an invite key that has a whole serial, which the key can derive. How many seats
// a shared invite has can't be derived, so that stands for the one seat whose withdrawal closes it.
func unnotedSeat(inviter network.Inviter, serial string) (Issued, bool) {
	for index := network.Whole(inviter.Count - 1); index < inviter.Count; index++ {
		if seat := (Seats{hex.EncodeToString(inviter.Serial[:]), index, 1}); seat.Seat(0) == serial {
			return Issued{Format: inviteFormat, Serial: serial, Time: time.Now().UTC(), Seats: seat}, true
		}
	}
	return Issued{}, false
}

// withParts adds to notes the invite keys, and the seats of groups that which may name.
func (a *Authority) withParts(notes []Issued, which string) []Issued {
	parts := a.inviteKeys()
	for _, group := range notes {
		for i := range group.Count {
			if network.SeatName(group.Name, group.First+i) == which {
				seat := group
				seat.Name, seat.Serial, seat.Seats = which, group.Seat(i), Seats{group.Family, group.First + i, 1}
				parts = append(parts, seat)
			}
		}
	}
	notes = slices.DeleteFunc(notes, func(n Issued) bool {
		return slices.ContainsFunc(parts, func(part Issued) bool { return part.Serial == n.Serial && (part.Name == n.Name || n.Name == "") })
	})
	return append(parts, notes...)
}

// WithFormer returns an invite key with those that the same key was before it was removed and allowed
// again, and any other invite alone.
func (a *Authority) WithFormer(note Issued) []Issued {
	holders := map[string]identity.ID{}
	for number := epoch.First; number <= a.Network.Epoch; number++ {
		n, _ := a.Network.At(number)
		for _, i := range n.Draft().Inviters {
			holders[hex.EncodeToString(i.Serial[:])] = i.Key
		}
	}
	holder, isKey := holders[note.Serial]
	return append(slices.DeleteFunc(a.inviteKeys(), func(key Issued) bool {
		return !isKey || key.Serial == note.Serial || holders[key.Serial] != holder
	}), note)
}

// inviteKeys returns those of every epoch, oldest first. Each has its last name, and all the seats that it ever had.
func (a *Authority) inviteKeys() (keys []Issued) {
	for number := epoch.First; number <= a.Network.Epoch && !a.Delegate; number++ {
		n, _ := a.Network.At(number)
		for _, i := range n.Draft().Inviters {
			serial := hex.EncodeToString(i.Serial[:])
			at := slices.IndexFunc(keys, func(key Issued) bool { return key.Serial == serial })
			if at < 0 {
				at, keys = len(keys), append(keys, Issued{Format: inviteFormat, Serial: serial, Time: time.Now().UTC(), Seats: Seats{Family: serial}})
			}
			keys[at].Name, keys[at].Count = i.Name, max(keys[at].Count, i.Count)
		}
	}
	return keys
}
