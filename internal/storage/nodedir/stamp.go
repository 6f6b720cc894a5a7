package nodedir

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"baton/internal/core/fault"
	"baton/internal/system/disk"
)

// stampFile tells a relay's lots from earlier copies of them, which have all the same markers. Among the lots
// it has a random token. In identity/ it has that too, and the disk that they were on.
const stampFile = "baton-stamp"

func (n *Node) stampPath() string { return filepath.Join(n.lotsPath(), stampFile) }

func (n *Node) notedStampPath() string { return identityPath(n.Dir, stampFile) }

// notedStamp has two tokens while one replaces the other.
func (n *Node) notedStamp() (tokens []string, lotsDisk string) {
	noted, _ := disk.ReadFile(n.notedStampPath())
	list, lotsDisk, _ := strings.Cut(string(noted), " ")
	return strings.Split(list, ","), lotsDisk
}

func (n *Node) noteStamp(lotsDisk string, tokens ...string) error {
	return disk.WriteFile(n.notedStampPath(), []byte(strings.Join(tokens, ",")+" "+lotsDisk), 0o644)
}

// StampLots has [Node.CheckStore] fail for the copies of the lots that were made so far, on other disks. It writes nothing for lots
// that were never on another disk than the node's folder, nor, unless always is set, while their folder is as at its last call.
func (n *Node) StampLots(always bool) error {
	own, ownErr := diskOf(n.Dir)
	now, err := n.LotsDisk()
	if err := errors.Join(ownErr, err, n.CheckStore()); err != nil {
		return err
	}
	tokens, noted := n.notedStamp()
	if info, err := os.Stat(n.lotsPath()); noted == "" && now == own || !always && noted == now && err == nil && info.ModTime().Equal(n.stamped) {
		return nil
	}
	old, _ := disk.ReadFile(n.stampPath())
	if !slices.Contains(tokens, string(old)) {
		if noted != "" && !n.HasLots() { // it may be the bare mount point of the stamped lots
			return nil
		}
		old = nil
	}
	// In this order, no crash or full disk leaves the two at odds.
	token := rand.Text()
	if err := cmp.Or(n.noteStamp(now, string(old), token), disk.MkdirAll(n.lotsPath(), 0o700)); err != nil {
		return err
	}
	if err := disk.WriteFile(n.stampPath(), []byte(token), 0o644); err != nil {
		return err
	}
	info, err := os.Stat(n.lotsPath())
	if err = cmp.Or(err, n.noteStamp(now, token)); err == nil {
		n.stamped = info.ModTime()
	}
	return err
}

func (n *Node) checkStamp() error {
	found, err := disk.ReadFile(n.stampPath()) // first, since a note with its token is written before it
	tokens, noted := n.notedStamp()
	if noted == "" || slices.Contains(tokens, string(found)) || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if now, err := n.LotsDisk(); err != nil || now != noted { // else the disk is there, with an old copy of the lots
		return fault.WithHint(fault.Local.Errorf("%w: %s is not as the relay left it on %s, so the right disk may not be mounted", ErrNoStore, n.lotsPath(), noted),
			"if you have moved the lots, stop the relay and copy all of that folder again; otherwise "+n.mountHint())
	}
	return nil
}
