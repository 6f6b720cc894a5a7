package relay

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/storage/lotstore"
	"baton/internal/storage/nodedir"
	"baton/internal/system/disk"
)

func lotsOf(node *nodedir.Node, present func() error) lotstore.FS {
	return lotstore.Dir(filepath.Join(node.StoreDir, LotsFolder), present)
}

func identityOf(node *nodedir.Node) lotstore.FS {
	return lotstore.Dir(node.IdentityDir(), node.CheckIdentity)
}

// CheckStore reports an error unless a relay may begin to work in its store. A relay on the wrong folder
// would fill the system's disk and deny having its lots, so it must find at least one of those that it last had.
func CheckStore(node *nodedir.Node) error {
	if err := cmp.Or(node.CheckStore(), node.CheckMounted(disk.Due())); err != nil {
		return err
	}
	if had := lotstore.LacksAll(lotsOf(node, node.CheckStore), identityOf(node)); had > 0 {
		return fault.WithHint(fault.Local.Errorf("%w: %s is not as the relay left it, and has none of its lots (it had %d), so the right disk may not be mounted",
			nodedir.ErrNoStore, filepath.Join(node.StoreDir, LotsFolder), had),
			fmt.Sprintf("mount the disk; if those lots are gone for good, stop the relay and run `baton relay restore --dir %s`", node.Dir))
	}
	return nil
}

// checkStore is [CheckStore], and also waits for a drive that an earlier shift worked on, whatever lies beneath it.
func (s *shifts) checkStore() error {
	if s.FS != nil {
		return s.Node.CheckStore()
	}
	return cmp.Or(CheckStore(s.Node), s.Node.CheckMounted(func(folder string) bool { return folder == s.mount && !disk.HasDrive(folder) }))
}

// checkSameDisk fails unless the lots' folder is still the one that this shift has listed.
func (r *relay) checkSameDisk() error {
	if err := r.node.CheckStore(); err != nil || !r.diskHasChanged() {
		return err
	}
	return fault.Local.Errorf("%w: the lots were on %s, which is no longer mounted there", nodedir.ErrNoStore, r.lotsDisk)
}

func (r *relay) diskHasChanged() bool {
	now, err := r.node.LotsDisk()
	return err == nil && r.lotsDisk != "" && now != r.lotsDisk
}

func (r *relay) openStore() (err error) {
	lots := r.FS
	if lots == nil {
		lots = lotsOf(r.node, r.checkSameDisk)
	}
	r.lotsDisk, _ = r.node.LotsDisk()
	r.mount = r.node.LotsMount()
	r.store, err = lotstore.Open(lotstore.Config{
		FS: lots, Identity: identityOf(r.node), Network: r.net, Capacity: lotCapacity(r.node.Relay.Capacity),
		Changed: r.changed, Log: r.log, Alone: r.isListed,
	})
	if errors.Is(err, lotstore.ErrLedger) {
		return fault.WithHint(fault.Local.Wrap(err), fmt.Sprintf("check the disk; `baton relay restore --dir %s` then has the list made again from the store", r.node.Dir))
	} else if err != nil {
		return err
	}
	r.markLots()
	if r.store.IsListed() {
		if err := r.node.DropDiskNotes(); err != nil {
			r.log.Warn("could not remove an earlier release's notes on the store's disk", "err", err)
		}
	}
	if missing := r.store.Usage().Missing; missing > 0 {
		r.log.Error("the store lacks lots that the relay signed for; it may be an old copy", "lots", missing, "store", r.node.StoreDir)
	}
	return nil
}

// markLots claims the folder that this shift has listed.
func (r *relay) markLots() {
	if r.checkSameDisk() != nil {
		return
	}
	if err := r.node.MarkLots(); err != nil { // a disk that takes no writes is reported by the probe
		r.log.Debug("could not mark the folder of the lots", "err", err)
	}
}

// answersFor reports whether the relay has lots of a delivery, or lacks signed lots that may come back with their disk.
func (r *relay) answersFor(id delivery.ID) bool {
	return r.store.LotsOf(id) != nil || r.store.Misses(id)
}

// GiveUpMissing has a stopped relay no longer answer for the signed lots that its store lacks.
func GiveUpMissing(node *nodedir.Node) (lotstore.GivenUp, error) {
	locked, err := nodedir.Open(node.Dir)
	if err != nil {
		return lotstore.GivenUp{}, err
	}
	defer locked.Close()
	givenUp, err := lotstore.GiveUpMissing(lotsOf(locked, locked.CheckStore), identityOf(locked))
	return givenUp, fault.Local.Wrap(err)
}
