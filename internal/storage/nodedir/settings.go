package nodedir

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"baton/internal/core/allowance"
	"baton/internal/core/codec"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/system/disk"
)

// Init makes the folder n.Dir for the node that n describes, with an empty
// store in n.StoreDir or, if that is "", in the folder. It never replaces a key.
func Init(n *Node) (err error) {
	if n.Dir, err = filepath.Abs(n.Dir); err != nil {
		return err
	}
	if n.StoreDir == "" {
		n.StoreDir = filepath.Join(n.Dir, "store")
	}
	if n.StoreDir, err = filepath.Abs(n.StoreDir); err != nil {
		return err
	}
	if err := n.validate(); err != nil {
		return fault.Usage.Wrap(err)
	}
	if err := disk.MkdirAll(identityPath(n.Dir, ""), 0o700); err != nil {
		return fault.Local.Wrap(err)
	}
	if err := n.lock("init"); err != nil {
		return err
	}
	defer n.Close()
	return fault.Local.Wrap(n.create())
}

// create writes the settings after the key, because they make the folder a node's.
func (n *Node) create() error {
	if _, err := os.Lstat(identityPath(n.Dir, settingsFile)); err == nil {
		return fmt.Errorf("%s already holds a node", n.Dir)
	}
	if _, err := os.Lstat(identityPath(n.Dir, keyFile)); err == nil { // a record node's key can never be made anew
		return fault.WithHint(fmt.Errorf("%s already holds a node's key", n.Dir),
			"put the rest of identity/ back from the backup, or delete the key if no node has run with it")
	}
	if _, err := os.Lstat(n.markerPath()); err == nil {
		return fmt.Errorf("%s is the store of another node", n.StoreDir)
	}
	if err := disk.MkdirAll(n.StoreDir, 0o700); err != nil {
		return err
	}
	if err := disk.WriteFile(identityPath(n.Dir, keyFile), []byte(n.Key.Secret()+"\n"), 0o600); err != nil {
		return err
	}
	err := n.Save()
	if err == nil {
		err = n.mark()
	}
	if err != nil && n.CheckStore() != nil { // nobody knows the key yet, and half a node would bar the next try
		return errors.Join(err, forget(identityPath(n.Dir, settingsFile)), forget(identityPath(n.Dir, keyFile)))
	}
	return err
}

// Save checks and stores n's settings and network. A running node reads them at
// its next start.
func (n *Node) Save() error {
	if err := n.validate(); err != nil {
		return fault.Usage.Wrap(err)
	}
	if n.Network != nil {
		draft := n.read(n.NetworkPath()) // a new record node's file has the draft that adds it
		if err := disk.WriteFile(n.NetworkPath(), n.Network.Newest().MarshalWithDraft(draft), 0o644); err != nil {
			return err
		}
	}
	s := settings{Format: settingsFormat, Role: n.Role, Listen: n.Listen, Former: n.former, Store: n.StoreDir, Relay: n.Relay, ProgramURL: n.ProgramURL, GatewayLimit: n.GatewayLimit, Web: n.Web}
	if n.HasOwnStore() {
		s.Store, _ = filepath.Rel(n.Dir, n.StoreDir)
	}
	if n.Role == Relay {
		s.Member, s.Invite = codec.Encode(n.Relay.Member), n.Relay.SharedInvite
	}
	data, err := json.MarshalIndent(s, "", "  ")
	if err != nil {
		return err
	}
	return disk.WriteFile(identityPath(n.Dir, settingsFile), append(data, '\n'), 0o600)
}

// Edit saves what change makes of the settings in dir, as they are once no other edit is under way.
func Edit(ctx context.Context, dir string, change func(*Node) error) (*Node, error) {
	for {
		unlock, err := disk.Lock(identityPath(dir, settingsLockFile), "a change of the settings")
		if _, busy := errors.AsType[*disk.LockedError](err); busy && ctx.Err() == nil {
			continue // each try waits a little
		} else if err != nil {
			return nil, fault.Local.Wrap(err)
		}
		defer unlock()
		n, err := Inspect(dir)
		if err != nil {
			return nil, err
		}
		before := n.LocalAddrs()
		if err := change(n); err != nil {
			return nil, err
		}
		n.former = nil
		if _, running := Running(dir); running {
			n.former = slices.DeleteFunc(before, func(addr string) bool { return addr == n.Local().Addr })
		}
		return n, n.Save()
	}
}

func (s settings) node(dir string) (n *Node, err error) {
	if s.Format != settingsFormat {
		return nil, fmt.Errorf("settings of format %d; this program reads format %d", s.Format, settingsFormat)
	}
	n = &Node{Role: s.Role, Dir: dir, StoreDir: s.Store, Listen: s.Listen, former: s.Former, Relay: s.Relay, ProgramURL: s.ProgramURL, GatewayLimit: s.GatewayLimit, Web: s.Web}
	if !filepath.IsAbs(n.StoreDir) {
		n.StoreDir = filepath.Join(dir, n.StoreDir)
	}
	if n.Role == Relay {
		n.Relay.SharedInvite = s.Invite
		n.Relay.Member, err = codec.Decode[network.Membership](s.Member)
	}
	return n, err
}

func (n *Node) validate() error {
	if _, _, err := net.SplitHostPort(n.Listen); err != nil {
		return fmt.Errorf("the address to listen on: %w", err)
	}
	switch {
	case n.Role == Relay:
		return n.validateRelay()
	case n.Role == Gateway && n.GatewayLimit < leastGatewayLimit:
		return errors.New("a gateway's limit must be at least 1Mbit")
	case n.Role == Gateway:
		return n.Web.validate()
	case n.Role != Record:
		return fmt.Errorf("unknown role %.32q", n.Role)
	case n.ProgramURL != "":
		return network.CheckProgramURL(n.ProgramURL)
	}
	return nil
}

func (n *Node) validateRelay() error {
	r := n.Relay
	if r.Capacity <= 0 || r.Uplink < 0 || r.UploadLimit < 0 || r.DownloadLimit < 0 {
		return errors.New("a relay's capacity must be above zero, and its uplink and limits not below")
	}
	if r.MonthlyLimit != 0 && r.MonthlyLimit < allowance.LeastLimit {
		return fmt.Errorf("a monthly limit must be at least %d MB, or 0 for none", int(allowance.LeastLimit/1e6))
	}
	if _, err := r.Member.Check(n.Network, n.Key.ID(), network.Relay); err != nil {
		return err
	}
	if strings.HasPrefix(r.Addr, ":") {
		_, _, err := network.SplitAddr("host" + r.Addr)
		return err
	}
	return n.Network.CheckAddr(r.Addr)
}
