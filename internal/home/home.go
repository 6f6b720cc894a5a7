// Package home keeps a user's key, network, contacts and resume state in one
// folder. Its files are private to the user, and any number of commands may
// use it at once.
package home

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"baton/internal/core/codec"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
	"baton/internal/remote/chain"
	"baton/internal/system/disk"
)

// Variable is the environment variable that names the home.
const Variable = "BATON_HOME"

const (
	keyFile        = "key"
	networkFile    = "network.json"
	membershipFile = "membership.json" // written last: it says that the join is complete
	contactsFile   = "contacts.json"
	formerFile     = "former-contacts.json"
	groupsFile     = "groups.json"
	rosterFile     = "roster"
	workFolder     = "work"

	privateFile   = 0o600
	privateFolder = 0o700

	formatVersion = 1
)

// ErrNotJoined means that a folder holds no identity that has joined a network.
var ErrNotJoined = errors.New("no identity has joined a network")

// A Home is the folder of a user who has joined a network.
type Home struct {
	Dir     string
	Key     *identity.Key
	Network *network.Network
	Member  network.Membership
	Disk    disk.Disk

	linked atomic.Pointer[network.Locator] // of the last link that it was given
}

type dirKey struct{}

// WithDir returns a context under which dir takes the place of $BATON_HOME. It is for commands that share a process.
func WithDir(ctx context.Context, dir string) context.Context {
	return context.WithValue(ctx, dirKey{}, dir)
}

// DirFrom returns the folder of [WithDir], or "".
func DirFrom(ctx context.Context) string {
	dir, _ := ctx.Value(dirKey{}).(string)
	return dir
}

// Locate returns the folder of [WithDir], or else [DefaultDir].
func Locate(ctx context.Context) (string, error) {
	if dir := DirFrom(ctx); dir != "" {
		return dir, nil
	}
	return DefaultDir()
}

// DefaultDir returns $BATON_HOME, or else a folder in the user's config folder.
func DefaultDir() (string, error) {
	if dir := os.Getenv(Variable); dir != "" {
		dir, err := disk.ResolveParents(dir)
		if err != nil {
			return "", err
		}
		return filepath.Abs(dir)
	}
	config, err := os.UserConfigDir()
	if err != nil {
		return "", fault.WithHint(err, "set "+Variable+" to a folder for baton's keys")
	}
	return filepath.Join(config, "baton"), nil
}

// Open reads the home in dir. It creates nothing, and returns [ErrProtected] if
// the key needs a passphrase.
func Open(dir string) (*Home, error) {
	h, err := Peek(dir)
	if err == nil && h.Key == nil {
		return nil, ErrProtected
	}
	return h, err
}

// Peek is like [Open], for a home whose key may be protected. Key is then nil until
// [Home.Unlock].
func Peek(dir string) (*Home, error) {
	h := &Home{Dir: dir}
	member, err := load[[]byte](h.path(membershipFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fault.WithHint(fmt.Errorf("%w in %s", ErrNotJoined, dir),
			"run `baton join INVITE` or `baton key restore FILE`, or set "+Variable+"; with a link, `baton receive LINK --out DIR` needs none of those")
	} else if err != nil {
		return nil, err
	}
	if h.Member, err = codec.Decode[network.Membership](member); err != nil {
		return nil, fmt.Errorf("%s: %w", h.path(membershipFile), err)
	}
	if h.Network, err = parseFile(h.path(networkFile), network.Parse); err != nil {
		return nil, err
	}
	h.followEpochs()
	if h.Key, err = readKey(h.keyPath()); err != nil && !errors.Is(err, ErrProtected) {
		return nil, err
	}
	return h, nil
}

// followEpochs has the home keep its network's file up to date.
func (h *Home) followEpochs() {
	h.Network.Hold(chain.Holder{Relays: h.others, Save: func(newest *network.Network) error {
		_ = h.Disk.WriteFile(h.path(networkFile), newest.Marshal(), privateFile) // if this fails, the epoch is fetched again later
		return nil
	}})
}

// ID returns the user's id, also while the key is locked.
func (h *Home) ID() identity.ID {
	if h.Key != nil {
		return h.Key.ID()
	}
	if root := h.Root(); root != h.Dir {
		if first, err := Peek(root); err == nil {
			return first.ID()
		}
	}
	claim, _ := signed.Open[network.Claim](h.Member.Claim, h.Network.ID) // the join has checked it
	return claim.Member
}

// RosterFile returns where the roster is cached.
func (h *Home) RosterFile() string { return h.path(rosterFile) }

// WorkDir makes and returns a private folder for the resume state of one piece
// of work. kind and key must be plain file names. The caller removes it.
func (h *Home) WorkDir(kind, key string) (string, error) {
	dir := h.WorkPath(kind, key)
	return dir, fault.Local.Wrap(h.Disk.MkdirAll(dir, privateFolder))
}

// WorkPath returns the folder that [Home.WorkDir] makes.
func (h *Home) WorkPath(kind, key string) string { return filepath.Join(h.Dir, workFolder, kind, key) }

func (h *Home) path(name string) string { return filepath.Join(h.Dir, name) }

func parseFile[T any](path string, parse func([]byte) (T, error)) (T, error) {
	var none T
	data, err := disk.ReadFile(path)
	if err != nil {
		return none, err
	}
	value, err := parse(data)
	if err != nil {
		return none, fault.Other.Errorf("%s: %w", path, err)
	}
	return value, nil
}

// versioned is the form of the home's JSON files.
type versioned[T any] struct {
	Version int `json:"version"`
	Data    T   `json:"data"`
}

func load[T any](path string) (T, error) {
	return parseFile(path, func(data []byte) (T, error) {
		var file versioned[T]
		err := json.Unmarshal(data, &file)
		if file.Version > formatVersion {
			err = fmt.Errorf("its format %d is from a newer baton", file.Version)
		} else if err == nil && file.Version != formatVersion {
			err = errors.New("it names no format")
		}
		return file.Data, err
	})
}

func store[T any](d disk.Disk, path string, value T) error {
	data, err := json.MarshalIndent(versioned[T]{formatVersion, value}, "", "  ")
	if err != nil {
		return err
	}
	return d.WriteFile(path, append(data, '\n'), privateFile)
}
