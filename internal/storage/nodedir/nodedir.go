// Package nodedir is the folder of a relay, a record node or a gateway. Its key and
// settings are in identity/, which is all that needs a backup. Everything else
// is in the store, whose marker tells a missing disk from an empty one.
package nodedir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync/atomic"

	"baton/internal/core/allowance"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/system/disk"
)

// A Role is what a node does. It is also the name of its command.
type Role string

// The roles.
const (
	Relay   Role = "relay"
	Record  Role = "record"
	Gateway Role = "gateway"
)

// The files in identity/.
const (
	keyFile          = "key"
	settingsFile     = "node.json"
	networkFile      = "network.json"
	lockFile         = "lock"
	settingsLockFile = "settings.lock"
)

const settingsFormat = 1

// leastGatewayLimit is 1 Mbit/s.
const leastGatewayLimit = 125_000

// RelaySettings are a relay's own. Rates are in bytes a second.
type RelaySettings struct {
	Member network.Membership `json:"-"`
	// SharedInvite is kept until the relay has a seat in it. Until then Member claims the first.
	SharedInvite string `json:"-"`
	// Addr is where peers call it. With no host, as in ":7440", it is wherever
	// the relay's check-ins come from.
	Addr          string `json:"addr"`
	OutboundOnly  bool   `json:"outbound_only,omitempty"` // it takes no inbound connection, whatever Addr says
	Capacity      int64  `json:"capacity"`
	Uplink        int64  `json:"uplink"`         // 0 if the volunteer has named none
	UploadLimit   int64  `json:"upload_limit"`   // 0 is none
	DownloadLimit int64  `json:"download_limit"` // 0 is none
	allowance.Terms

	measured *atomic.Pointer[keptUplink] // see [RelaySettings.Measured]
}

// DeclaredUplink returns the rate that the network may count on, day and night.
func (r RelaySettings) DeclaredUplink() int64 { return r.Sustained(r.Rate()) }

// Usable returns how much of the capacity the network will use.
func (r RelaySettings) Usable() int64 {
	return placement.Usable(&roster.Relay{Capacity: r.Capacity, Uplink: r.DeclaredUplink()})
}

// Rate returns how fast the relay can be relied on to send while it works.
func (r RelaySettings) Rate() int64 { return r.limited(r.Measured().Counted(r.Uplink)) }

// Pace returns how fast the relay tries to send; see [uplink.Record.Pace].
func (r RelaySettings) Pace() int64 { return r.limited(r.Measured().Pace(r.Uplink)) }

func (r RelaySettings) limited(rate int64) int64 {
	if r.UploadLimit > 0 {
		return min(rate, r.UploadLimit)
	}
	return rate
}

// A Node is the content of a node's folder.
type Node struct {
	Role     Role
	Dir      string // absolute
	StoreDir string
	Key      *identity.Key
	Network  *network.Network // nil for a record node that has not been given one
	Listen   string
	Relay    RelaySettings
	// ProgramURL is where a record node says that the operator offers the program, or "".
	ProgramURL string
	// GatewayLimit is the bytes a second that a gateway shares among its callers.
	GatewayLimit int64
	Web          WebSettings // a gateway's

	former []string // see [Node.LocalAddrs]
	held   *disk.KeptLock
}

type settings struct {
	Format int           `json:"format"`
	Role   Role          `json:"role"`
	Listen string        `json:"listen"`
	Former []string      `json:"formerly_at,omitempty"`
	Store  string        `json:"store"` // absolute, or from the node's folder
	Relay  RelaySettings `json:"relay,omitzero"`
	Member []byte        `json:"membership,omitempty"`
	Invite string        `json:"shared_invite,omitempty"`

	ProgramURL   string      `json:"program_url,omitempty"`
	GatewayLimit int64       `json:"gateway_limit,omitempty"`
	Web          WebSettings `json:"web,omitzero"`
}

func identityPath(dir, name string) string { return filepath.Join(dir, "identity", name) }

// IdentityDir returns the folder of the node's key.
func (n *Node) IdentityDir() string { return identityPath(n.Dir, "") }

// NetworkPath returns where the node keeps its network's file.
func (n *Node) NetworkPath() string { return identityPath(n.Dir, networkFile) }

// Open reads the node in dir and locks it against a second process. If the
// store's marker is missing, it fails with [ErrNoStore] and creates nothing.
func Open(dir string) (*Node, error) {
	n, err := inspect(dir, awaitStore)
	if err != nil {
		return nil, err
	}
	if err := n.CheckStore(); err != nil {
		return nil, err
	}
	if err := n.lock("run"); err != nil {
		return nil, err
	}
	return n, nil
}

// Inspect reads the node in dir, which may be running. It takes no lock and
// needs no store.
func Inspect(dir string) (*Node, error) { return inspect(dir, (*Node).AskStore) }

func inspect(dir string, ask storeAsker) (*Node, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	data, err := disk.ReadFile(identityPath(dir, settingsFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fault.WithHint(fault.Local.Errorf("%s holds no node: %w", dir, err),
			"make one with `baton relay init`, `baton record init` or `baton gateway init`, or put the backup of identity/ there")
	}
	var n *Node
	if err == nil {
		n, err = load(dir, data, ask)
	}
	if err != nil {
		return nil, fault.Local.Errorf("read the node in %s: %w", dir, err)
	}
	return n, nil
}

// HasLostSettings reports whether dir has a node's key, and not the rest of what [Inspect] needs.
func HasLostSettings(dir string) bool {
	_, keyErr := disk.ReadFile(identityPath(dir, keyFile))
	_, err := Inspect(dir)
	return keyErr == nil && err != nil
}

func load(dir string, data []byte, ask storeAsker) (*Node, error) {
	var s settings
	if err := json.Unmarshal(data, &s); err != nil {
		return nil, fmt.Errorf("%s: %w", settingsFile, err)
	}
	n, err := s.node(dir)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", settingsFile, err)
	}
	secret, err := disk.ReadFile(identityPath(dir, keyFile))
	if err != nil {
		return nil, err
	} else if isErased(secret) {
		return nil, ErrKeyErased
	}
	if n.Key, err = identity.ParseSecret(string(secret)); err != nil {
		return nil, fmt.Errorf("%s: %w", keyFile, err)
	}
	data, err = disk.ReadFile(identityPath(dir, networkFile))
	if errors.Is(err, fs.ErrNotExist) && n.Role == Record {
		return n, nil
	} else if err != nil {
		return nil, err
	}
	if n.Network, err = network.Parse(data); err != nil {
		return nil, fmt.Errorf("%s: %w", networkFile, err)
	}
	if n.recall(ask); n.Role == Relay {
		n.loadUplink()
	}
	return n, n.validate()
}

func (n *Node) lock(verb string) (err error) {
	n.held, err = disk.KeepLock(identityPath(n.Dir, lockFile), fmt.Sprintf("`baton %s %s`", n.Role, verb))
	if err != nil {
		return fmt.Errorf("%s: %w", n.Dir, err)
	}
	return nil
}

// LockPath returns the file that the process of the node in dir has locked.
func LockPath(dir string) string { return identityPath(dir, lockFile) }

// Running returns the process that has the node in dir open, if there is one.
func Running(dir string) (holder disk.Holder, running bool) {
	return disk.HolderOf(LockPath(dir))
}

// Close gives up the lock, if n holds it.
func (n *Node) Close() {
	if n.held != nil {
		n.held.Unlock()
	}
}
