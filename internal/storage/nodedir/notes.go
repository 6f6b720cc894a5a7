package nodedir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"baton/internal/core/fault"
	"baton/internal/system/disk"
)

// Release b613c1b kept no list of signed lots. If the lots were on another disk than the key, it put a random token
// among them, and noted that token and their disk in identity/. The first list must not be made from a bare mount
// point or an old copy, so that note still counts until the list is there.
const stampFile = "baton-stamp"

func (n *Node) checkDiskNotes() error {
	note, _ := disk.ReadFile(identityPath(n.Dir, stampFile))
	tokens, noted, _ := strings.Cut(string(note), " ")
	if noted == "" {
		return nil
	}
	found, err := disk.ReadFile(filepath.Join(n.lotsPath(), stampFile))
	if err == nil && slices.Contains(strings.Split(tokens, ","), string(found)) || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if now, err := n.LotsDisk(); err != nil || now != noted {
		return fault.WithHint(fault.Local.Errorf("%w: %s is not as the relay left it on %s, so the right disk may not be mounted", ErrNoStore, n.lotsPath(), noted),
			"if you have moved the lots, copy all of that folder again; otherwise "+n.mountHint())
	}
	return nil
}

// DropDiskNotes removes all that b613c1b noted about the store's disks.
func (n *Node) DropDiskNotes() error {
	const mountFile = "store-mount"
	if err := errors.Join(forget(identityPath(n.Dir, stampFile)), forget(identityPath(n.Dir, mountFile))); err != nil {
		return err
	}
	for _, name := range []string{mountFile, "lots-apart", filepath.Join(LotsFolder, stampFile)} {
		_ = os.Remove(filepath.Join(n.StoreDir, name)) // nothing reads these, and their disk may take no writes
	}
	return nil
}
