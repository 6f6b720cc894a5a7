package nodedir

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"

	"baton/internal/core/digest"
	"baton/internal/core/epoch"
	"baton/internal/core/network"
	"baton/internal/core/signed"
	"baton/internal/system/disk"
)

// Each of these files holds the network's file together with a draft of the next epoch.
const (
	approvedFile = "approved.json"
	// approvedFormatFile is for a draft that turns a format on. A program that lacks the format would close for it
	// too early, and does not look here.
	approvedFormatFile = "approved-format.json"
	closedFile         = "closed.json"
)

// rescueFile has the hash of the draft that was last approved as a rescue.
const rescueFile = "rescue"

// places returns the paths at which the node keeps a file about an epoch that it must never forget. There are two,
// since either its identity folder or its store may be restored from an old backup.
func (n *Node) places(name string) []string {
	return []string{identityPath(n.Dir, name), filepath.Join(n.StoreDir, name)}
}

// keep writes data to all [Node.places]. It succeeds if one write does, so that a node with a full disk still
// follows its network.
func (n *Node) keep(name string, data []byte) error {
	places := n.places(name)
	inIdentity, inStore := n.CheckIdentity(), n.CheckStore()
	if inIdentity == nil {
		inIdentity = disk.WriteFile(places[0], data, 0o644)
	}
	if inStore == nil {
		inStore = disk.WriteFile(places[1], data, 0o644)
	}
	if inIdentity == nil || inStore == nil {
		return nil
	}
	return errors.Join(inIdentity, inStore)
}

// KeepEpoch stores the network's file of a later epoch.
func (n *Node) KeepEpoch(newest *network.Network) error { return n.keep(networkFile, newest.Marshal()) }

// read adopts the epochs in a file, and returns the file's draft if that is for the next epoch.
func (n *Node) read(path string) *signed.Message {
	data, err := disk.ReadFile(path)
	if err != nil {
		return nil
	}
	return n.adopt(data)
}

// adopt is [Node.read] for a file's bytes.
func (n *Node) adopt(data []byte) *signed.Message {
	given, draft, err := network.ParseWithDraft(data)
	if err != nil || n.Network.Follow(given.EpochCertificates(epoch.First)...) != nil || given.Hash() != n.Network.Newest().Hash() {
		return nil
	}
	return draft
}

// recall takes up the epochs that only the store has.
func (n *Node) recall(ask storeAsker) {
	var data []byte
	path := n.places(networkFile)[1]
	if ask(n, func() (err error) { data, err = disk.ReadFile(path); return err }) == nil {
		n.adopt(data)
	}
	n.Network = n.Network.Newest()
}

// Approve notes that a record node's operator wants draft to follow the epoch after.
// The node may be running.
func (n *Node) Approve(after *network.Network, draft signed.Message) error {
	name, other := approvedFile, approvedFormatFile
	if next, err := after.OpenDraft(draft); err == nil && next.Format != 0 {
		name, other = other, name
	}
	if err := forget(identityPath(n.Dir, other)); err != nil {
		return err
	}
	return disk.WriteFile(identityPath(n.Dir, name), after.MarshalWithDraft(&draft), 0o644)
}

// Approved returns the approved draft of the next epoch, or nil.
func (n *Node) Approved() *signed.Message {
	return cmp.Or(n.read(identityPath(n.Dir, approvedFile)), n.read(identityPath(n.Dir, approvedFormatFile)))
}

// SetRescue notes whether the node's operator wants the change to draft to go on with the fewest nodes.
func (n *Node) SetRescue(draft digest.Hash, wanted bool) error {
	path := identityPath(n.Dir, rescueFile)
	if wanted {
		return disk.WriteFile(path, []byte(draft.String()), 0o644)
	} else if n.Rescue() == draft {
		return os.Remove(path)
	}
	return nil
}

// Rescue returns the hash of the draft that was last approved as a rescue, or zero.
func (n *Node) Rescue() digest.Hash {
	text, _ := disk.ReadFile(identityPath(n.Dir, rescueFile))
	draft, _ := digest.Parse(string(text)) // a note that can't be read allows nothing
	return draft
}

// CloseFor notes for good that a record node has left the epoch after, for draft.
func (n *Node) CloseFor(after *network.Network, draft signed.Message) error {
	return n.keep(closedFile, after.MarshalWithDraft(&draft))
}

// ClosedFor returns the draft of the next epoch for which the node has closed, or nil.
func (n *Node) ClosedFor() *signed.Message {
	for _, path := range n.places(closedFile) {
		if draft := n.read(path); draft != nil {
			return draft
		}
	}
	return nil
}
