package nodedir

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"baton/internal/core/fault"
	"baton/internal/system/disk"
)

// stampFile tells a relay's lots from earlier copies of them, which have all the same markers. Among the lots
// it has a random token. In identity/ it has that too, and the mount point where they were.
const stampFile = "baton-stamp"

func (n *Node) stampPath() string { return filepath.Join(n.lotsPath(), stampFile) }

func (n *Node) notedStampPath() string { return identityPath(n.Dir, stampFile) }

func (n *Node) notedStamp() (token, mount string) {
	noted, _ := disk.ReadFile(n.notedStampPath())
	token, mount, _ = strings.Cut(string(noted), " ")
	return token, mount
}

// StampLots has [Node.CheckStore] fail for the copies of the lots that were made so far, on other disks. It writes nothing
// while their folder is as at its last call, nor for lots that were never on another disk than the node's folder.
func (n *Node) StampLots() error {
	_, own, ownErr := disk.Locate(n.Dir)
	_, mount, err := disk.Locate(n.lotsPath())
	if err := errors.Join(ownErr, err, n.CheckStore()); err != nil {
		return err
	}
	_, noted := n.notedStamp()
	if info, err := os.Stat(n.lotsPath()); noted == "" && mount == own || noted == mount && err == nil && info.ModTime().Equal(n.stamped) {
		return nil
	}
	// Between the two writes only the mount point makes the lots pass.
	if noted != mount {
		err = forget(n.notedStampPath())
	}
	if err := cmp.Or(err, disk.MkdirAll(n.lotsPath(), 0o700)); err != nil {
		return err
	}
	token := rand.Text()
	if err := disk.WriteFile(n.stampPath(), []byte(token), 0o644); err != nil {
		return err
	}
	info, err := os.Stat(n.lotsPath())
	if err = cmp.Or(err, disk.WriteFile(n.notedStampPath(), []byte(token+" "+mount), 0o644)); err == nil {
		n.stamped = info.ModTime()
	}
	return err
}

func (n *Node) checkStamp() error {
	found, err := disk.ReadFile(n.stampPath()) // first, as it is written first
	token, noted := n.notedStamp()
	if noted == "" || string(found) == token || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if _, mount, err := disk.Locate(n.lotsPath()); err != nil || mount != noted { // else the disk is there, with an old copy of the lots
		return fault.WithHint(fault.Local.Errorf("%w: %s is not as the relay left it on %s, so the right disk may not be mounted", ErrNoStore, n.lotsPath(), noted),
			"if you have moved the lots, stop the relay and copy all of that folder again; otherwise "+n.mountHint())
	}
	return nil
}
