package relay

import (
	"errors"
	"fmt"
	"path/filepath"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/storage/lotstore"
	"baton/internal/storage/nodedir"
)

func lotsOf(node *nodedir.Node) lotstore.FS {
	return lotstore.Dir(filepath.Join(node.StoreDir, LotsFolder), node.CheckStore)
}

func identityOf(node *nodedir.Node) lotstore.FS {
	return lotstore.Dir(node.IdentityDir(), func() error { return nil })
}

func (r *relay) openStore() (err error) {
	lots := r.FS
	if lots == nil {
		lots = lotsOf(r.node)
	}
	r.lotsDisk, _ = r.node.LotsDisk()
	r.store, err = lotstore.Open(lotstore.Config{
		FS: lots, Identity: identityOf(r.node), Network: r.net, Capacity: lotCapacity(r.node.Relay.Capacity),
		Changed: r.changed, Log: r.log, Alone: r.isListed,
	})
	if errors.Is(err, lotstore.ErrLedger) {
		return fault.WithHint(fault.Local.Wrap(err), fmt.Sprintf("check the disk; `baton relay restore --dir %s` then has the list made again from the store", r.node.Dir))
	} else if err != nil {
		return err
	}
	if r.store.IsListed() {
		if err := r.node.DropDiskNotes(); err != nil {
			r.log.Warn("could not remove an earlier release's notes on the store's disk", "err", err)
		}
	}
	if missing := r.store.Usage().Missing; missing > 0 {
		r.log.Error("the store lacks lots that the relay signed for; it may be an old copy, or its disk may not be mounted", "lots", missing, "store", r.node.StoreDir)
	}
	return nil
}

// answersFor reports whether the relay has lots of a delivery, or misses some that may come back with their disk.
func (r *relay) answersFor(id delivery.ID) bool {
	return r.store.Shelf(id) != nil || r.store.Misses(id)
}

// GiveUpMissing has a stopped relay no longer answer for the signed lots that its store lacks, and returns how many they were.
func GiveUpMissing(node *nodedir.Node) (int, error) {
	locked, err := nodedir.Open(node.Dir)
	if err != nil {
		return 0, err
	}
	defer locked.Close()
	lots, err := lotstore.GiveUpMissing(lotsOf(locked), identityOf(locked))
	return lots, fault.Local.Wrap(err)
}
